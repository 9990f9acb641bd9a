#pragma once

#include <cstdint>

#include "io/runtime.h"
#include "storage/engine/log_writer.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Decides when the open generation ends, and thereby when checkpoints run.
class GenerationScheduler {
 public:
  GenerationScheduler(Runtime& runtime, StoreState& state, LogWriter& log);

  // Both end the open generation unless it can take such a record.
  void make_room_for_record(std::size_t metadata_size);
  void make_room_for_blocks(std::size_t block_count);
  // Call it after the open generation has received a spare extent.
  void reclaim_spare_extents();
  // The open generation then ends within a few seconds, or after the earlier checkpoints.
  void request_checkpoint();
  void end_generation();
  // Does nothing if a checkpoint would have no work.
  void end_generation_early();
  // For each read or write of blocks.
  void count_request() { ++request_count_; }
  void finish_checkpoint();

 private:
  [[nodiscard]] bool has_overlay() const { return !state_.overlay.get_pages().empty(); }
  [[nodiscard]] bool is_checkpoint_requested() const {
    return generation_timer_.is_pending() || is_generation_overdue_;
  }
  void end_overdue_generation();
  void end_old_generation();
  void schedule_drain();

  Runtime& runtime_;
  StoreState& state_;
  ChunkTable& table_;
  LogWriter& log_;
  Timer generation_timer_;
  bool is_generation_overdue_ = false;
  Timer drain_timer_;
  std::uint64_t request_count_ = 0;
  bool was_generation_light_ = false;  // The last one that ended.
  Time generation_end_time_;
};

}  // namespace bulkhead::storage
