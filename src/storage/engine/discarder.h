#pragma once

#include <deque>
#include <vector>

#include "common/callback_scope.h"
#include "io/disk.h"
#include "io/runtime.h"
#include "storage/engine/checkpointer.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Returns the space of free extents to the disk at a bounded rate, and lets a store on a full file
// system make progress ("Returning space" in docs/internals/disk-format.md).
class Discarder {
 public:
  // `resume_work` runs whenever delays_checkpoints() ends, and periodically on a full disk.
  Discarder(Runtime& runtime, Disk& disk, StoreState& state, Checkpointer& checkpointer,
            Callback resume_work);

  // Does nothing if the disk cannot discard.
  void start();
  // Extents that a checkpoint would release are being discarded.
  [[nodiscard]] bool delays_checkpoints() const { return delays_checkpoints_; }
  [[nodiscard]] bool is_disk_full() const { return disk_.is_full(); }

  // For the rows that `record` frees.
  [[nodiscard]] Abandonment decide_abandonment(const Record& record) const;
  // A crash brings back a replica whose deletion is not durable, and a copy may then build on it.
  // These keep its data, and that of its origins, meanwhile.
  void protect_lineage(const Lineage* lineage);  // It may be null.
  void end_oldest_protection() { protected_ids_.pop_front(); }
  // Instead of that protection, for a replica whose creation is durable. A full disk
  // gets its space back once the superblock names it. Returns false if that has no room.
  [[nodiscard]] bool begin_eviction(const Lineage& lineage);
  void end_eviction(LineageId id);
  // The replicas whose eviction a crash has interrupted, and whose data may be gone.
  [[nodiscard]] std::vector<PairId> list_abandoned_replicas() const;

 private:
  void schedule_step(Duration delay);
  void run_step();
  bool discard_idle_extents();
  // Returns whether the superblock already names every replica that is being evicted.
  bool record_evictions();
  bool discard_abandoned_extents();
  void discard_extents(std::vector<ExtentIndex> extents,
                       absl::AnyInvocable<void(std::uint64_t)> completion);

  Disk& disk_;
  StoreState& state_;
  Checkpointer& checkpointer_;
  const Geometry& geometry_;
  ChunkTable& table_;
  const LineageTable& lineages_;
  Callback resume_work_;
  std::deque<std::vector<LineageId>> protected_ids_;
  std::vector<LineageId> evicted_ids_;  // Their deletions are not durable.
  RowIndex next_abandoned_row_ = 0;
  bool delays_checkpoints_ = false;
  bool is_recording_evictions_ = false;
  Timer timer_;
  CallbackScope callbacks_;
};

}  // namespace bulkhead::storage
