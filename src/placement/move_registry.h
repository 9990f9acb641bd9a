#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "placement/outbox.h"
#include "placement/task_tracker.h"

namespace bulkhead::placement {

// The moves and handovers of healthy volumes that are under way or have just ended. An inventory
// is seconds old, so a volume is left alone for a while after either.
class MoveRegistry {
 public:
  using Moves = absl::btree_map<VolumeId, Move>;

  MoveRegistry(ZoneMap& zone, RecoveryQueue& queue, TaskTracker& tracker, Outbox& outbox)
      : zone_(zone), queue_(queue), tracker_(tracker), outbox_(outbox) {}

  // Moves `replica` off `node`, with its peer as the source. Returns whether it did.
  bool move_replica(const Node& node, const Replica& replica, Priority priority, Time now);
  // Swaps the roles if `replica` is the primary and its peer is fit. Returns whether it did.
  bool hand_over(const Node& node, const Replica& replica, Time now);
  // Deletes the move's candidate too. A move that is cutting over continues.
  void cancel_move(VolumeId volume_id, Time now);
  // Forgets the moves that have ended.
  void refresh_moves(Time now);

  [[nodiscard]] const Moves& get_moves() const { return moves_; }
  [[nodiscard]] const Task& get_task(VolumeId volume_id) const {
    return *queue_.find_task(volume_id);
  }
  [[nodiscard]] std::vector<VolumeId> list_moves(Priority priority) const;

 private:
  // The peer's node, if it is up and agrees that the two are a pair.
  [[nodiscard]] const Node* find_paired_peer(const Node& node, const Replica& replica) const;

  ZoneMap& zone_;
  RecoveryQueue& queue_;
  TaskTracker& tracker_;
  Outbox& outbox_;
  Moves moves_;
  absl::flat_hash_map<VolumeId, Time> moved_at_;
  absl::flat_hash_map<VolumeId, Time> handed_over_at_;
};

}  // namespace bulkhead::placement
