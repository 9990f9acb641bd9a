#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/engine/record.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Applies the log to the state of the last checkpoint, and tells a torn tail from corruption.
class LogReplayer {
 public:
  explicit LogReplayer(StoreState& state) : state_(state) {}

  // Call it for each of the kLogAreaCount generations after the checkpoint, in order.
  Status replay_log_area(std::uint64_t generation, std::string_view log_area);
  // The disk offset of the header of a torn batch, if there is one.
  [[nodiscard]] std::optional<std::uint64_t> get_torn_batch_offset() const {
    return torn_batch_offset_;
  }

 private:
  Status apply_batch(std::vector<Record> records, std::uint64_t batch_size);
  Status check_for_later_batches(std::uint64_t generation, std::string_view log_area);

  StoreState& state_;
  std::optional<std::uint64_t> torn_batch_offset_;
};

}  // namespace bulkhead::storage
