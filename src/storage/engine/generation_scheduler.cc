#include "storage/engine/generation_scheduler.h"

#include <algorithm>

namespace bulkhead::storage {
namespace {

// Bounds the memory, and the touched part of the log, of a lightly loaded store.
constexpr Duration kMaxGenerationAge = std::chrono::seconds(3);
// A store that receives at most this many reads and writes during a pause is idle.
constexpr Duration kMinDrainPause = std::chrono::milliseconds(20);
constexpr std::uint64_t kMaxIdleRequestCount = 4;
// An idle store shares its disk with shards that may be busy, so it pauses this many times as long
// as each draining checkpoint took.
constexpr int kDrainPauseFactor = 7;
// Bounds the work of a checkpoint after large trims.
constexpr std::uint64_t kMaxChangedRowCount = 32 * 1024;

}  // namespace

GenerationScheduler::GenerationScheduler(Runtime& runtime, StoreState& state, LogWriter& log)
    : runtime_(runtime),
      state_(state),
      table_(state.table),
      log_(log),
      generation_timer_(runtime),
      drain_timer_(runtime) {}

void GenerationScheduler::make_room_for_record(std::size_t metadata_size) {
  if (!log_.has_room_for(metadata_size, 0) ||
      table_.get_open_generation().changed_row_count >= kMaxChangedRowCount) {
    end_generation();
  }
}

void GenerationScheduler::make_room_for_blocks(std::size_t block_count) {
  // Without an overlay, or an earlier checkpoint that may create one, all free extents are there
  // for new rows.
  const bool is_at_row_limit =
      table_.get_open_generation().filled_row_count >= table_.get_filled_row_limit() &&
      (has_overlay() || table_.get_sealed_generation_count() > 0);
  if (is_at_row_limit || !log_.has_room_for(0, block_count)) end_generation();
}

void GenerationScheduler::reclaim_spare_extents() {
  if (table_.get_open_generation().direct_extent_count >= table_.get_direct_extent_limit())
    end_generation();
}

void GenerationScheduler::request_checkpoint() {
  if (is_checkpoint_requested()) return;
  generation_timer_.start(kMaxGenerationAge, [this] {
    is_generation_overdue_ = true;
    end_overdue_generation();
  });
}

// Its checkpoint could not start before the earlier ones. If those take longer than
// kMaxGenerationAge, nearly empty generations would use up the log areas and make writes wait.
void GenerationScheduler::end_overdue_generation() {
  if (is_generation_overdue_ && table_.get_sealed_generation_count() == 0) end_old_generation();
}

void GenerationScheduler::end_generation() {
  generation_timer_.stop();
  is_generation_overdue_ = false;
  was_generation_light_ = table_.get_open_generation().is_light;
  generation_end_time_ = runtime_.get_time();
  const std::uint64_t batch_number = log_.append_record({.type = RecordType::kEndGeneration});
  table_.seal_generation(state_.catalog.encode(), batch_number);
}

void GenerationScheduler::end_generation_early() {
  if (is_checkpoint_requested() || has_overlay()) end_old_generation();
}

void GenerationScheduler::end_old_generation() {
  // From 16 blocks for the smallest log to about 1,300, or 430 a second, for the largest.
  const std::uint64_t light_block_count =
      15 + (state_.get_geometry().log_area_size - kMaxIoSize) / kBlockSize / 3;
  Generation& generation = table_.get_open_generation();
  generation.is_light = generation.stored_block_count < light_block_count;
  end_generation();
}

void GenerationScheduler::finish_checkpoint() {
  end_overdue_generation();
  schedule_drain();
}

// The checkpoint of a light generation merges part of the overlay, so an idle store ends one
// generation after another until the overlay is empty.
void GenerationScheduler::schedule_drain() {
  if (!has_overlay() || table_.get_sealed_generation_count() > 0) return;
  request_checkpoint();
  if (!was_generation_light_) return;
  const Duration pause =
      std::max(kMinDrainPause, kDrainPauseFactor * (runtime_.get_time() - generation_end_time_));
  drain_timer_.start(pause, [this, earlier_count = request_count_] {
    if (request_count_ - earlier_count <= kMaxIdleRequestCount &&
        table_.get_sealed_generation_count() == 0) {
      end_old_generation();
    }
  });
}

}  // namespace bulkhead::storage
