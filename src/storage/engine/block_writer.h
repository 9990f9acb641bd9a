#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/generation_scheduler.h"
#include "storage/engine/log_writer.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// The content of the extents whose direct writes are in flight.
using DirectWrites = absl::flat_hash_map<ExtentIndex, Buffer>;

// Sends whole chunks straight to fresh extents, and all other blocks to the log.
class BlockWriter {
 public:
  BlockWriter(FailStopDisk& disk, StoreState& state, LogWriter& log,
              GenerationScheduler& generations)
      : disk_(disk), state_(state), log_(log), generations_(generations) {}

  // Completes `record` with `data`, and passes it to `append_record`, which returns the number of
  // its batch.
  void write_blocks(Record record, const Buffer& data, std::span<const std::uint64_t> bad_blocks,
                    absl::FunctionRef<std::uint64_t(Record)> append_record);
  // See Store::stage_chunk().
  [[nodiscard]] bool stage_chunk(const Buffer& data,
                                 absl::AnyInvocable<void(StagedChunk)> completion);

  [[nodiscard]] const DirectWrites& get_direct_writes() const { return direct_writes_; }

 private:
  struct DirectChunk {
    ExtentIndex extent = kNoExtent;
    Buffer data;
  };

  void write_directly(std::uint64_t batch_number, std::span<const DirectChunk> chunks);

  FailStopDisk& disk_;
  StoreState& state_;
  LogWriter& log_;
  GenerationScheduler& generations_;
  DirectWrites direct_writes_;
};

}  // namespace bulkhead::storage
