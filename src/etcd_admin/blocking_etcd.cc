#include "etcd_admin/blocking_etcd.h"

namespace bulkhead {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(5);

}  // namespace

Result<BlockingEtcd> BlockingEtcd::open(std::vector<std::string> endpoints, const TlsFiles& files) {
  if (endpoints.empty()) return absl::InvalidArgumentError("no etcd address is given");
  BULKHEAD_ASSIGN_OR_RETURN(tls, TlsContext::load(files));
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
  BlockingEtcd etcd;
  etcd.zone_ = tls->get_identity().value_or(Identity()).zone;
  etcd.loop_ = std::move(loop);
  etcd.client_ = std::make_unique<EtcdClient>(
      *etcd.loop_, EtcdClientOptions{std::move(endpoints), tls, etcd.zone_});
  return etcd;
}

template <typename Value, typename Function>
Value BlockingEtcd::wait_for(Function start) {
  Value result;
  start([&](Value value) {
    result = std::move(value);
    loop_->stop();
  });
  loop_->run();
  return result;
}

Result<Etcd::RangeReply> BlockingEtcd::read_range(Etcd::RangeRequest request) {
  return wait_for<Result<Etcd::RangeReply>>(
      [&](auto complete) { client_->read_range(std::move(request), kRequestTimeout, complete); });
}

Status BlockingEtcd::read_prefix(const std::string& prefix, PrefixReader::EntryHandler on_entry) {
  std::optional<PrefixReader> reader;
  return wait_for<Status>(
      [&](auto complete) { reader.emplace(*client_, prefix, std::move(on_entry), complete); });
}

Result<std::int64_t> BlockingEtcd::commit(std::vector<Etcd::Transaction> transactions) {
  Status status;
  std::int64_t revision = 0;
  std::size_t pending_count = transactions.size();
  for (Etcd::Transaction& transaction : transactions) {
    client_->commit(std::move(transaction), kRequestTimeout,
                    [&](const Result<Etcd::TransactionReply>& reply) {
                      status.Update(reply.status());
                      if (reply.ok()) revision = std::max(revision, reply->revision);
                      if (reply.ok() && !reply->succeeded) {
                        status.Update(absl::AbortedError("another process is writing to etcd"));
                      }
                      if (--pending_count == 0) loop_->stop();
                    });
  }
  if (!transactions.empty()) loop_->run();
  BULKHEAD_RETURN_IF_ERROR(status);
  return revision;
}

Result<nlohmann::json> BlockingEtcd::call(const std::string& path, const nlohmann::json& body) {
  const auto reply = wait_for<Result<std::string>>([&](auto complete) {
    client_->call(path, body.dump(), EtcdClient::Retry::kNever, kRequestTimeout, complete);
  });
  BULKHEAD_RETURN_IF_ERROR(reply.status());
  nlohmann::json json = nlohmann::json::parse(*reply, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_error(StatusCode::kInternal, "{}: malformed reply", path);
  return json;
}

}  // namespace bulkhead
