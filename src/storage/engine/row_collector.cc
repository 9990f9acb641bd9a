#include "storage/engine/row_collector.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/injected_bug.h"

namespace bulkhead::storage {
namespace {

constexpr Duration kStepInterval = std::chrono::milliseconds(2);
constexpr std::uint64_t kMaxStepRowCount = 2048;
constexpr std::size_t kMaxStepFoldCount = 16;
// Bounds the work of a generation's checkpoint, in steps.
constexpr std::uint64_t kMaxGenerationStepCount = 12;
// A block that fails this many reads is moved as an error marker, and is then repaired.
constexpr int kMaxFoldAttemptCount = 6;
constexpr Duration kFoldRetryInterval = std::chrono::milliseconds(100);

}  // namespace

RowCollector::RowCollector(Runtime& runtime, StoreState& state, BlockReader& reader, Log& log)
    : state_(state),
      lineages_(state.catalog.get_lineages()),
      reader_(reader),
      log_(log),
      // A small store takes several steps too.
      row_limit_(
          std::clamp<std::uint64_t>(state.get_geometry().get_row_count() / 8, 1, kMaxStepRowCount)),
      timer_(runtime) {}

void RowCollector::schedule_step() {
  if (chunks_.is_empty() && !lineages_.has_unscanned_lineage()) return;
  if (timer_.is_pending() || !folds_.empty()) return;
  timer_.start(std::exchange(is_retrying_, false) ? kFoldRetryInterval : kStepInterval,
               [this] { run_step(); });
}

void RowCollector::run_step() {
  // Tenants' writes must not wait for a checkpoint that these steps have caused. On a full disk,
  // the checkpoint waits for these steps instead.
  const bool is_paced = !log_.is_disk_full();
  if (is_paced && state_.table.get_sealed_generation_count() > 1) return;
  if (is_paced && state_.table.get_open_generation().changed_row_count >=
                      kMaxGenerationStepCount * row_limit_) {
    if (state_.table.get_sealed_generation_count() == 0) log_.end_generation();
    return;
  }
  if (chunks_.is_empty()) {
    if (!lineages_.has_unscanned_lineage()) return;
    lineage_id_ = lineages_.take_unscanned_id(lineage_id_);
    chunks_ = std::exchange(lineages_.find_lineage(lineage_id_)->unscanned_chunks, {});
  }
  Lineage* lineage = lineages_.find_lineage(lineage_id_);
  const Lineage::Garbage garbage =
      lineage == nullptr ? Lineage::Garbage{.end_chunk = chunks_.end}
                         : lineage->scan_chunks(chunks_, row_limit_, kMaxStepFoldCount);
  const std::uint64_t offset = chunks_.first * kChunkSize;
  // The chunks are scanned again after their folds.
  chunks_.first = garbage.folds.empty() ? garbage.end_chunk : garbage.folds.front().chunk_index;
  if (garbage.folds.empty()) failure_counts_.clear();
  if (garbage.needs_collection) {
    log_.submit_collection({.type = RecordType::kCollectRows,
                            .pair_id = PairId(lineage_id_),
                            .range = {offset, garbage.end_chunk * kChunkSize - offset}},
                           {});
  } else {
    for (const Fold& fold : garbage.folds) start_fold(*lineage, fold);
  }
  schedule_step();
}

// Only the upper row receives writes, so moving up cannot conflict with them.
void RowCollector::start_fold(Lineage& lineage, const Fold& fold) {
  const bool moves_up = failure_counts_.contains(fold.chunk_index) ||
                        std::popcount(lineage.get_folded_blocks(fold, true)) <=
                            std::popcount(lineage.get_folded_blocks(fold, false));
  const std::uint64_t mask = lineage.get_folded_blocks(fold, moves_up);
  const std::uint64_t first_block = mask == 0 ? 0 : std::countr_zero(mask);
  const std::uint64_t block_count = mask == 0 ? 1 : std::bit_width(mask) - first_block;
  const ByteRange range{fold.chunk_index * kChunkSize + first_block * kBlockSize,
                        block_count * kBlockSize};
  const RowIndex source = moves_up ? fold.lower : fold.upper;
  lineage.watched_chunks.insert(fold.chunk_index);
  ++read_count_;
  reader_.read_row(source, mask, range,
                   callbacks_.wrap([this, index = folds_.size()](ReadResult content) {
                     folds_[index].content = std::move(content);
                     if (--read_count_ == 0) finish_folds();
                   }));
  folds_.push_back({fold, moves_up, state_.table.get_row(source), range});
}

void RowCollector::finish_folds() {
  if (Lineage* lineage = lineages_.find_lineage(lineage_id_)) {
    for (const PendingFold& pending : folds_) finish_fold(*lineage, pending);
  }
  folds_.clear();
  schedule_step();
}

void RowCollector::finish_fold(Lineage& lineage, const PendingFold& pending) {
  const Fold& fold = pending.fold;
  const Row& source = state_.table.get_row(pending.moves_up ? fold.lower : fold.upper);
  const bool is_unchanged = (lineage.watched_chunks.erase(fold.chunk_index) != 0 &&
                             source.version == pending.source.version) ||
                            is_bug_injected("fold_stale_blocks");
  if (!is_unchanged || lineage.find_fold(fold.chunk_index) != fold ||
      (lineage.get_folded_blocks(fold, pending.moves_up) &
       ~compute_block_mask(fold.chunk_index, pending.range)) != 0) {
    failure_counts_.try_emplace(fold.chunk_index);
    return;
  }
  if (!pending.content.bad_blocks.empty() &&
      ++failure_counts_[fold.chunk_index] < kMaxFoldAttemptCount) {
    is_retrying_ = true;
    return;
  }
  failure_counts_.erase(fold.chunk_index);
  log_.submit_collection({.type = pending.moves_up ? RecordType::kFoldUp : RecordType::kFoldDown,
                          .pair_id = PairId(lineage_id_),
                          .range = pending.range},
                         pending.content);
}

}  // namespace bulkhead::storage
