#pragma once

#include <deque>
#include <span>
#include <vector>

#include "controller/state/zone_state.h"

namespace bulkhead {

// Commits a storm's changes to existing volumes as a few keys under kDeferredPrefix, because etcd's
// cost is per key (journal/controller-scale.md). A volume's record is the highest version in its
// own key and in those. Later the volumes' own keys are rewritten, and the batches deleted.
class DeferredWriter {
 public:
  struct Handlers {
    absl::AnyInvocable<void(std::span<const VolumeId>)> on_committed;
    // Writes the volume's current record to its own key, and calls back.
    absl::AnyInvocable<void(VolumeId, Callback)> rewrite_record;
  };

  // About 50 ms of work. All write slots can complete in one turn, with seven times as many.
  static constexpr std::size_t kMaxIdsPerTurn = 2048;

  // Takes over the batches that earlier leaders left in `zone`.
  DeferredWriter(Runtime& runtime, ZoneState& zone, Handlers handlers);

  void write(const pb::VolumeRecord& record);

 private:
  void commit_batch();
  void deliver_committed_ids();
  void schedule_rewrites();
  void rewrite_next_records();

  Runtime& runtime_;
  ZoneState& zone_;
  Handlers handlers_;
  pb::DeferredBatch batch_;  // Clear() keeps its strings for the next batch.
  std::vector<VolumeId> batch_ids_;
  std::size_t batch_bytes_ = 0;
  // They wait for a later turn. If the term ends first, the next one reads their batches.
  std::deque<VolumeId> committed_ids_;
  bool is_rewriting_ = false;
  Timer delivery_timer_;
  Timer commit_timer_;
  Timer rewrite_timer_;
};

}  // namespace bulkhead
