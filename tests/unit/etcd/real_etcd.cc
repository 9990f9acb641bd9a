#include "tests/unit/etcd/real_etcd.h"

#include <absl/strings/str_join.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/process/args.hpp>
#include <boost/process/extend.hpp>
#include <boost/process/io.hpp>
#include <csignal>

#include "common/check.h"
#include "tests/unit/common/loopback_host.h"

namespace bulkhead {
namespace {

std::filesystem::path create_temporary_directory() {
  std::string path = std::filesystem::temp_directory_path() / "etcd-test-XXXXXX";
  BULKHEAD_CHECK(mkdtemp(path.data()) != nullptr);
  return path;
}

std::vector<std::string> find_free_addresses(EventLoop& loop, std::size_t count) {
  std::vector<std::unique_ptr<StreamListener>> listeners;
  std::vector<std::string> addresses;
  while (addresses.size() < count) {
    listeners.push_back(
        listen_for_streams(loop, {get_private_loopback_host() + ":0"}, [](auto) {}).value());
    addresses.push_back(listeners.back()->get_address());
  }
  return addresses;
}

}  // namespace

RealEtcd::RealEtcd(std::size_t member_count)
    : directory_(create_temporary_directory()),
      pki_(Pki::open(directory_ / "pki", {"a", "b"}).value()),
      loop_(EventLoop::create().value()) {
  // The temporary loop releases the ports when it is destroyed.
  const auto addresses = find_free_addresses(*EventLoop::create().value(), 2 * member_count);
  std::vector<std::string> peers;
  for (std::size_t index = 0; index < member_count; ++index) {
    endpoints_.push_back(addresses[index]);
    peers.push_back(fmt::format("etcd-{}=https://{}", index, addresses[member_count + index]));
  }
  // A member also checks its peer's certificate against the source address, which is 127.0.0.1.
  const std::vector<std::string> hosts{get_private_loopback_host(), "127.0.0.1"};
  for (std::size_t index = 0; index < member_count; ++index) {
    const std::string name = fmt::format("etcd-{}", index);
    const TlsFiles tls =
        pki_.issue_credentials({Role::kEtcd, "a", name}, hosts, directory_ / name).value();
    std::vector<std::string> arguments{
        "--name=" + name,
        "--data-dir=" + (directory_ / name / "data").string(),
        "--initial-cluster=" + absl::StrJoin(peers, ","),
        "--listen-client-urls=https://" + endpoints_[index],
        "--advertise-client-urls=https://" + endpoints_[index],
        "--listen-peer-urls=https://" + addresses[member_count + index],
        "--initial-advertise-peer-urls=https://" + addresses[member_count + index]};
    for (const std::string prefix : {"--", "--peer-"}) {
      arguments.insert(arguments.end(),
                       {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + tls.ca.string(),
                        prefix + "cert-file=" + tls.certificate.string(),
                        prefix + "key-file=" + tls.key.string()});
    }
    namespace process = boost::process;
    members_.emplace_back(
        ETCD_PROGRAM, process::args(arguments), process::std_err > process::null,
        process::extend::on_exec_setup([](auto&) { prctl(PR_SET_PDEATHSIG, SIGKILL); }));
  }
  client_ = create_client({Role::kController, "a", "controller"});
  const auto reply = wait_for_result<Etcd::RangeReply>([&](auto completion) {
    client_->read_range({"key"}, std::chrono::seconds(60), std::move(completion));
  });
  BULKHEAD_CHECK(reply.ok(), "etcd did not start: {}", get_message(reply.status()));
}

RealEtcd::~RealEtcd() {
  members_.clear();
  std::filesystem::remove_all(directory_);
}

std::unique_ptr<EtcdClient> RealEtcd::create_client(const Identity& identity) {
  TlsFiles files = pki_.issue_credentials(identity, {}, directory_ / identity.name).value();
  // Every client trusts the members, so that a refusal comes from etcd.
  files.ca = directory_ / "etcd-0" / files.ca.filename();
  return std::make_unique<EtcdClient>(
      *loop_, EtcdClientOptions{endpoints_, TlsContext::load(files).value(), "a"});
}

void RealEtcd::send_signal(std::size_t member_index, int signal_number) {
  const pid_t pid = members_[member_index].id();
  BULKHEAD_CHECK(kill(pid, signal_number) == 0);
  siginfo_t info{};
  BULKHEAD_CHECK(waitid(P_PID, pid, &info, WEXITED | WSTOPPED | WNOWAIT) == 0, "errno={}", errno);
}

}  // namespace bulkhead
