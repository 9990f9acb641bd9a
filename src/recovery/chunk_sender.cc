#include "recovery/chunk_sender.h"

#include <absl/container/btree_map.h>

#include "common/injected_bug.h"
#include "storage/engine/format.h"

namespace bulkhead {
namespace {

constexpr std::size_t kListPageSize = 4096;
constexpr std::size_t kMaxReadCount = 256;

}  // namespace

ChunkSender::ChunkSender(Store& store, PairId pair_id, Callback on_readable)
    : store_(store), pair_id_(pair_id), on_readable_(std::move(on_readable)) {}

void ChunkSender::visit_chunks(std::uint64_t first_index, std::uint64_t end_index,
                               absl::AnyInvocable<void(const ChunkVersion&)> visit) const {
  while (first_index < end_index) {
    const auto chunks = store_.list_chunks(pair_id_, first_index, kListPageSize);
    for (const ChunkVersion& chunk : chunks) {
      if (chunk.index < end_index) visit(chunk);
    }
    first_index = chunks.size() < kListPageSize ? end_index : chunks.back().index + 1;
  }
}

void ChunkSender::observe_write(ByteRange range) {
  if (is_bug_injected("copy_ignores_writes")) return;
  const std::uint64_t first_index = range.offset / kChunkSize;
  const std::uint64_t end_index = round_up(range.get_end(), kChunkSize) / kChunkSize;
  const auto add_chunk = [&](std::uint64_t index) {
    dirty_.add_blocks(index, compute_block_mask(index, range));
  };
  if (range.length <= kMaxIoSize) {
    written_bytes_ += range.length;
    for (std::uint64_t index = first_index; index < end_index; ++index) add_chunk(index);
  } else {
    // It writes zeros, which changes only the chunks that hold data.
    visit_chunks(first_index, end_index,
                 [&](const ChunkVersion& chunk) { add_chunk(chunk.index); });
  }
  on_readable_();
}

void ChunkSender::compare_chunks(std::uint64_t first_index, const pb::ChunkList& candidate) {
  absl::btree_map<std::uint64_t, Sequence> versions;
  for (int i = 0; i < std::min(candidate.indexes_size(), candidate.versions_size()); ++i) {
    versions[candidate.indexes(i)] = Sequence(candidate.versions(i));
  }
  const StoredReplica& stored = *store_.find_replica(pair_id_);
  visit_chunks(first_index, candidate.end_index(), [&](const ChunkVersion& chunk) {
    const auto other = versions.find(chunk.index);
    // Only a committed sequence number names the same content on every node.
    if (other == versions.end() || other->second != chunk.version ||
        chunk.version > stored.committed_sequence) {
      dirty_.add_blocks(chunk.index, DirtyBlocks::kWholeChunk);
    }
    if (other != versions.end()) versions.erase(other);
  });
  for (const auto& [index, version] : versions) {
    if (index < round_up(stored.size, kChunkSize) / kChunkSize) {
      dirty_.add_blocks(index, DirtyBlocks::kWholeChunk);
    }
  }
}

void ChunkSender::read_ahead(std::uint64_t byte_limit, DiskQueue& queue) {
  while (!dirty_.is_empty() && read_ahead_bytes_ < byte_limit && reads_.size() < kMaxReadCount) {
    const auto [index, dirty_mask] = dirty_.take_next_chunk();
    const auto read = reads_.emplace_back(std::make_shared<ChunkRead>());
    read->index = index;
    read->version = store_.get_chunk_version(pair_id_, index);
    read->clears_chunk = dirty_mask == DirtyBlocks::kWholeChunk || read->version == 0;
    read->mask = read->clears_chunk ? store_.get_written_blocks(pair_id_, index) : dirty_mask;
    if (read->mask == 0) {
      read->content.emplace();
      continue;
    }
    const std::uint64_t first_block = std::countr_zero(read->mask);
    read->range = {index * kChunkSize + first_block * kBlockSize,
                   (std::bit_width(read->mask) - first_block) * kBlockSize};
    read_ahead_bytes_ += read->range.length;
    // `reads_` is the only owner, so the pointer expires with this object.
    queue.submit_operation(read->range.length, [this, weak_read = std::weak_ptr(read), &queue] {
      return !weak_read.expired() && start_read(weak_read.lock(), queue);
    });
  }
}

bool ChunkSender::start_read(const std::shared_ptr<ChunkRead>& read, DiskQueue& queue) {
  // The replica may have been deleted while the read was queued, which is about to end the copy.
  const StoredReplica* stored = store_.find_replica(pair_id_);
  if (stored == nullptr || stored->size < read->range.get_end()) return false;
  store_.read(pair_id_, read->range,
              [this, weak_read = std::weak_ptr(read), size = read->range.length,
               &queue](ReadResult content) {
                queue.finish_operation(size);
                const auto completed = weak_read.lock();
                if (!completed) return;
                completed->content = std::move(content);
                if (completed->clears_chunk) skip_zero_blocks(*completed);
                on_readable_();
              });
  return true;
}

void ChunkSender::skip_zero_blocks(ChunkRead& read) {
  const ReadResult& content = *read.content;
  for (std::uint64_t start = 0; start < read.range.length; start += kBlockSize) {
    const std::uint64_t offset = read.range.offset + start;
    if (storage::is_all_zeros(content.data.as_string_view().substr(start, kBlockSize)) &&
        !std::binary_search(content.bad_blocks.begin(), content.bad_blocks.end(), offset)) {
      read.mask &= ~compute_block_mask(read.index, {offset, kBlockSize});
    }
  }
}

std::optional<ChunkSender::Piece> ChunkSender::take_piece(std::uint64_t size_limit) {
  if (reads_.empty() || !reads_.front()->content) return std::nullopt;
  ChunkRead& read = *reads_.front();
  Piece piece;
  piece.header.set_offset(read.index * kChunkSize);
  piece.header.set_clears_chunk(std::exchange(read.clears_chunk, false));
  if (piece.header.clears_chunk()) {
    bad_blocks_.erase(bad_blocks_.lower_bound(read.index * kChunkSize),
                      bad_blocks_.lower_bound((read.index + 1) * kChunkSize));
  }
  if (read.mask != 0) {
    const int first_block = std::countr_zero(read.mask);
    const std::uint64_t run_size = std::countr_one(read.mask >> first_block) * kBlockSize;
    const ByteRange range{read.index * kChunkSize + first_block * kBlockSize,
                          std::min(run_size, size_limit)};
    read.mask &= ~compute_block_mask(read.index, range);
    piece.header.set_offset(range.offset);
    bad_blocks_.erase(bad_blocks_.lower_bound(range.offset),
                      bad_blocks_.lower_bound(range.get_end()));
    piece.payload = read.content->data.slice(range.offset - read.range.offset, range.length);
    for (const std::uint64_t offset : read.content->bad_blocks) {
      if (!range.overlaps({offset, kBlockSize})) continue;
      piece.header.add_bad_blocks(offset);
      bad_blocks_.insert(offset);
    }
  }
  if (read.mask == 0) {
    if (is_version_reliable(read)) piece.header.set_version(read.version);
    read_ahead_bytes_ -= read.range.length;
    reads_.pop_front();
  }
  return piece;
}

// An unknown version does not become known by waiting.
bool ChunkSender::is_next_piece_uncommitted() const {
  return !reads_.empty() && reads_.front()->version != kUnknownVersion &&
         reads_.front()->version > store_.find_replica(pair_id_)->committed_sequence;
}

// A chunk with error markers gets no version, so that a resumed copy finds the markers again.
bool ChunkSender::is_version_reliable(const ChunkRead& read) const {
  const auto bad_block = bad_blocks_.lower_bound(read.index * kChunkSize);
  return (bad_block == bad_blocks_.end() || *bad_block / kChunkSize != read.index) &&
         read.version == store_.get_chunk_version(pair_id_, read.index) &&
         read.version <= store_.find_replica(pair_id_)->committed_sequence;
}

}  // namespace bulkhead
