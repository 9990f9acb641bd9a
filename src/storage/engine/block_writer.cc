#include "storage/engine/block_writer.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/injected_bug.h"
#include "storage/engine/error_marker.h"

namespace bulkhead::storage {
namespace {

// A whole chunk with fewer nonzero blocks goes through the log, which keeps it sparse.
constexpr std::int64_t kMinDirectBlockCount = kBlocksPerChunk / 2;

Buffer align_buffer(const Buffer& buffer) {
  const bool is_aligned = reinterpret_cast<std::uintptr_t>(buffer.data()) % kBlockSize == 0;
  return is_aligned ? buffer : Buffer::copy_from(buffer.as_span());
}

template <typename Checksums>
Checksums compute_block_checksums(const Buffer& data) {
  Checksums checksums;
  for (std::size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    const std::string_view block = data.as_string_view().substr(offset, kBlockSize);
    checksums.push_back(is_all_zeros(block) ? kZeroBlock : compute_block_checksum(block));
  }
  return checksums;
}

bool is_dense_chunk(std::span<const Checksum> checksums) {
  return checksums.size() == kBlocksPerChunk &&
         std::ranges::count_if(checksums, has_data) >= kMinDirectBlockCount;
}

}  // namespace

void BlockWriter::write_blocks(Record record, const Buffer& data,
                               std::span<const std::uint64_t> bad_blocks,
                               absl::FunctionRef<std::uint64_t(Record)> append_record) {
  record.checksums = compute_block_checksums<decltype(record.checksums)>(data);
  for (const std::uint64_t offset : bad_blocks) {
    const std::uint64_t position = offset - record.range.offset;
    record.checksums.at(position / kBlockSize) =
        is_bug_injected("marker_without_checksum")
            ? kErrorMarker
            : decode_placeholder(data.as_string_view().substr(position, kBlockSize));
  }

  // This comes first because an extent belongs to the generation that allocates it.
  generations_.make_room_for_blocks(record.checksums.size());
  std::vector<DirectChunk> direct_chunks;
  for (const ChunkSpan& span : split_into_chunks(record.range)) {
    const auto checksums = std::span(record.checksums).subspan(span.range_block, span.block_count);
    const ExtentIndex extent = record.may_write_directly() && is_dense_chunk(checksums)
                                   ? state_.table.allocate_direct_extent()
                                   : kNoExtent;
    record.extents.push_back(extent);
    if (extent != kNoExtent) {
      direct_chunks.push_back(
          {extent, align_buffer(data.slice(span.range_block * kBlockSize, kChunkSize))});
      continue;
    }
    for (std::size_t i = 0; i < checksums.size(); ++i) {
      if (!has_data(checksums[i])) continue;
      // A slice would keep all of the caller's allocation in memory until the checkpoint.
      record.logged_blocks.push_back(state_.table.get_open_generation().arena.copy_block(
          data.as_span().subspan((span.range_block + i) * kBlockSize, kBlockSize)));
    }
  }
  const std::uint64_t batch_number = append_record(std::move(record));
  if (direct_chunks.empty()) return;
  write_directly(batch_number, direct_chunks);
  generations_.reclaim_spare_extents();
}

bool BlockWriter::stage_chunk(const Buffer& data,
                              absl::AnyInvocable<void(StagedChunk)> completion) {
  BULKHEAD_CHECK(data.size() == kChunkSize, "size={}", data.size());
  auto checksums = compute_block_checksums<std::vector<Checksum>>(data);
  const ExtentIndex extent = is_dense_chunk(checksums) ? state_.table.reserve_extent() : kNoExtent;
  if (extent == kNoExtent) return false;
  disk_.write(state_.get_geometry().get_extent_offset(extent), {align_buffer(data)},
              Disk::Durability::kDurable,
              [chunk = StagedChunk{extent, std::move(checksums)},
               completion = std::move(completion)]() mutable { completion(std::move(chunk)); });
  return true;
}

void BlockWriter::write_directly(std::uint64_t batch_number, std::span<const DirectChunk> chunks) {
  while (!chunks.empty()) {
    const ExtentIndex first = chunks.front().extent;
    ExtentIndex end = first;
    std::vector<Buffer> buffers;
    for (; !chunks.empty() && chunks.front().extent == end; chunks = chunks.subspan(1)) {
      direct_writes_[end++] = chunks.front().data;
      buffers.push_back(chunks.front().data);
    }
    log_.begin_direct_write(batch_number, buffers.size() * kChunkSize);
    disk_.write(state_.get_geometry().get_extent_offset(first), std::move(buffers),
                Disk::Durability::kDurable, [this, batch_number, first, end] {
                  for (ExtentIndex extent = first; extent < end; ++extent) {
                    direct_writes_.erase(extent);
                  }
                  log_.end_direct_write(batch_number);
                });
  }
}

}  // namespace bulkhead::storage
