#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "io/runtime.h"
#include "storage/engine/disk_costs.h"
#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Measures what a scattered write request costs, in blocks of a large write. It times two bursts:
// some blocks of a generation written in place, and whole extents written to spare space.
//
// A disk that throttles small writes also delays whatever follows them. So a few slow bursts of
// small writes raise the result at once, whereas slow large ones count little.
class DiskCostProbe {
 public:
  // With `fixed_request_cost`, it measures nothing.
  DiskCostProbe(Runtime& runtime, FailStopDisk& disk, StoreState& state,
                std::optional<Cost> fixed_request_cost);

  [[nodiscard]] Cost get_request_cost() const { return request_cost_; }
  // Call it after ChunkTable::assign_extents(), before the checkpoint's other writes. Returns
  // false, and never completes, if no measurement is due or possible.
  [[nodiscard]] bool try_start(const Generation& generation, Callback completion);

 private:
  struct Write {
    std::uint64_t offset = 0;
    std::vector<Buffer> buffers;
  };

  [[nodiscard]] std::vector<Write> select_blocks(const Generation& generation) const;
  void time_writes(std::vector<Write> writes, absl::AnyInvocable<void(Duration)> completion);
  void update_request_cost();

  Runtime& runtime_;
  FailStopDisk& disk_;
  StoreState& state_;
  bool is_fixed_;
  Cost request_cost_;
  // The seconds for each small request and for each block of a large one. The latest come last.
  std::deque<double> request_times_;
  std::deque<double> block_times_;
  Time next_start_time_;
};

}  // namespace bulkhead::storage
