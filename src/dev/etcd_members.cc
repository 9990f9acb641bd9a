#include "dev/etcd_members.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "deployment/config_files.h"
#include "deployment/provisioner.h"
#include "dev/namespaces.h"
#include "dev/polling.h"
#include "security/crypto.h"
#include "security/files.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

// etcd refuses a change of membership until its members have been connected for 5 s.
constexpr Duration kReconfigurationTimeout = std::chrono::seconds(30);
constexpr Duration kHealthTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::milliseconds(200);

// Each launch writes the same random marker inside and outside the data directory.
fs::path get_inner_marker_path(const Supervisor& supervisor, const ProcessSpec& member) {
  return supervisor.get_data_directory(member) / "launch-marker";
}

bool has_lost_data(const Supervisor& supervisor, const ProcessSpec& member) {
  const auto expected = read_file(supervisor.get_run_path(member, "marker"));
  return expected.ok() && read_file(get_inner_marker_path(supervisor, member)) != expected;
}

Status launch_member(const Supervisor& supervisor, const ProcessSpec& member,
                     const fs::path& config_path = {}) {
  const std::string marker = absl::BytesToHexString(generate_random_bytes(8));
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(supervisor.get_data_directory(member)));
  BULKHEAD_RETURN_IF_ERROR(
      write_file_atomically(get_inner_marker_path(supervisor, member), marker));
  BULKHEAD_RETURN_IF_ERROR(
      write_file_atomically(supervisor.get_run_path(member, "marker"), marker));
  return supervisor.launch_process(member, config_path);
}

// The other members of the zone that are running with their data intact.
ProcessList list_intact_peers(const Supervisor& supervisor, const ProcessSpec& member) {
  ProcessList peers = supervisor.get_layout().region.list_processes(Role::kEtcd, member.zone);
  std::erase_if(peers, [&](const ProcessSpec* peer) {
    return peer == &member || !supervisor.find_pid(*peer) || has_lost_data(supervisor, *peer);
  });
  return peers;
}

Result<std::string> run_etcdctl(const Supervisor& supervisor, const ProcessSpec& endpoint,
                                std::vector<std::string> arguments) {
  const auto scope = NamespaceScope::enter(supervisor.get_layout().get_namespace(endpoint));
  BULKHEAD_RETURN_IF_ERROR(scope.status());
  const fs::path credentials = get_config_path(supervisor.get_directory(), endpoint).parent_path();
  arguments.insert(arguments.begin(),
                   {"etcdctl", "--endpoints", "https://" + endpoint.get_address(), "--cacert",
                    credentials / "ca.pem", "--cert", credentials / "certificate.pem", "--key",
                    credentials / "key.pem", "--dial-timeout=1s", "--command-timeout=2s"});
  return run_program(arguments);
}

Status renew_membership(const Supervisor& supervisor, const ProcessSpec& member,
                        const ProcessSpec& peer) {
  const std::string peer_url = "https://" + member.get_secondary_address();
  BULKHEAD_ASSIGN_OR_RETURN(listing, run_etcdctl(supervisor, peer, {"member", "list"}));
  for (const absl::string_view line : absl::StrSplit(listing, '\n')) {
    // The columns are ID, status, name, peer URL, client URL and whether it is a learner.
    const std::vector<std::string> columns = absl::StrSplit(line, ", ");
    if (columns.size() < 4 || columns[3] != peer_url) continue;
    BULKHEAD_RETURN_IF_ERROR(
        run_etcdctl(supervisor, peer, {"member", "remove", columns[0]}).status());
  }
  return run_etcdctl(supervisor, peer, {"member", "add", member.name, "--peer-urls", peer_url})
      .status();
}

Status replace_member(const Supervisor& supervisor, const ProcessSpec& member,
                      const ProcessSpec& peer) {
  Status status;
  const auto try_renewal = [&] {
    status = renew_membership(supervisor, member, peer);
    return status.ok() || status.code() == StatusCode::kNotFound;
  };
  wait_until(kReconfigurationTimeout, try_renewal, kPollInterval);
  if (!status.ok()) {
    return make_error(status.code(),
                      "{} has lost data and could not be replaced: {}\nMake sure that the zone's "
                      "other etcd members are healthy, and start it again.",
                      member.name, get_message(status));
  }
  fs::remove_all(supervisor.get_data_directory(member) / "member");
  const fs::path config_path =
      get_config_path(supervisor.get_directory(), member).replace_filename("etcd-join.yaml");
  BULKHEAD_RETURN_IF_ERROR(write_file_atomically(
      config_path, render_etcd_join_config(supervisor.get_layout().region, member)));
  return launch_member(supervisor, member, config_path);
}

// The marker misses a copy that was made during the member's last run. etcd exits when the leader
// finds that its log has become shorter.
bool is_rejected_by_leader(const Supervisor& supervisor, const ProcessSpec& member) {
  wait_until(kHealthTimeout, [&] {
    return !supervisor.find_pid(member) ||
           run_etcdctl(supervisor, member, {"endpoint", "health"}).ok();
  });
  return !supervisor.find_pid(member);
}

}  // namespace

Status launch_etcd_members(const Supervisor& supervisor, const ProcessList& members) {
  ProcessList outdated_members;
  ProcessList rejoining_members;
  for (const ProcessSpec* member : members) {
    if (has_lost_data(supervisor, *member)) {
      outdated_members.push_back(member);
    } else if (list_intact_peers(supervisor, *member).size() == 2) {
      rejoining_members.push_back(member);
    }
  }
  for (const ProcessSpec* member : members) {
    if (!has_lost_data(supervisor, *member)) {
      BULKHEAD_RETURN_IF_ERROR(launch_member(supervisor, *member));
    }
  }
  for (const ProcessSpec* member : rejoining_members) {
    if (is_rejected_by_leader(supervisor, *member)) outdated_members.push_back(member);
  }
  // Quorums are counted first, since launching a member makes it count as intact.
  std::vector<ProcessList> intact_peers;
  for (const ProcessSpec* member : outdated_members) {
    intact_peers.push_back(list_intact_peers(supervisor, *member));
  }
  for (std::size_t index = 0; index < outdated_members.size(); ++index) {
    const ProcessSpec& member = *outdated_members[index];
    const ProcessList& peers = intact_peers[index];
    BULKHEAD_RETURN_IF_ERROR(peers.size() == 2 ? replace_member(supervisor, member, *peers.front())
                                               : launch_member(supervisor, member));
  }
  return {};
}

}  // namespace bulkhead
