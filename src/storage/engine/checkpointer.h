#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "storage/engine/background_queue.h"
#include "storage/engine/checkpoint_planner.h"
#include "storage/engine/checksum_cache.h"
#include "storage/engine/disk_cost_probe.h"
#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/page_merger.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

struct OverlayOptions {
  std::uint64_t entry_limit = 0;
  std::optional<Cost> request_cost;  // It is measured if it has no value.
};

// Writes the oldest generation's blocks and metadata, flushes, and then replaces the superblock.
// Until then, the log or the previous checkpoint's overlay has every block that it changes.
// Afterwards it copies what it wrote of the manifest and the table to the other slots.
// It skips the blocks that the log will redo anyway, because a later generation overwrites them.
// It works in small steps between disk completions, so that it never stalls the event loop.
class Checkpointer {
 public:
  // `on_progress` runs after each step of a checkpoint, and `on_finished` after the last.
  Checkpointer(Runtime& runtime, FailStopDisk& disk, StoreState& state, ChecksumCache& checksums,
               OverlayOptions options, Callback on_progress, Callback on_finished);

  // Starts a checkpoint, unless one is running or the oldest generation is not ready. Call it
  // whenever `durable_batch` grows.
  void try_start(std::uint64_t durable_batch);
  [[nodiscard]] bool is_running() const {
    return generation_ != nullptr || is_writing_second_copies_;
  }
  // Stores StoreState::abandoned_lineage_ids without a checkpoint, and needs no free space for it.
  void rewrite_superblock(Callback on_durable);

 private:
  void start_planning();
  void continue_planning();
  void advance();
  [[nodiscard]] std::uint64_t get_end_batch() const;
  void start_operations();
  // How far the log is ahead of the checkpoint, in generations, from 0 to 1.
  [[nodiscard]] double compute_lag() const;
  // Returns false if no block of the manifest's arrays remains to be written.
  bool queue_array_blocks();
  void write_manifest();
  void write_superblock(const Superblock& superblock);
  // The writes run one at a time. Without `superblock`, it writes the last one again.
  void queue_superblock(std::optional<Superblock> superblock, Callback on_durable);
  void write_next_superblock();
  // Returns false if none remains.
  bool queue_second_copies();
  void write_second_copies();
  void finish_checkpoint();

  FailStopDisk& disk_;
  StoreState& state_;
  ChecksumCache& checksums_;
  Callback on_progress_;
  Callback on_finished_;
  BackgroundQueue queue_;
  CheckpointPlanner planner_;
  PageMerger merger_;
  DiskCostProbe probe_;
  Timer planning_timer_;

  std::deque<std::pair<std::optional<Superblock>, Callback>> superblock_writes_;
  std::uint64_t durable_batch_ = 0;
  Generation* generation_ = nullptr;  // Null between checkpoints.
  Cost total_cost_ = 0;
  bool is_yielding_ = false;
  bool is_writing_second_copies_ = false;
  bool flushes_second_copies_ = false;
};

}  // namespace bulkhead::storage
