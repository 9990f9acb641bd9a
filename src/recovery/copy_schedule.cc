#include "recovery/copy_schedule.h"

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

// Bounds the memory of a copy. A delta of up to 16 GiB is known exactly before it is sent.
constexpr std::size_t kMaxListedChunkCount = 65536;
constexpr std::uint64_t kPageChunkCount = 4096;
constexpr std::size_t kMaxKeptBlockCount = 65536;

}  // namespace

CopySchedule::CopySchedule(Store& store, PairId pair_id, Callback on_listed)
    : store_(store),
      pair_id_(pair_id),
      on_listed_(std::move(on_listed)),
      initial_committed_sequence_(store.find_replica(pair_id)->committed_sequence) {}

void CopySchedule::add_write(ByteRange range, Sequence sequence) {
  kept_offsets_.erase(kept_offsets_.lower_bound(range.offset),
                      kept_offsets_.lower_bound(range.get_end()));
  if (range.length <= kMaxIoSize) return dirty_.add_change({range, sequence});
  last_long_trim_ = sequence;
  if (!unlisted_trims_) unlisted_trims_ = {.base = Sequence(sequence - 1)};
  unlisted_trims_->first_index = std::min(unlisted_trims_->first_index, range.offset / kChunkSize);
}

bool CopySchedule::add_candidate_list(const pb::ChunkList& list) {
  if (list.end_index() <= candidate_end_index_) return false;
  if (!lister_) {
    const StoredReplica& stored = *store_.find_replica(pair_id_);
    watermarks_ = Watermarks(list.watermarks());
    Watermarks listable = watermarks_;
    listable.restrict_to(stored.oldest_listable_sequence, stored.last_sequence);
    if (listable != watermarks_) return false;
    lister_.emplace(store_, pair_id_, watermarks_, 0, dirty_);
    // Without a watermark the candidate lists all that it holds, so the rest is empty already.
    lister_->omit_trims(initial_committed_sequence_);
  }
  const std::uint64_t first_index =
      std::exchange(candidate_end_index_, std::min(list.end_index(), kMaxChunkCount));
  add_kept_blocks(first_index);
  for (int i = 0; i < list.indexes_size(); ++i) {
    const std::uint64_t index = list.indexes(i);
    const DirtyBlocks::Mask mask = ~(i < list.clean_masks_size() ? list.clean_masks(i) : 0);
    if (index >= candidate_end_index_ || mask == 0) return false;
    candidate_end_offset_ =
        std::max(candidate_end_offset_, index * kChunkSize + std::bit_width(mask) * kBlockSize);
    // Unless this replica lists the chunk too, it has not changed it since the watermark.
    dirty_.add_blocks(index, {mask, watermarks_.find_span(index).sequence});
    for (DirtyBlocks::Mask rest = mask & find_kept_mask(index); rest != 0; rest &= rest - 1)
      kept_offsets_.erase(index * kChunkSize + std::countr_zero(rest) * kBlockSize);
  }
  return true;
}

// A listing may name a whole chunk, and a mark proves that its own block is older than that.
void CopySchedule::add_kept_blocks(std::uint64_t first_index) {
  const std::uint64_t start = first_index * kChunkSize;
  const std::uint64_t end =
      std::min(candidate_end_index_ * kChunkSize, store_.find_replica(pair_id_)->size);
  if (start >= end || !is_reusing_data()) return;
  for (const BadBlock& block : store_.list_bad_blocks(pair_id_, {start, end - start},
                                                      kMaxKeptBlockCount - kept_offsets_.size())) {
    const Sequence watermark = watermarks_.find_span(block.offset / kChunkSize).sequence;
    if (watermark != 0 && block.origin.sequence <= watermark && !block.origin.has_uncommitted_write)
      kept_offsets_.insert(block.offset);
  }
}

DirtyBlocks::Mask CopySchedule::find_kept_mask(std::uint64_t index) const {
  DirtyBlocks::Mask mask = 0;
  for (auto offset = kept_offsets_.lower_bound(index * kChunkSize);
       offset != kept_offsets_.end() && *offset / kChunkSize == index; ++offset) {
    mask |= compute_block_mask(index, {*offset, kBlockSize});
  }
  return mask;
}

std::uint64_t CopySchedule::get_listed_end_index() const {
  return lister_ ? std::min(lister_->get_end_index(), candidate_end_index_) : 0;
}

bool CopySchedule::is_listed() const {
  return get_listed_end_index() == kMaxChunkCount && !unlisted_trims_;
}

bool CopySchedule::should_list_from(std::uint64_t index) const {
  return index < kMaxChunkCount &&
         (dirty_.get_chunk_count() < kMaxListedChunkCount ||
          (index == get_listed_end_index() && !dirty_.find_chunk(next_index_, index)));
}

std::optional<std::uint64_t> CopySchedule::find_needed_list() const {
  if (!lister_ || !should_list_from(candidate_end_index_)) return std::nullopt;
  return candidate_end_index_;
}

void CopySchedule::list_changes() {
  if (!lister_) return;
  if (!pass_sequence_ && unlisted_trims_ && lister_->is_finished()) begin_pass();
  if (lister_->can_list() && should_list_from(lister_->get_end_index())) {
    lister_->list_page(kPageChunkCount, [this] { on_listed_(); });
  }
}

// Every write so far is dirty or will be listed in this pass.
void CopySchedule::begin_pass() {
  pass_sequence_ = store_.find_replica(pair_id_)->committed_sequence;
  if (stream_base_) pass_sequence_ = std::min(*pass_sequence_, *stream_base_);
  if (!unlisted_trims_) return;
  if (!lister_->is_finished()) {
    // The first pass may have listed their chunks already, so it cannot vouch for them.
    pass_sequence_ = std::min(*pass_sequence_, unlisted_trims_->base);
    return;
  }
  last_omitted_trim_ = get_last_omitted_trim();
  lister_.emplace(store_, pair_id_, Watermarks({.sequence = unlisted_trims_->base}),
                  unlisted_trims_->first_index, dirty_);
  unlisted_trims_.reset();
}

std::optional<CopySchedule::Step> CopySchedule::take_step() {
  if (!lister_ || (!pass_sequence_ && is_finished())) return std::nullopt;
  if (!pass_sequence_) begin_pass();
  const std::uint64_t end_index = get_listed_end_index();
  std::optional<Step> step;
  if (const auto index = dirty_.find_chunk(next_index_, end_index)) {
    next_index_ = *index + 1;
    step = {
        *index, dirty_.take_chunk(*index), {next_index_, *pass_sequence_}, find_kept_mask(*index)};
    step->chunk.version = std::max(step->chunk.version, last_long_trim_);
    // The stream may hold a trim that has freed the chunk.
    if (stream_base_ && !is_bug_injected("pass_hides_streamed_trim"))
      step->chunk.version = store_.find_replica(pair_id_)->last_sequence;
  }
  if (end_index < kMaxChunkCount || dirty_.find_chunk(next_index_, end_index)) return step;
  if (step) step->progress.end_index = kMaxChunkCount;
  if (step && is_bug_injected("watermark_at_pass_end")) {
    step->progress.sequence = store_.find_replica(pair_id_)->committed_sequence;
  }
  pass_sequence_.reset();
  has_finished_pass_ = true;
  next_index_ = 0;
  if (!is_finished()) on_listed_();
  return step;
}

std::uint64_t CopySchedule::estimate_remaining_bytes() const {
  const double chunk_count = static_cast<double>(store_.find_replica(pair_id_)->size) / kChunkSize;
  const auto first_index = static_cast<double>(
      std::max(watermarks_.get_end_index(), lister_ ? lister_->get_end_index() : 0));
  const double fraction = std::max(0.0, 1 - first_index / chunk_count);
  return dirty_.get_byte_count() +
         static_cast<std::uint64_t>(fraction *
                                    static_cast<double>(store_.get_stored_bytes(pair_id_)));
}

}  // namespace bulkhead
