#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "io/runtime.h"
#include "storage/engine/block_writer.h"
#include "storage/engine/checksum_cache.h"
#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/run_reader.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Assembles reads from memory and the disk, and verifies every block that comes from the disk.
// A read resolves its blocks when it starts, and its generation's checkpoint waits for it.
class BlockReader {
 public:
  using Completion = absl::AnyInvocable<void(ReadResult)>;
  using ChecksumCompletion = absl::AnyInvocable<void(std::vector<Checksum>)>;

  // `on_drained` runs when the last read that delays a checkpoint has finished.
  BlockReader(Runtime& runtime, FailStopDisk& disk, StoreState& state, ChecksumCache& checksums,
              const DirectWrites& direct_writes, Callback on_drained);

  void read(ImageView image, ByteRange range, Completion completion);
  void read_checksums(ImageView image, ByteRange range, ChecksumCompletion completion);
  // Reads the written blocks of `mask` from one row. The others of `range` are zeros.
  void read_row(RowIndex row, std::uint64_t mask, ByteRange range, Completion completion);

 private:
  struct Block {
    std::uint64_t disk_offset = 0;  // 0 if the block needs no disk read.
    Checksum checksum = kZeroBlock;
    bool is_unreadable = false;
    bool is_in_run = false;
    Buffer content;  // If it is not empty, the block is not read into the operation's buffer.

    [[nodiscard]] bool is_read_in_place() const { return disk_offset != 0 && content.empty(); }
  };
  struct Operation {
    std::uint64_t offset = 0;
    Buffer data;
    absl::InlinedVector<Block, 4> blocks;
    Completion completion;
    ChecksumCompletion on_checksums;  // Instead of `completion`. The operation then has no `data`.
    Generation* generation = nullptr;
    std::size_t overlay_epoch = 0;
    std::uint32_t pending_count = 0;
  };
  using OperationPointer = std::shared_ptr<Operation>;

  OperationPointer create_operation(ByteRange range, Completion completion);
  void resolve_image(const OperationPointer& operation, ImageView image, ByteRange range);
  void resolve_span(const OperationPointer& operation, RowIndex row, const ChunkSpan& span,
                    std::uint64_t mask);
  void start_operation(OperationPointer operation, const RunReads* earlier_reads = nullptr);
  void gather_run_blocks(const OperationPointer& operation, const RunReads* earlier_reads);
  void use_run_read(const OperationPointer& operation, Block& block, RunRead& read);
  void read_again(const OperationPointer& operation, Block& block);
  void read_span(const OperationPointer& operation, std::size_t first, std::size_t count);
  void finish_step(Operation& operation);
  // Replaces `data` unless it is the block's content, and adds what it finds to `result`.
  static void verify_content(const Block& block, std::uint64_t offset, std::uint8_t* data,
                             ReadResult& result);
  void complete_operation(Operation& operation);
  void add_ready_operation(OperationPointer operation);
  void schedule_ready_operations();
  void complete_ready_operations();

  FailStopDisk& disk_;
  StoreState& state_;
  ChecksumCache& checksums_;
  const DirectWrites& direct_writes_;
  Callback on_drained_;
  RunReader run_reader_;
  std::uint64_t pending_bytes_ = 0;
  // Those that needed no disk read, or last waited for a checksum page.
  std::deque<OperationPointer> ready_operations_;
  Timer ready_timer_;
};

}  // namespace bulkhead::storage
