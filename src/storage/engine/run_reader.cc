#include "storage/engine/run_reader.h"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "common/injected_bug.h"

namespace bulkhead::storage {
namespace {

// Copies and scrubs read single chunks, and must not start bursts of requests.
constexpr std::uint64_t kMinStreamReadSize = 2 * kChunkSize;
constexpr std::uint64_t kMaxWindowSize = 16 * kMiB;
constexpr std::size_t kMaxStreamCount = 4;
constexpr Duration kStreamTimeout = std::chrono::milliseconds(500);
// A read includes up to this many unneeded blocks to save a request.
constexpr std::uint64_t kMaxRunGap = 2;

}  // namespace

RunReads RunReader::read_blocks(std::vector<std::uint64_t> disk_offsets) {
  std::ranges::sort(disk_offsets);
  RunReads reads;
  reads.reserve(disk_offsets.size());
  for (std::span<const std::uint64_t> rest = disk_offsets; !rest.empty();) {
    const std::size_t count = count_neighbors(rest, kMaxRunGap);
    const auto read = std::make_shared<RunRead>(RunRead{
        .offset = rest[0], .data = Buffer::allocate(rest[count - 1] + kBlockSize - rest[0])});
    for (const std::uint64_t offset : rest.first(count)) reads[offset] = read;
    rest = rest.subspan(count);
    disk_.read(read->offset, read->data,
               [read, lifetime = disk_.get_lifetime()](const Status& status) {
                 read->is_pending = false;
                 read->has_failed = !status.ok();
                 for (Callback& completion : std::exchange(read->completions, {})) {
                   if (!lifetime.expired()) completion();
                 }
               });
  }
  return reads;
}

const RunReads* RunReader::read_ahead(ImageView image, ByteRange range,
                                      std::uint64_t pending_bytes) {
  if (range.length < kMinStreamReadSize || state_.overlay.get_pages().empty()) return nullptr;
  expiry_timer_.start(kStreamTimeout, [this] { streams_.clear(); });
  const auto found = std::ranges::find_if(streams_, [&](const Stream& stream) {
    return stream.lineage == image.lineage && stream.next_offset == range.offset;
  });
  if (found == streams_.end()) {
    if (streams_.size() == kMaxStreamCount) streams_.pop_front();
    streams_.push_back({.lineage = image.lineage, .next_offset = range.get_end()});
    return nullptr;
  }
  std::rotate(found, std::next(found), streams_.end());
  Stream& stream = streams_.back();
  stream.next_offset = range.get_end();
  const bool is_outdated = stream.checkpoint != state_.overlay.get_checkpoint_count() &&
                           !is_bug_injected("keep_outdated_read_ahead");
  if (is_outdated || range.get_end() > stream.window_end) {
    const std::uint64_t size = std::min(
        {2 * (pending_bytes + range.length), kMaxWindowSize, kMaxVolumeSize - range.offset});
    stream.window_end = range.offset + size;
    stream.checkpoint = state_.overlay.get_checkpoint_count();
    stream.reads = read_blocks(list_run_blocks(image, {range.offset, size}));
  }
  return &stream.reads;
}

std::vector<std::uint64_t> RunReader::list_run_blocks(ImageView image, ByteRange range) const {
  std::vector<std::uint64_t> disk_offsets;
  for (const ChunkSpan& span : split_into_chunks(range)) {
    image.lineage->visit_blocks(
        image.slot, span.chunk_index, range, [&](RowIndex row, std::uint64_t mask) {
          const RowEntries* entries = state_.overlay.find_row(row);
          if (entries == nullptr) return;
          for (mask &= entries->mask; mask != 0; mask &= mask - 1) {
            const std::uint32_t block = std::countr_zero(mask);
            const OverlayEntry& entry = *entries->find_entry(block);
            // The running checkpoint may not have written the entry of a dirty block yet.
            if (entry.location != OverlayEntry::kInPlace &&
                state_.table.locate_block(row, block).dirty_block == nullptr) {
              disk_offsets.push_back(state_.overlay.get_disk_offset(entry));
            }
          }
        });
  }
  return disk_offsets;
}

}  // namespace bulkhead::storage
