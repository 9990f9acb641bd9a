#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/duration_histogram.h"
#include "protocol/membership.pb.h"
#include "protocol/timing.h"
#include "replication/replica_table.h"

namespace bulkhead {

// Tells the controller what the node's primaries store and serve, and how long their writes have
// stalled.
class ActivityReporter {
 public:
  // A shorter wait is latency.
  static constexpr Duration kMinStall = std::chrono::milliseconds(500);

  struct RequestTotals {
    std::uint64_t count = 0;
    std::uint64_t bytes = 0;
    Duration wait{};
  };
  struct Stall {
    Time started_at;
    Time ended_at;
    pb::WriteStall::Cause cause = pb::WriteStall::SLOW_MEMBER;
    NodeId peer_id;

    [[nodiscard]] Duration get_duration() const { return ended_at - started_at; }
  };
  // Since the last report.
  struct Totals {
    RequestTotals reads;
    RequestTotals writes;
    Duration throttled_wait{};
    std::optional<Stall> longest_stall;
  };

  ActivityReporter(Runtime& runtime, Store& store, ReplicaTable& replicas);

  // The pair's sessions add to these.
  std::shared_ptr<Totals> get_totals(PairId id);
  void record_stall(Totals& totals, const Stall& stall);
  [[nodiscard]] const DurationHistogram& get_stall_durations() const { return stall_durations_; }

  // A new leader knows nothing of the node's pairs.
  void restart_session();
  void set_interval(Duration interval) { interval_ = std::max(interval, kActivityInterval); }
  // Adds a report if one is due.
  void fill_heartbeat(pb::Heartbeat& heartbeat);

 private:
  struct Entry {
    std::shared_ptr<Totals> totals;  // Null while the pair has no session.
    // Set while the controller holds this size and no rates for the pair.
    std::optional<std::uint64_t> reported_idle_bytes;
  };

  void report_pair(PairId id, Entry& entry, Time now, pb::Heartbeat& heartbeat);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  absl::btree_map<PairId, Entry> entries_;
  Duration interval_ = kActivityInterval;
  Time reported_at_;
  Time due_at_;
  // One of the bounds is 30 s, a guest's I/O timeout.
  DurationHistogram stall_durations_{.first_bound = std::chrono::microseconds(937'500)};
};

}  // namespace bulkhead
