#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/etcd.h"
#include "sim/process.h"

namespace bulkhead::sim {

// A zone's etcd as one linearizable multi-version store. It is a host of the fabric, so
// partitions apply to it.
class EtcdCluster {
 public:
  // A member that answers the range reads of one host from an earlier revision.
  struct StaleMember {
    HostId client = 0;
    std::int64_t revision = 0;
    bool loses_transactions =
        false;  // They fail as timed out. Otherwise they reach the other members.
  };
  // May be changed at any time.
  struct Options {
    // For each direction.
    Latency latency{std::chrono::microseconds(500), std::chrono::milliseconds(2)};
    // Without a quorum, requests time out and have no effect.
    bool is_available = true;
    double lost_request_probability = 0;
    // The request takes effect, and its caller times out.
    double lost_reply_probability = 0;
    // The caller times out, and the request takes effect up to `max_late_delay` afterwards.
    double late_request_probability = 0;
    // The request is executed again up to `max_late_delay` later, with no reply.
    double duplicate_probability = 0;
    Duration max_late_delay = std::chrono::seconds(3);
    std::optional<StaleMember> stale_member;
  };
  using CommitObserver = std::function<void(const Etcd::Transaction&)>;

  explicit EtcdCluster(World& world, const std::string& host_name = "etcd")
      : host_(world.get_fabric().get_host(host_name)) {}

  Options& get_options() { return options_; }
  [[nodiscard]] HostId get_host() const { return host_; }
  [[nodiscard]] std::int64_t get_revision() const { return revision_; }
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  // Sees each transaction whose conditions held, just after it is applied.
  void set_observer(CommitObserver observer) { observer_ = std::move(observer); }

  // Immediate access, for SimEtcd and for tests.
  Result<Etcd::RangeReply> read_range(const Etcd::RangeRequest& request);
  // Like read_range(), from the stale member if `client` talks to one.
  Result<Etcd::RangeReply> read_range_for(HostId client, Etcd::RangeRequest request);
  [[nodiscard]] const StaleMember* find_stale_member(HostId client) const;
  Result<Etcd::TransactionReply> commit(const Etcd::Transaction& transaction);
  // Reads of earlier revisions than the current one fail with kOutOfRange from now on.
  void compact();
  // Becomes a new, empty cluster, which the requests in flight do not reach.
  void erase();
  // Keeps the keys and the revision, as `etcdctl snapshot restore` does.
  void start_new_raft_log() { raft_index_ = 0; }
  [[nodiscard]] Etcd::LogPosition get_log_position() const { return {raft_index_, revision_}; }
  [[nodiscard]] std::uint64_t get_erase_count() const { return erase_count_; }

 private:
  struct Version {
    std::int64_t revision = 0;
    std::optional<std::string> value;  // Empty for a deletion.
  };

  [[nodiscard]] std::int64_t get_mod_revision(const std::string& key) const;

  HostId host_;
  Options options_;
  std::map<std::string, std::vector<Version>> versions_by_key_;
  std::int64_t revision_ = 1;
  std::int64_t raft_index_ = 0;
  std::int64_t compacted_revision_ = 0;
  std::uint64_t request_count_ = 0;
  std::uint64_t erase_count_ = 0;
  CommitObserver observer_;
};

// A process's client of an EtcdCluster. Its requests stay in flight after it is destroyed.
class SimEtcd final : public Etcd {
 public:
  SimEtcd(Process& process, EtcdCluster& cluster) : process_(process), cluster_(cluster) {}

  void read_range(RangeRequest request, Duration timeout,
                  absl::AnyInvocable<void(Result<RangeReply>)> completion) override;
  void commit(Transaction transaction, Duration timeout,
              absl::AnyInvocable<void(Result<TransactionReply>)> completion) override;
  void read_log_position(Duration timeout,
                         absl::AnyInvocable<void(Result<LogPosition>)> completion) override;

 private:
  template <typename Reply>
  void call(absl::AnyInvocable<Result<Reply>()> execute, Duration timeout,
            absl::AnyInvocable<void(Result<Reply>)> completion);

  Process& process_;
  EtcdCluster& cluster_;
  // Owns the pending calls; events hold weak pointers to them.
  std::map<std::uint64_t, std::shared_ptr<void>> calls_;
  std::uint64_t call_count_ = 0;
};

}  // namespace bulkhead::sim
