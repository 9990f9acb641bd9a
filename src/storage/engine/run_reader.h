#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "io/runtime.h"
#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// One read of neighboring blocks of a run.
struct RunRead {
  std::uint64_t offset = 0;
  Buffer data;
  bool is_pending = true;
  bool has_failed = false;
  std::vector<Callback> completions;  // These run once it is no longer pending.
};
// By the disk offset of each block that they were started for.
using RunReads = absl::flat_hash_map<std::uint64_t, std::shared_ptr<RunRead>>;

// Reads the overlay's blocks for large reads. A run is sorted, so the blocks that a sequential
// reader needs next follow those that it needs now, and share their requests.
class RunReader {
 public:
  RunReader(Runtime& runtime, FailStopDisk& disk, StoreState& state)
      : disk_(disk), state_(state), expiry_timer_(runtime) {}

  RunReads read_blocks(std::vector<std::uint64_t> disk_offsets);
  // Call it for each read. If that is large and continues an earlier one, it returns reads that
  // cover `range` and more, and are valid in this turn. `pending_bytes` are those of the store's
  // other reads: only a deep queue, which the scheduler has allowed, is read far ahead.
  const RunReads* read_ahead(ImageView image, ByteRange range, std::uint64_t pending_bytes);

 private:
  struct Stream {
    const Lineage* lineage = nullptr;  // Only compared.
    std::uint64_t next_offset = 0;
    std::uint64_t window_end = 0;
    std::uint64_t checkpoint = 0;  // A later one may reuse the extents of `reads`.
    RunReads reads;
  };

  [[nodiscard]] std::vector<std::uint64_t> list_run_blocks(ImageView image, ByteRange range) const;

  FailStopDisk& disk_;
  StoreState& state_;
  std::deque<Stream> streams_;  // The most recent one is last.
  Timer expiry_timer_;
};

}  // namespace bulkhead::storage
