#include "sim/sim_etcd.h"

#include <algorithm>
#include <utility>

namespace bulkhead::sim {
namespace {

Status validate_transaction(const Etcd::Transaction& transaction) {
  if (std::max(transaction.conditions.size(), transaction.operations.size()) >
      Etcd::kMaxOperationCount) {
    return absl::InvalidArgumentError("etcdserver: too many operations in txn request");
  }
  // An upper bound on protobuf's tags and lengths for one condition or operation.
  constexpr std::size_t kEncodingOverhead = 16;
  std::size_t size = 0;
  bool has_empty_key = false;
  for (const Etcd::Condition& condition : transaction.conditions) {
    size += condition.key.size() + kEncodingOverhead;
    has_empty_key |= condition.key.empty();
  }
  std::map<std::string_view, bool> is_deleted_by_key;
  for (const Etcd::Operation& operation : transaction.operations) {
    size += operation.key.size() + operation.value.size() + kEncodingOverhead;
    has_empty_key |= operation.key.empty();
    const auto [entry, is_new] = is_deleted_by_key.emplace(operation.key, operation.is_delete);
    if (!is_new && !(entry->second && operation.is_delete)) {
      return absl::InvalidArgumentError("etcdserver: duplicate key given in txn request");
    }
  }
  if (has_empty_key) return absl::InvalidArgumentError("etcdserver: key is not provided");
  if (size > Etcd::kMaxRequestSize) {
    return absl::InvalidArgumentError("etcdserver: request is too large");
  }
  return absl::OkStatus();
}

}  // namespace

Result<Etcd::RangeReply> EtcdCluster::read_range(const Etcd::RangeRequest& request) {
  ++request_count_;
  const std::int64_t revision = request.revision > 0 ? request.revision : revision_;
  if (request.start_key.empty()) {
    return absl::InvalidArgumentError("etcdserver: key is not provided");
  }
  if (revision > revision_) {
    return absl::OutOfRangeError("etcdserver: mvcc: required revision is a future revision");
  }
  if (revision < compacted_revision_) {
    return absl::OutOfRangeError("etcdserver: mvcc: required revision has been compacted");
  }
  const std::string end_key = request.end_key.empty() ? request.start_key + '\0' : request.end_key;
  const bool is_unbounded = end_key == std::string(1, '\0');
  // As in etcd, the reply names the current revision, not the requested one.
  Etcd::RangeReply reply{.revision = revision_};
  for (auto entry = versions_by_key_.lower_bound(request.start_key);
       entry != versions_by_key_.end() && (is_unbounded || entry->first < end_key); ++entry) {
    const auto& [key, versions] = *entry;
    const auto next = std::ranges::upper_bound(versions, revision, {}, &Version::revision);
    if (next == versions.begin() || !std::prev(next)->value) continue;
    reply.has_more = request.limit > 0 && std::ssize(reply.entries) == request.limit;
    if (reply.has_more) break;
    reply.entries.push_back({key, *std::prev(next)->value, std::prev(next)->revision});
  }
  return reply;
}

const EtcdCluster::StaleMember* EtcdCluster::find_stale_member(HostId client) const {
  const std::optional<StaleMember>& member = options_.stale_member;
  return member && member->client == client && member->revision >= compacted_revision_ ? &*member
                                                                                       : nullptr;
}

Result<Etcd::RangeReply> EtcdCluster::read_range_for(HostId client, Etcd::RangeRequest request) {
  const StaleMember* member = find_stale_member(client);
  if (member == nullptr || (request.revision > 0 && request.revision <= member->revision)) {
    return read_range(request);
  }
  if (request.revision > 0) {
    return absl::OutOfRangeError("etcdserver: mvcc: required revision is a future revision");
  }
  request.revision = member->revision;
  Result<Etcd::RangeReply> reply = read_range(request);
  if (reply.ok()) reply->revision = member->revision;
  return reply;
}

Result<Etcd::TransactionReply> EtcdCluster::commit(const Etcd::Transaction& transaction) {
  ++request_count_;
  BULKHEAD_RETURN_IF_ERROR(validate_transaction(transaction));
  ++raft_index_;
  for (const Etcd::Condition& condition : transaction.conditions) {
    if (get_mod_revision(condition.key) != condition.mod_revision) {
      return Etcd::TransactionReply{false, revision_};
    }
  }
  const std::int64_t next_revision = revision_ + 1;
  for (const Etcd::Operation& operation : transaction.operations) {
    if (operation.is_delete && get_mod_revision(operation.key) == 0) continue;
    revision_ = next_revision;
    versions_by_key_[operation.key].push_back(
        {revision_, operation.is_delete ? std::nullopt : std::optional(operation.value)});
  }
  if (observer_) observer_(transaction);
  return Etcd::TransactionReply{true, revision_};
}

void EtcdCluster::compact() {
  compacted_revision_ = revision_;
  std::erase_if(versions_by_key_, [](const auto& entry) { return !entry.second.back().value; });
  for (auto& [key, versions] : versions_by_key_) {
    versions.erase(versions.begin(), std::prev(versions.end()));
  }
}

void EtcdCluster::erase() {
  versions_by_key_.clear();
  revision_ = 1;
  raft_index_ = 0;
  compacted_revision_ = 0;
  options_.stale_member.reset();
  ++erase_count_;
}

std::int64_t EtcdCluster::get_mod_revision(const std::string& key) const {
  const auto entry = versions_by_key_.find(key);
  if (entry == versions_by_key_.end() || !entry->second.back().value) return 0;
  return entry->second.back().revision;
}

void SimEtcd::read_range(RangeRequest request, Duration timeout,
                         absl::AnyInvocable<void(Result<RangeReply>)> completion) {
  call<RangeReply>([&cluster = cluster_, host = process_.get_host(),
                    request = std::move(request)] { return cluster.read_range_for(host, request); },
                   timeout, std::move(completion));
}

void SimEtcd::commit(Transaction transaction, Duration timeout,
                     absl::AnyInvocable<void(Result<TransactionReply>)> completion) {
  call<TransactionReply>(
      [&cluster = cluster_, host = process_.get_host(),
       transaction = std::move(transaction)]() -> Result<TransactionReply> {
        const EtcdCluster::StaleMember* member = cluster.find_stale_member(host);
        if (member != nullptr && member->loses_transactions) {
          return absl::DeadlineExceededError("etcdserver: request timed out");
        }
        return cluster.commit(transaction);
      },
      timeout, std::move(completion));
}

void SimEtcd::read_log_position(Duration timeout,
                                absl::AnyInvocable<void(Result<LogPosition>)> completion) {
  call<LogPosition>([&cluster = cluster_] { return cluster.get_log_position(); }, timeout,
                    std::move(completion));
}

template <typename Reply>
void SimEtcd::call(absl::AnyInvocable<Result<Reply>()> execute, Duration timeout,
                   absl::AnyInvocable<void(Result<Reply>)> completion) {
  struct Call {
    explicit Call(Runtime& runtime) : timeout_timer(runtime), reply_timer(runtime) {}
    absl::AnyInvocable<void(Result<Reply>)> completion;
    Timer timeout_timer;
    Timer reply_timer;
  };
  if (process_.is_crashed()) return;
  const std::uint64_t id = ++call_count_;
  auto pending_call = std::make_shared<Call>(process_);
  calls_.emplace(id, pending_call);
  pending_call->completion = std::move(completion);
  const auto complete = [this, id](Result<Reply> result) {
    auto callback = std::move(static_cast<Call*>(calls_.extract(id).mapped().get())->completion);
    callback(std::move(result));
  };
  pending_call->timeout_timer.start(
      timeout, [complete] { complete(absl::DeadlineExceededError("etcd request timed out")); });

  World& world = process_.get_world();
  Random& random = world.get_random();
  const EtcdCluster::Options& options = cluster_.get_options();
  if (!world.get_fabric().is_reachable(process_.get_host(), cluster_.get_host()) ||
      !options.is_available || random.draw_chance(options.lost_request_probability)) {
    return;
  }
  Duration delay = options.latency.draw(random);
  if (random.draw_chance(options.late_request_probability)) {
    delay = timeout + random.draw_duration({}, options.max_late_delay);
  }
  world.schedule(delay, [this, &world, &options, complete, execute = std::move(execute),
                         &cluster = cluster_, erase_count = cluster_.get_erase_count(),
                         weak_call = std::weak_ptr(pending_call)]() mutable {
    if (cluster.get_erase_count() != erase_count) return;
    Result<Reply> result = execute();
    if (options.duplicate_probability > 0 &&
        world.get_random().draw_chance(options.duplicate_probability)) {
      world.schedule(world.get_random().draw_duration({}, options.max_late_delay),
                     [&cluster, erase_count, execute = std::move(execute)]() mutable {
                       if (cluster.get_erase_count() == erase_count) std::ignore = execute();
                     });
    }
    const auto call = weak_call.lock();
    if (!call || !world.get_fabric().is_reachable(cluster_.get_host(), process_.get_host()) ||
        world.get_random().draw_chance(options.lost_reply_probability)) {
      return;
    }
    call->reply_timer.start(
        options.latency.draw(world.get_random()),
        [complete, result = std::move(result)]() mutable { complete(std::move(result)); });
  });
}

}  // namespace bulkhead::sim
