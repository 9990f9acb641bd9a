#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <tuple>

#include "placement/node.h"
#include "protocol/recovery.pb.h"

namespace bulkhead::placement {

// The classes of the queue, most urgent first, by who waits for the copy.
enum class Priority : std::uint8_t {
  kPinned,      // A sealed pair, or an operator.
  kWriter,      // A writer, which is stalled or slowed.
  kExposed,     // Nobody yet, but one more failure would make the volume unavailable.
  kMove,        // An operator who empties a server.
  kBackground,  // Nobody.
};

// Among moves of one class, an earlier reason replaces a later one.
enum class MoveReason : std::uint8_t {
  kSlowServer,
  kMakeRoom,
  kNoController,  // Off a node that the controller counts as down.
  kSharedRack,    // Both replicas are in one rack.
  kSpreadGroup,   // It shares a server with another volume of its group.
  kDrain,
  kReboot,         // Off a server in maintenance.
  kRelayed,        // The members' link has been down for long.
  kOvercommit,     // Off a disk that exceeds its limit, or that is filling up.
  kSnapshotSpace,  // Off a node whose snapshots are running out of space.
  kResize,
  kRequested,     // By `volume move`.
  kReturn,        // To the server that it left for a reboot.
  kSharedDomain,  // Both members are in one failure domain.
  kGatherSpare,
  kRebalance,
  kStandby,
};

enum class WaitReason : std::uint8_t {
  // The task stays ready, because any copy's end may free the bandwidth.
  kBudget,
  kCopyCount,  // See Policy::copies_per_class.
  kSourceBusy,
  kTargetBusy,
  kUnreachable,  // Another copy of its source probes whether a target answers.
  // The task is blocked.
  kHoldDown,
  kCrashSuspect,
  kNoSpace,
  kSpaceReserved,
  kNoTarget,
  kKeptCopy,
  kSpreadGroup,
  kConnectionFailed,
  kRetryDelay,
};

constexpr bool is_blocking(WaitReason reason) { return reason >= WaitReason::kHoldDown; }

// A member that reports its replica as degraded, and so can be the source.
struct Survivor {
  NodeIndex node = 0;
  NodeIndex peer = 0;
  Epoch epoch;
  bool is_primary = false;
  bool is_peer_unusable = false;
  bool is_unpaired_since_start = false;
  bool is_relay_possible = false;
  std::uint32_t failure_count = 0;
  std::optional<Time> writer_waiting_since;
};

// A request to copy a volume whose pair is in sync.
struct Move {
  Priority priority = Priority::kMove;
  MoveReason reason = MoveReason::kDrain;
  NodeIndex source = 0;
  NodeIndex replaced = 0;
  std::optional<NodeIndex> target;     // If only one node will do.
  std::uint64_t final_size_bytes = 0;  // The target needs room for a resize to this size.
};

// The member that a copy reads from, and the one that its target replaces.
struct Route {
  NodeIndex source = 0;
  NodeIndex replaced = 0;
};

// The nodes chosen for a copy. It outlasts a preemption, so that the copy resumes.
struct Assignment {
  NodeIndex source = 0;
  NodeIndex target = 0;
  NodeIndex replaced = 0;
  std::uint64_t initial_bytes = 0;
  std::uint64_t remaining_bytes = 0;
  std::uint64_t written_bytes_per_second = 0;
  std::uint64_t standby_rate = 0;  // What the standby has last asked for.
  std::uint64_t usable_rate = 0;   // See CopyReport.usable_bytes_per_second.
  bool is_cutting_over = false;
  bool has_target_answered = false;
  bool is_comparing = false;
  pb::CopyReport::StreamState stream_state = pb::CopyReport::NO_STREAM;
  pb::CopyGrant::Purpose purpose = pb::CopyGrant::REMIRROR;  // Of the last planned grant.
  NodeHealth target_health =
      NodeHealth::kHealthy;        // As it was reported when the target was chosen.
  bool is_fallback_route = false;  // The healthier member has found no target.

  [[nodiscard]] bool is_stream_current() const { return stream_state == pb::CopyReport::CURRENT; }
};

// A pair of nodes between which a copy has just failed.
struct Exclusion {
  NodeIndex source = 0;
  NodeIndex target = 0;
  Time expires_at;
  bool is_link_down = false;  // It then ends as soon as neither node reports that any more.
};

// What tasks need.
struct Demand {
  // To copy for ready tasks: at most 1 GiB of each, so that it measures the short copies.
  std::uint64_t backlog_bytes = 0;
  // For degraded volumes without a target, and for those of them with a waiting writer.
  std::uint64_t space_bytes = 0;
  std::uint64_t writer_space_bytes = 0;
  std::uint64_t degraded_count = 0;
  std::uint64_t waiting_writer_count = 0;
  std::uint64_t standby_count = 0;
  std::uint64_t current_standby_count = 0;
  std::uint64_t stream_rate = 0;            // About what the streams' grants add up to.
  std::uint64_t background_move_count = 0;  // Those that are ready.

  void operator+=(const Demand& other) {
    backlog_bytes += other.backlog_bytes;
    space_bytes += other.space_bytes;
    writer_space_bytes += other.writer_space_bytes;
    degraded_count += other.degraded_count;
    waiting_writer_count += other.waiting_writer_count;
    standby_count += other.standby_count;
    current_standby_count += other.current_standby_count;
    stream_rate += other.stream_rate;
    background_move_count += other.background_move_count;
  }
  void operator-=(const Demand& other) {
    backlog_bytes -= other.backlog_bytes;
    space_bytes -= other.space_bytes;
    writer_space_bytes -= other.writer_space_bytes;
    degraded_count -= other.degraded_count;
    waiting_writer_count -= other.waiting_writer_count;
    standby_count -= other.standby_count;
    current_standby_count -= other.current_standby_count;
    stream_rate -= other.stream_rate;
    background_move_count -= other.background_move_count;
  }
};

// A tenant's tasks of one class and of a similar size: (class, tenant, bit width of the size).
using TenantGroup = std::tuple<Priority, std::uint32_t, std::uint8_t>;

// The keys under which RecoveryQueue has filed a task, which may have changed since.
struct QueueLinks {
  std::optional<double> rank;               // Of a ready task.
  std::optional<NodeIndex> source;          // Of a ready task that has not started.
  std::optional<NodeIndex> standby_source;  // Of a ready standby.
  std::optional<std::uint64_t> missing_space;
  std::optional<TenantGroup> tenant_group;
  std::uint32_t tenant_group_index = 0;
  Demand demand;
};

// A volume that needs a copy: it has survivors, a move, or both.
struct Task {
  PairId pair_id;
  std::uint32_t tenant = 0;
  PairRules rules;
  std::uint64_t size_bytes = 0;
  std::uint64_t stored_bytes = 0;
  std::uint64_t pinned_bytes = 0;  // By the snapshots of a moving replica.
  std::uint64_t last_sequence = 0;
  Time degraded_at;  // Or when the move was requested.
  absl::InlinedVector<Survivor, 2> survivors;
  std::optional<Move> move;
  std::optional<Assignment> assignment;
  std::uint32_t target_change_count = 0;  // For a target that lacks less.
  // A node that is being cleared for this volume.
  std::optional<NodeIndex> cleared_target;
  // Of the next copy, and what it would have to send.
  Route route;
  std::uint64_t missing_bytes = 0;
  std::vector<Exclusion> exclusions;
  std::uint32_t failure_count = 0;
  // Of a standby: since when its target, which reports, has not answered its source.
  std::optional<Time> unreachable_since;
  Time retry_at;
  WaitReason retry_reason = WaitReason::kRetryDelay;  // How the last attempt ended.

  // Maintained by RecoveryQueue.
  Priority priority = Priority::kExposed;
  QueueLinks links;
  std::optional<Time> blocked_until;
  WaitReason wait_reason = WaitReason::kBudget;
  std::uint64_t visited_pass_number = 0;

  void delay_retry(WaitReason reason, Time until) {
    retry_reason = reason;
    retry_at = until;
  }
  [[nodiscard]] bool is_degraded() const { return !survivors.empty(); }
  [[nodiscard]] bool is_standby() const {
    return !is_degraded() && move && move->reason == MoveReason::kStandby;
  }
  [[nodiscard]] bool is_streaming() const {
    return is_standby() && assignment && assignment->stream_state != pb::CopyReport::NO_STREAM;
  }
  // Takes the figures of a healthy pair's move from a member's inventory.
  void follow_replica(const ReportedReplica& replica) {
    size_bytes = std::max(replica.size_bytes, move->final_size_bytes);
    stored_bytes = replica.stored_bytes;
    pinned_bytes = replica.pinned_bytes;
    last_sequence = replica.last_sequence;
  }
  // Only the target of a move needs room for the snapshots too.
  [[nodiscard]] std::uint64_t get_snapshot_bytes() const {
    return is_degraded() || is_standby() ? 0 : pinned_bytes;
  }
  [[nodiscard]] std::uint64_t get_occupied_bytes() const {
    return size_bytes + get_snapshot_bytes();
  }
  [[nodiscard]] std::uint64_t estimate_missing_bytes(const Node& target) const {
    return target.estimate_missing_bytes(pair_id, stored_bytes, last_sequence);
  }
  [[nodiscard]] bool is_cutting_over() const { return assignment && assignment->is_cutting_over; }
  [[nodiscard]] bool is_assigned_to(NodeIndex source, NodeIndex target) const {
    return assignment && assignment->source == source && assignment->target == target;
  }
  [[nodiscard]] std::uint64_t get_remaining_bytes() const {
    return assignment ? assignment->remaining_bytes : missing_bytes;
  }
  // Up to this many bytes a copy is short: it has only the chunks of the last writes to send, and
  // estimates do not tell such copies apart.
  [[nodiscard]] std::uint64_t get_short_copy_bytes() const {
    return is_degraded() ? std::min(kMiB, stored_bytes / 8) : 0;
  }
  [[nodiscard]] std::optional<Time> get_writer_waiting_since() const {
    for (const Survivor& survivor : survivors) {
      if (survivor.writer_waiting_since) return survivor.writer_waiting_since;
    }
    return std::nullopt;
  }
  [[nodiscard]] Survivor* find_survivor(NodeIndex node) {
    const auto found = std::ranges::find(survivors, node, &Survivor::node);
    return found == survivors.end() ? nullptr : &*found;
  }
  [[nodiscard]] bool is_excluded(NodeIndex source, NodeIndex target, Time now) const {
    return std::ranges::any_of(exclusions, [&](const Exclusion& exclusion) {
      return exclusion.source == source && exclusion.target == target && now < exclusion.expires_at;
    });
  }
};

}  // namespace bulkhead::placement
