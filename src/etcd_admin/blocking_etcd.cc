#include "etcd_admin/blocking_etcd.h"

#include "io/wait_for_value.h"

namespace bulkhead {
namespace {

constexpr Duration kCommitTimeout = std::chrono::seconds(30);
constexpr int kCommitAttemptCount = 10;
constexpr Duration kCommitRetryDelay = std::chrono::milliseconds(500);
constexpr std::size_t kConcurrentCommitCount = 16;
// A larger record is alone in its transaction, and etcd has accepted it before.
constexpr std::size_t kMaxBatchSize = Etcd::kMaxRequestSize / 4;

Result<std::int64_t> get_revision(const Result<Etcd::TransactionReply>& reply) {
  BULKHEAD_RETURN_IF_ERROR(reply.status());
  if (!reply->succeeded) return absl::AbortedError("another process is writing to etcd");
  return reply->revision;
}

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

Result<Etcd::RangeReply> BlockingEtcd::read_range(Etcd::RangeRequest request) {
  return wait_for_value<Result<Etcd::RangeReply>>(*loop_, [&](auto complete) {
    client_->read_range(std::move(request), kRequestTimeout, complete);
  });
}

Status BlockingEtcd::read_prefix(const std::string& prefix, PrefixReader::EntryHandler on_entry) {
  std::optional<PrefixReader> reader;
  return wait_for_value<Status>(*loop_, [&](auto complete) {
    reader.emplace(*client_, prefix, std::move(on_entry), complete);
  });
}

Result<std::int64_t> BlockingEtcd::commit(Etcd::Transaction transaction) {
  return get_revision(wait_for_value<Result<Etcd::TransactionReply>>(*loop_, [&](auto complete) {
    client_->commit(std::move(transaction), kCommitTimeout, complete);
  }));
}

Status BlockingEtcd::commit_in_batches(const std::vector<Etcd::Condition>& conditions,
                                       std::vector<Etcd::Operation> operations) {
  Status status;
  std::size_t pending_count = 0;
  auto next = operations.begin();
  while (pending_count > 0 || (status.ok() && next != operations.end())) {
    if (!status.ok() || next == operations.end() || pending_count == kConcurrentCommitCount) {
      loop_->run();
      continue;
    }
    Etcd::Transaction transaction{.conditions = conditions};
    for (std::size_t size = 0;
         next != operations.end() && transaction.operations.size() < Etcd::kMaxOperationCount;) {
      size += next->key.size() + next->value.size();
      if (size > kMaxBatchSize && !transaction.operations.empty()) break;
      transaction.operations.push_back(std::move(*next++));
    }
    ++pending_count;
    commit_with_retries(std::move(transaction), kCommitAttemptCount, [&](const Status& result) {
      status.Update(result);
      --pending_count;
      loop_->stop();
    });
  }
  return status;
}

void BlockingEtcd::commit_with_retries(Etcd::Transaction transaction, int attempt_count,
                                       absl::AnyInvocable<void(Status)> completion) {
  auto handle_reply = [this, transaction, attempt_count, completion = std::move(completion)](
                          const Result<Etcd::TransactionReply>& reply) mutable {
    if (reply.ok() || attempt_count == 1) return completion(get_revision(reply).status());
    loop_->schedule(kCommitRetryDelay, [this, transaction = std::move(transaction), attempt_count,
                                        completion = std::move(completion)]() mutable {
      commit_with_retries(std::move(transaction), attempt_count - 1, std::move(completion));
    });
  };
  client_->commit(std::move(transaction), kCommitTimeout, std::move(handle_reply));
}

Result<nlohmann::json> BlockingEtcd::call(const std::string& path, const nlohmann::json& body,
                                          Duration timeout) {
  const auto reply = wait_for_value<Result<std::string>>(*loop_, [&](auto complete) {
    client_->call(path, body.dump(), EtcdClient::Retry::kNever, timeout, complete);
  });
  BULKHEAD_RETURN_IF_ERROR(reply.status());
  nlohmann::json json = nlohmann::json::parse(*reply, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_error(StatusCode::kInternal, "{}: malformed reply", path);
  return json;
}

Result<EtcdMemberStatus> BlockingEtcd::fetch_member_status() {
  BULKHEAD_ASSIGN_OR_RETURN(reply, call(kEtcdStatusPath, nlohmann::json::object()));
  return decode_member_status(reply.dump());
}

}  // namespace bulkhead
