#include "recovery/chunk_sender.h"

#include "common/check.h"
#include "common/injected_bug.h"
#include "storage/engine/format.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxReadCount = 256;
constexpr std::uint64_t kEmptyChunkCost = 2 * kKiB;

}  // namespace

std::uint64_t get_streamed_cost(const pb::StreamedWrite& write) {
  return write.is_trim() ? kBlockSize + write.length() / kChunkSize * kEmptyChunkCost
                         : write.length();
}

std::uint64_t ChunkSender::Piece::get_cost() const {
  std::uint64_t streamed_cost = 0;
  for (const pb::StreamedWrite& write : header.stream_batch().writes())
    streamed_cost += get_streamed_cost(write);
  return std::max({get_size(), header.uncompressed_size(), streamed_cost,
                   kBlockSize + header.following_empty_count() * kEmptyChunkCost});
}

ChunkSender::ChunkSender(Runtime& runtime, Store& store, PairId pair_id, Callback on_readable)
    : runtime_(runtime),
      store_(store),
      pair_id_(pair_id),
      on_readable_(std::move(on_readable)),
      schedule_(store, pair_id, [this] { on_readable_(); }) {}

void ChunkSender::observe_write(ByteRange range) {
  if (is_bug_injected("copy_ignores_writes")) return;
  if (range.length <= kMaxIoSize) written_bytes_ += range.length;
  schedule_.add_write(range, store_.find_replica(pair_id_)->last_sequence + 1);
  outdate_reads(range);
  on_readable_();
}

void ChunkSender::outdate_reads(ByteRange range) {
  for (const std::shared_ptr<ChunkRead>& read : reads_) {
    if (read->range.overlaps(range))
      read->outdated_mask |= compute_block_mask(read->step.index, range);
  }
}

void ChunkSender::read_ahead(std::uint64_t byte_limit, std::uint64_t volume_size,
                             CopyQueue& queue) {
  const std::uint64_t size = store_.find_replica(pair_id_)->size;
  while (read_ahead_bytes_ < byte_limit && reads_.size() < kMaxReadCount) {
    const std::optional<CopySchedule::Step> step = schedule_.take_step();
    if (!step) return;
    const std::uint64_t index = step->index;
    const auto read = reads_.emplace_back(std::make_shared<ChunkRead>());
    read->step = *step;
    read->version = store_.get_chunk_version(pair_id_, index);
    // Either replica may be larger than the volume. The source's blocks beyond its end hold no
    // data, and a smaller candidate would refuse them.
    const DirtyBlocks::Mask candidate_mask = compute_prefix_mask(
        index, std::max(std::min(size, volume_size), schedule_.get_candidate_end_offset()));
    DirtyBlocks::Mask& dirty_mask = read->step.chunk.mask;
    dirty_mask = (dirty_mask & candidate_mask) != 0 ? dirty_mask & candidate_mask : candidate_mask;
    read->common_mask = candidate_mask & compute_prefix_mask(index, size);
    read->clears_chunk = read->version == 0 || dirty_mask >= read->common_mask;
    // The last chunk may have stored zeros beyond the end, also from a clone's origin.
    read->mask = read->clears_chunk ? store_.get_written_blocks(pair_id_, index) & read->common_mask
                                    : dirty_mask;
    // A step must send something.
    if (const DirtyBlocks::Mask mask = dirty_mask & ~step->kept_mask;
        step->kept_mask != 0 && read->version != 0 && mask != 0) {
      read->clears_chunk = false;
      read->mask = mask;
    }
    const DirtyBlocks::Mask stored_mask = read->mask & read->common_mask;
    if (stored_mask == 0) {
      read->content.emplace();
      pad_content(*read);
      continue;
    }
    const std::uint64_t first_block = std::countr_zero(stored_mask);
    read->range = {index * kChunkSize + first_block * kBlockSize,
                   (std::bit_width(stored_mask) - first_block) * kBlockSize};
    read_ahead_bytes_ += read->range.length;
    // `reads_` is the only owner, so the pointer expires with this object.
    queue.submit_operation(read->range.length, runtime_.get_time(),
                           [this, weak_read = std::weak_ptr(read)](IoTicket ticket) {
                             if (!weak_read.expired())
                               start_read(weak_read.lock(), std::move(ticket));
                           });
  }
}

void ChunkSender::start_read(const std::shared_ptr<ChunkRead>& read, IoTicket ticket) {
  // The replica may have been deleted while the read was queued, which is about to end the copy.
  const StoredReplica* stored = store_.find_replica(pair_id_);
  if (stored == nullptr || stored->size < read->range.get_end()) return;
  store_.read(pair_id_, read->range,
              [this, weak_read = std::weak_ptr(read),
               ticket = std::move(ticket)](ReadResult content) mutable {
                const auto completed = weak_read.lock();
                if (!completed) return;
                ticket.finish(runtime_.get_time());
                completed->content = std::move(content);
                if (completed->clears_chunk) skip_zero_blocks(*completed);
                list_lost_blocks(*completed);
                if (completed->mask > completed->common_mask) pad_content(*completed);
                on_readable_();
              });
}

void ChunkSender::list_lost_blocks(ChunkRead& read) {
  const ReadResult& content = *read.content;
  for (std::size_t i = 0; i < content.bad_blocks.size(); ++i) {
    if (content.lost_checksums[i] == 0) continue;
    read.lost_mask |=
        read.mask & compute_block_mask(read.step.index, {content.bad_blocks[i], kBlockSize});
  }
}

std::optional<std::uint64_t> ChunkSender::find_lost_block() const {
  if (reads_.empty() || reads_.front()->lost_mask == 0) return std::nullopt;
  const ChunkRead& read = *reads_.front();
  return read.step.index * kChunkSize + std::countr_zero(read.lost_mask) * kBlockSize;
}

void ChunkSender::resolve_lost_block(const Buffer& data) {
  const std::optional<std::uint64_t> offset = find_lost_block();
  BULKHEAD_CHECK(offset.has_value(), "pair {:016x}", pair_id_);
  ChunkRead& read = *reads_.front();
  read.lost_mask &= read.lost_mask - 1;
  if (data.empty()) return;
  std::ranges::copy(data.as_span(), read.content->data.data() + (*offset - read.range.offset));
  std::erase(read.content->bad_blocks, *offset);
}

std::vector<std::uint64_t> ChunkSender::list_next_bad_blocks() const {
  if (reads_.empty() || !reads_.front()->content) return {};
  const ChunkRead& read = *reads_.front();
  std::vector<std::uint64_t> offsets = read.content->bad_blocks;
  std::erase_if(offsets, [&](std::uint64_t offset) {
    return (read.mask & compute_block_mask(read.step.index, {offset, kBlockSize})) == 0;
  });
  return offsets;
}

void ChunkSender::skip_zero_blocks(ChunkRead& read) {
  const ReadResult& content = *read.content;
  for (std::uint64_t start = 0; start < read.range.length; start += kBlockSize) {
    const std::uint64_t offset = read.range.offset + start;
    if (storage::is_all_zeros(content.data.as_string_view().substr(start, kBlockSize)) &&
        !std::binary_search(content.bad_blocks.begin(), content.bad_blocks.end(), offset)) {
      read.mask &= ~compute_block_mask(read.step.index, {offset, kBlockSize});
    }
  }
}

// The candidate may have the only intact copy of a bad block, so zeros replace the chunk's
// clearing.
void ChunkSender::fill_chunk(ChunkRead& read) {
  read.mask = read.common_mask | read.step.chunk.mask;
  read.clears_chunk = false;
  pad_content(read);
}

// Adds zeros up to the last block of `read.mask`, which a larger candidate may have listed beyond
// the source's end.
void ChunkSender::pad_content(ChunkRead& read) {
  if (read.mask == 0) return;
  const ByteRange range{read.step.index * kChunkSize, std::bit_width(read.mask) * kBlockSize};
  Buffer data = Buffer::allocate_zeroed(range.length);
  if (read.range.length != 0)
    std::ranges::copy(read.content->data.as_span(),
                      data.data() + (read.range.offset - range.offset));
  read.content->data = std::move(data);
  read_ahead_bytes_ += range.length - read.range.length;
  read.range = range;
}

std::optional<ChunkSender::Piece> ChunkSender::take_piece(std::uint64_t size_limit) {
  if (reads_.empty() || !reads_.front()->content) return std::nullopt;
  ChunkRead& read = *reads_.front();
  if (read.clears_chunk && !read.content->bad_blocks.empty()) fill_chunk(read);
  const std::uint64_t start = read.step.index * kChunkSize;
  Piece piece;
  piece.header.set_offset(start);
  piece.header.set_max_sequence(find_max_sequence(read));
  piece.header.set_clears_chunk(std::exchange(read.clears_chunk, false));
  if (piece.header.clears_chunk()) forget_bad_blocks({start, kChunkSize});
  if (read.mask != 0) add_payload(read, size_limit, piece);
  piece.header.set_is_chunk_continued(read.mask != 0);
  if (read.mask != 0) return piece;
  const bool is_empty = read.range.length == 0;
  finish_read(piece);
  if (is_empty) extend_empty_run(piece);
  return piece;
}

void ChunkSender::finish_read(Piece& piece) {
  const ChunkRead& read = *reads_.front();
  set_progress(read.step.progress, piece);
  cleaned_bytes_ += read.step.chunk.get_cost();
  read_ahead_bytes_ -= read.range.length;
  reads_.pop_front();
}

// A run stays within one pass, whose last step has the only progress that reaches the end.
void ChunkSender::extend_empty_run(Piece& piece) {
  pb::CopyData& header = piece.header;
  while (!reads_.empty() && header.following_empty_count() + 1 < kMaxEmptyRunLength) {
    const ChunkRead& read = *reads_.front();
    const std::uint64_t index = header.offset() / kChunkSize + header.following_empty_count() + 1;
    if (read.range.length != 0 || read.step.index != index ||
        index != header.progress().end_index() ||
        read.step.progress.sequence != header.progress().sequence() ||
        find_max_sequence(read) != header.max_sequence()) {
      return;
    }
    forget_bad_blocks({read.step.index * kChunkSize, kChunkSize});
    header.set_following_empty_count(header.following_empty_count() + 1);
    finish_read(piece);
  }
}

void ChunkSender::forget_bad_blocks(ByteRange range) {
  bad_blocks_.erase(bad_blocks_.lower_bound(range.offset),
                    bad_blocks_.lower_bound(range.get_end()));
}

void ChunkSender::add_payload(ChunkRead& read, std::uint64_t size_limit, Piece& piece) {
  const int first_block = std::countr_zero(read.mask);
  const std::uint64_t run_size = std::countr_one(read.mask >> first_block) * kBlockSize;
  const ByteRange range{read.step.index * kChunkSize + first_block * kBlockSize,
                        std::min(run_size, size_limit)};
  read.mask &= ~compute_block_mask(read.step.index, range);
  piece.header.set_offset(range.offset);
  forget_bad_blocks(range);
  piece.outdated_mask = read.outdated_mask;
  piece.payload = read.content->data.slice(range.offset - read.range.offset, range.length);
  for (const std::uint64_t offset : read.content->bad_blocks) {
    if (!range.overlaps({offset, kBlockSize})) continue;
    piece.header.add_bad_blocks(offset);
    bad_blocks_.insert(offset);
  }
}

std::optional<ChunkSender::Piece> ChunkSender::take_progress() {
  const Sequence committed_sequence = store_.find_replica(pair_id_)->committed_sequence;
  if (!is_finished() || sent_watermark_ >= committed_sequence) return std::nullopt;
  Piece piece;
  set_progress({.sequence = committed_sequence}, piece);
  return piece;
}

void ChunkSender::set_progress(Watermarks::Span progress, Piece& piece) {
  piece.header.mutable_progress()->set_end_index(progress.end_index);
  piece.header.mutable_progress()->set_sequence(progress.sequence);
  if (!is_bug_injected("copy_hides_omitted_trims"))
    piece.header.set_last_omitted_trim(schedule_.get_last_omitted_trim());
  if (progress.end_index == kMaxChunkCount) sent_watermark_ = progress.sequence;
}

// The content may be of any moment since the read began. A chunk without data has no version.
Sequence ChunkSender::find_max_sequence(const ChunkRead& read) const {
  const Sequence version = store_.get_chunk_version(pair_id_, read.step.index);
  if (version != 0) return version;
  if (is_bug_injected("copy_omits_trim_versions")) return {};
  return read.version == 0 ? read.step.chunk.version : store_.find_replica(pair_id_)->last_sequence;
}

}  // namespace bulkhead
