#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "storage/engine/checksum_cache.h"
#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Writes the oldest generation's blocks in place and its metadata to unused slots, flushes, and
// then replaces the superblock. Until then, the log can redo every block that it overwrites.
// It skips the blocks that the log will redo anyway, because a later generation overwrites them.
// It works in small steps between disk completions, so that it never stalls the event loop.
class Checkpointer {
 public:
  // `on_progress` runs after each step of a checkpoint, including the last.
  Checkpointer(FailStopDisk& disk, StoreState& state, ChecksumCache& checksums,
               Callback on_progress);

  // Starts a checkpoint, unless one is running or the oldest generation is not ready. Call it
  // whenever `durable_batch` grows.
  void try_start(std::uint64_t durable_batch);

 private:
  struct BlockWrite {
    std::uint64_t offset = 0;
    Buffer data;
  };

  void advance();
  [[nodiscard]] std::size_t compute_queue_depth() const;
  void start_next_checksum_page();
  void queue_rows(std::span<const RowIndex> rows, ChecksumPage page);
  void queue_next_table_page();
  void submit_queued_run();
  void write_manifest();
  void write_superblock(const Superblock& superblock);

  FailStopDisk& disk_;
  StoreState& state_;
  ChecksumCache& checksums_;
  Callback on_progress_;

  std::uint64_t durable_batch_ = 0;
  Generation* generation_ = nullptr;  // Null between checkpoints.
  std::vector<RowIndex> dirty_rows_;  // Sorted.
  std::span<const RowIndex> remaining_rows_;
  std::deque<BlockWrite> queue_;
  // Metadata pages are collected apart from the data, so that adjacent ones share a write.
  std::vector<BlockWrite> page_writes_;
  std::size_t in_flight_count_ = 0;
};

}  // namespace bulkhead::storage
