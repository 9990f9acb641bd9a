#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "placement/outbox.h"
#include "placement/task_tracker.h"

namespace bulkhead::placement {

// The moves and role swaps of healthy volumes that are under way or have just ended. An inventory
// is seconds old, so a volume is left alone for a while after either.
class MoveRegistry {
 public:
  using Moves = absl::btree_map<PairId, Move>;

  MoveRegistry(ZoneMap& zone, RecoveryQueue& queue, TaskTracker& tracker, Outbox& outbox)
      : zone_(zone), queue_(queue), tracker_(tracker), outbox_(outbox) {}

  // Moves `replica` off `node`, with its peer as the source, and sets these two in `move`. Returns
  // whether it did.
  bool move_replica(const Node& node, const ReportedReplica& replica, Move move, Time now);
  // False while the pair is degraded, or for a while after its last move has ended or failed.
  [[nodiscard]] bool can_move(const Node& node, const ReportedReplica& replica) const;
  // Swaps the roles if `replica` is the primary and its peer is fit. Returns whether it did.
  bool swap_roles(const Node& node, const ReportedReplica& replica, Time now);
  // Deletes the move's candidate too, but no standby. A move that is cutting over continues.
  void cancel_move(PairId pair_id, Time now);
  // Nobody waits for these moves, and a later sweep starts them again if they are still useful.
  void cancel_background_moves(bool keeps_ready_moves, Time now);
  // Forgets the moves that have ended, and follows the sizes of the others.
  void refresh_moves(Time now);

  [[nodiscard]] const Moves& get_moves() const { return moves_; }
  [[nodiscard]] const Task& get_task(PairId pair_id) const { return *queue_.find_task(pair_id); }
  [[nodiscard]] std::vector<PairId> list_moves(MoveReason reason) const;
  // The peer's node, if it is up and agrees that the two are a pair.
  [[nodiscard]] const Node* find_paired_peer(const Node& node,
                                             const ReportedReplica& replica) const;

 private:
  // False for an entry of moves_ that has ended since refresh_moves().
  [[nodiscard]] bool is_under_way(PairId pair_id) const;

  ZoneMap& zone_;
  RecoveryQueue& queue_;
  TaskTracker& tracker_;
  Outbox& outbox_;
  Moves moves_;
  absl::flat_hash_map<PairId, Time> moved_at_;
  absl::flat_hash_map<PairId, Time> handed_over_at_;
};

}  // namespace bulkhead::placement
