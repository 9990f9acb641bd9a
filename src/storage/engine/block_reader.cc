#include "storage/engine/block_reader.h"

#include <cstring>
#include <utility>

#include "common/injected_bug.h"
#include "storage/engine/error_marker.h"

namespace bulkhead::storage {
namespace {

// One event completes ready operations until it has reached this many blocks.
constexpr std::size_t kReadyBatchBlockCount = 2 * kMiB / kBlockSize;
// A smaller read takes a request for each contiguous part, and copies nothing.
constexpr std::size_t kMinGatheredBlockCount = 8;
// A read of an extent includes up to this many unneeded blocks to save a request.
constexpr std::size_t kMaxExtentGap = 8;

}  // namespace

BlockReader::BlockReader(Runtime& runtime, FailStopDisk& disk, StoreState& state,
                         ChecksumCache& checksums, const DirectWrites& direct_writes,
                         Callback on_drained)
    : disk_(disk),
      state_(state),
      checksums_(checksums),
      direct_writes_(direct_writes),
      on_drained_(std::move(on_drained)),
      run_reader_(runtime, disk, state),
      ready_timer_(runtime) {}

void BlockReader::read(ImageView image, ByteRange range, Completion completion) {
  const RunReads* earlier_reads = run_reader_.read_ahead(image, range, pending_bytes_);
  OperationPointer operation = create_operation(range, std::move(completion));
  resolve_image(operation, image, range);
  start_operation(std::move(operation), earlier_reads);
}

void BlockReader::read_checksums(ImageView image, ByteRange range, ChecksumCompletion completion) {
  OperationPointer operation = create_operation(range, nullptr);
  operation->on_checksums = std::move(completion);
  resolve_image(operation, image, range);
  if (operation->pending_count == 0) add_ready_operation(std::move(operation));
}

void BlockReader::resolve_image(const OperationPointer& operation, ImageView image,
                                ByteRange range) {
  for (const ChunkSpan& span : split_into_chunks(range)) {
    image.lineage->visit_blocks(
        image.slot, span.chunk_index, range,
        [&](RowIndex row, std::uint64_t mask) { resolve_span(operation, row, span, mask); });
  }
}

void BlockReader::read_row(RowIndex row, std::uint64_t mask, ByteRange range,
                           Completion completion) {
  OperationPointer operation = create_operation(range, std::move(completion));
  resolve_span(operation, row, split_into_chunks(range).front(), mask);
  start_operation(std::move(operation));
}

BlockReader::OperationPointer BlockReader::create_operation(ByteRange range,
                                                            Completion completion) {
  auto operation = std::make_shared<Operation>();
  operation->offset = range.offset;
  if (completion) operation->data = Buffer::allocate(range.length);
  pending_bytes_ += operation->data.size();
  operation->blocks.resize(range.length / kBlockSize);
  operation->completion = std::move(completion);
  operation->generation = &state_.table.get_open_generation();
  ++operation->generation->active_read_count;
  operation->overlay_epoch = state_.overlay.begin_read();
  return operation;
}

void BlockReader::start_operation(OperationPointer operation, const RunReads* earlier_reads) {
  const auto& blocks = operation->blocks;
  if (blocks.size() >= kMinGatheredBlockCount) gather_run_blocks(operation, earlier_reads);
  // The blocks in a gap get their content only once all reads have finished.
  for (std::size_t first = 0, end = 0; first < blocks.size(); first = end) {
    end = first + 1;
    if (!blocks[first].is_read_in_place()) continue;
    for (std::size_t next = end; next < blocks.size() && next <= end + kMaxExtentGap; ++next) {
      if (!blocks[next].is_read_in_place()) continue;
      if (blocks[next].disk_offset != blocks[first].disk_offset + (next - first) * kBlockSize)
        break;
      end = next + 1;
    }
    read_span(operation, first, end - first);
  }
  if (operation->pending_count == 0) add_ready_operation(std::move(operation));
}

void BlockReader::gather_run_blocks(const OperationPointer& operation,
                                    const RunReads* earlier_reads) {
  std::vector<std::uint64_t> disk_offsets;
  for (Block& block : operation->blocks) {
    if (!block.is_in_run) continue;
    if (earlier_reads != nullptr && earlier_reads->contains(block.disk_offset)) {
      use_run_read(operation, block, *earlier_reads->at(block.disk_offset));
    } else {
      disk_offsets.push_back(block.disk_offset);
    }
  }
  if (disk_offsets.empty()) return;
  const RunReads reads = run_reader_.read_blocks(std::move(disk_offsets));
  for (Block& block : operation->blocks) {
    if (block.is_in_run && block.content.empty())
      use_run_read(operation, block, *reads.at(block.disk_offset));
  }
}

void BlockReader::use_run_read(const OperationPointer& operation, Block& block, RunRead& read) {
  block.content = read.data.slice(block.disk_offset - read.offset, kBlockSize);
  if (read.has_failed) return read_again(operation, block);
  if (!read.is_pending) return;
  ++operation->pending_count;
  read.completions.emplace_back([this, operation, &block, &read] {
    if (read.has_failed) read_again(operation, block);
    finish_step(*operation);
  });
}

// The failure may have been that of a neighbor.
void BlockReader::read_again(const OperationPointer& operation, Block& block) {
  ++operation->pending_count;
  block.content = Buffer::allocate(kBlockSize);
  disk_.read(block.disk_offset, block.content, [this, operation, &block](const Status& status) {
    block.is_unreadable = !status.ok();
    finish_step(*operation);
  });
}

void BlockReader::add_ready_operation(OperationPointer operation) {
  ready_operations_.push_back(std::move(operation));
  schedule_ready_operations();
}

void BlockReader::schedule_ready_operations() {
  if (ready_operations_.empty() || ready_timer_.is_pending()) return;
  ready_timer_.start(Duration::zero(), [this] { complete_ready_operations(); });
}

void BlockReader::resolve_span(const OperationPointer& operation, RowIndex row,
                               const ChunkSpan& span, std::uint64_t mask) {
  const RowEntries* entries = state_.overlay.find_row(row);
  std::uint64_t checkpointed_mask = 0;
  for (std::uint32_t i = 0; i < span.block_count; ++i) {
    const std::uint32_t index = span.first_block + i;
    if ((mask >> index & 1U) == 0) continue;
    Block& block = operation->blocks[span.range_block + i];
    const auto [dirty_block, extent] = state_.table.locate_block(row, index);
    if (dirty_block == nullptr) {
      const OverlayEntry* entry = entries == nullptr ? nullptr : entries->find_entry(index);
      if (entry == nullptr) {
        checkpointed_mask |= 1ULL << i;
      } else {
        block.checksum = entry->checksum;
        if (entry->location != OverlayEntry::kInPlace) {
          block.disk_offset = state_.overlay.get_disk_offset(*entry);
          block.is_in_run = true;
          continue;
        }
      }
    } else {
      block.checksum = dirty_block->checksum;
      if (!has_data(block.checksum)) continue;
      if (!dirty_block->data.empty()) {
        block.content = dirty_block->data;
      } else if (const auto write = direct_writes_.find(extent); write != direct_writes_.end()) {
        block.content = write->second.slice(index * kBlockSize, kBlockSize);
      }
    }
    if (block.content.empty()) {
      block.disk_offset = state_.get_geometry().get_extent_offset(extent) + index * kBlockSize;
    }
  }
  if (checkpointed_mask == 0) return;

  const auto copy_checksums = [row, span, checkpointed_mask](Operation& target,
                                                             const ChecksumPage& page) {
    for (std::uint32_t i = 0; i < span.block_count; ++i) {
      if ((checkpointed_mask >> i & 1U) == 0) continue;
      target.blocks[span.range_block + i].checksum =
          page[row % kRowsPerChecksumPage][span.first_block + i];
    }
  };
  const std::uint32_t page = row / kRowsPerChecksumPage;
  if (const ChecksumPage* content = checksums_.find_page(page)) {
    return copy_checksums(*operation, *content);
  }
  ++operation->pending_count;
  checksums_.load_page(page, [this, operation, copy_checksums](const ChecksumPage& content) {
    copy_checksums(*operation, content);
    // Any number of reads may wait for one page, so its event does not verify them.
    if (--operation->pending_count == 0) add_ready_operation(operation);
  });
}

void BlockReader::read_span(const OperationPointer& operation, std::size_t first,
                            std::size_t count) {
  ++operation->pending_count;
  disk_.read(operation->blocks[first].disk_offset,
             operation->data.slice(first * kBlockSize, count * kBlockSize),
             [this, operation, first, count](const Status& status) {
               if (!status.ok() && count == 1) {
                 operation->blocks[first].is_unreadable = true;
               } else if (!status.ok()) {
                 // One bad sector fails the whole span, so find out which blocks are readable.
                 for (std::size_t i = first; i < first + count; ++i) {
                   if (operation->blocks[i].is_read_in_place()) read_span(operation, i, 1);
                 }
               }
               finish_step(*operation);
             });
}

void BlockReader::finish_step(Operation& operation) {
  if (--operation.pending_count == 0) complete_operation(operation);
}

void BlockReader::verify_content(const Block& block, std::uint64_t offset, std::uint8_t* data,
                                 ReadResult& result) {
  if (has_data(block.checksum) && !block.is_unreadable) {
    const std::string_view content(reinterpret_cast<const char*>(data), kBlockSize);
    if (decode_placeholder(content) == block.checksum) {
      ++result.placeholder_count;
    } else if (block.disk_offset == 0 || compute_block_checksum(content) == block.checksum ||
               is_bug_injected("ignore_checksum")) {
      return;
    } else if (compute_checksum(content) == block.checksum) {
      return result.legacy_blocks.push_back(offset);
    }
  }
  fill_placeholder(data, block.checksum);
  if (block.checksum == kZeroBlock) return;
  result.bad_blocks.push_back(offset);
  result.lost_checksums.push_back(block.checksum);
}

void BlockReader::complete_operation(Operation& operation) {
  ReadResult result{.data = std::move(operation.data)};
  std::vector<Checksum> checksums;
  for (std::size_t i = 0; i < operation.blocks.size(); ++i) {
    const Block& block = operation.blocks[i];
    if (operation.on_checksums) {
      checksums.push_back(block.checksum);
      continue;
    }
    std::uint8_t* data = result.data.data() + i * kBlockSize;
    if (!block.content.empty()) std::memcpy(data, block.content.data(), kBlockSize);
    verify_content(block, operation.offset + i * kBlockSize, data, result);
  }
  pending_bytes_ -= result.data.size();
  const bool is_generation_drained = --operation.generation->active_read_count == 0 &&
                                     operation.generation != &state_.table.get_open_generation();
  if (state_.overlay.end_read(operation.overlay_epoch) || is_generation_drained) on_drained_();
  if (operation.on_checksums) return operation.on_checksums(std::move(checksums));
  operation.completion(std::move(result));
}

void BlockReader::complete_ready_operations() {
  std::vector<OperationPointer> batch;
  for (std::size_t block_count = 0;
       block_count < kReadyBatchBlockCount && !ready_operations_.empty();
       ready_operations_.pop_front()) {
    block_count += batch.emplace_back(std::move(ready_operations_.front()))->blocks.size();
  }
  schedule_ready_operations();
  const auto lifetime = disk_.get_lifetime();
  for (const OperationPointer& operation : batch) {
    if (!lifetime.expired()) complete_operation(*operation);
  }
}

}  // namespace bulkhead::storage
