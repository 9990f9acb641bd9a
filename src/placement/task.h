#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "placement/policy.h"
#include "protocol/recovery.pb.h"

namespace bulkhead::placement {

// Most urgent first. A class gets bandwidth only if the classes above it cannot use it.
enum class Priority : std::uint8_t {
  kCuttingOver,  // Sealed: nothing but the end of the copy lets writes resume.
  kPrioritized,
  kWaitingWriter,
  kSlowServer,
  kMakeRoom,
  kIdle,
  kSharedRack,  // Both replicas are in one rack.
  kDrain,
  kRebalance,
  kStandby,
};

// Whether nobody waits for copies of this class.
constexpr bool is_background(Priority priority) { return priority > Priority::kDrain; }

enum class WaitReason : std::uint8_t {
  // The task stays ready, because any copy's end may free the bandwidth.
  kBudget,
  kSourceBusy,
  kTargetBusy,
  // The task is blocked.
  kHoldDown,
  kCopyCountLimit,
  kNoSpace,
  kSpaceReserved,
  kNoTarget,
  kRetryDelay,
};

// A member that reports its replica as degraded, and so can be the source.
struct Survivor {
  NodeIndex node = 0;
  NodeIndex peer = 0;
  Epoch epoch;
  bool is_primary = false;
  bool is_peer_unusable = false;
  bool is_unpaired_since_start = false;
  std::uint32_t failure_count = 0;
  std::optional<Time> writer_waiting_since;
};

// A request to copy a volume whose pair is in sync.
struct Move {
  Priority priority = Priority::kDrain;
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
  bool is_cutting_over = false;
  bool has_target_answered = false;
  pb::CopyGrant::Purpose purpose = pb::CopyGrant::REMIRROR;  // Of the last planned grant.
};

// A pair of nodes between which a copy has just failed.
struct Exclusion {
  NodeIndex source = 0;
  NodeIndex target = 0;
  Time expires_at;
};

// A volume that needs a copy: it has survivors, a move, or both.
struct Task {
  PairId pair_id;
  std::uint32_t tenant = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t stored_bytes = 0;
  Time degraded_at;  // Or when the move was requested.
  absl::InlinedVector<Survivor, 2> survivors;
  std::optional<Move> move;
  std::optional<Assignment> assignment;
  // A node that is being cleared for this volume.
  std::optional<NodeIndex> cleared_target;
  // What an existing candidate already holds.
  std::uint64_t resumable_bytes = 0;
  std::vector<Exclusion> exclusions;
  std::uint32_t failure_count = 0;
  Time retry_at;

  // Maintained by RecoveryQueue.
  Priority priority = Priority::kIdle;
  double cost = 0;
  double tenant_bytes_ahead = 0;
  std::optional<Time> blocked_until;
  WaitReason wait_reason = WaitReason::kBudget;
  std::uint64_t visited_pass_number = 0;

  [[nodiscard]] bool is_degraded() const { return !survivors.empty(); }
  [[nodiscard]] bool is_standby() const {
    return !is_degraded() && move && move->priority == Priority::kStandby;
  }
  [[nodiscard]] bool is_cutting_over() const { return assignment && assignment->is_cutting_over; }
  [[nodiscard]] bool is_assigned_to(NodeIndex source, NodeIndex target) const {
    return assignment && assignment->source == source && assignment->target == target;
  }
  [[nodiscard]] std::uint64_t get_remaining_bytes() const {
    if (assignment) return assignment->remaining_bytes;
    return stored_bytes - std::min(stored_bytes, resumable_bytes);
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
