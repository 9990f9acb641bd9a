#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <string>
#include <vector>

#include "client/block_client.h"
#include "tools/load/measurements.h"
#include "tools/load/volume_checker.h"

namespace bulkhead::load {

struct Violation {
  Time time;
  std::string message;
};

// A volume under load, and all that was observed of it.
struct TenantVolume {
  // Requests of one kind. A read that overlaps an unacknowledged write counts as a write, because
  // it may have to wait for that write.
  struct Waits {
    absl::btree_multiset<Time> open_starts;
    StallLog log;
  };

  std::string name;
  std::size_t group_index = 0;
  double requests_per_second = 0;
  std::uint64_t prefill_size = 0;
  // From `prefill_size` up to this offset, the prefill writes one block of each chunk.
  std::uint64_t sparse_prefill_size = 0;
  // Unless 0, the size of the write that a mark submits.
  std::uint64_t mark_write_size = 0;
  std::uint64_t working_set_size = 0;
  VolumeChecker checker;

  ByteRange previous_range;
  Waits write_waits;
  Waits read_waits;
  std::uint64_t write_count = 0;
  std::uint64_t read_count = 0;
  // Arrivals that were not submitted because too many earlier ones were still waiting.
  std::uint64_t skipped_count = 0;
  // For each mark, the first acknowledgement of a write that was submitted after it. Marks that
  // have none yet are absent.
  std::vector<Time> first_acknowledgements;
  std::vector<Wait> acknowledged_writes;  // Only with DriverOptions::records_every_write.
  std::uint64_t violation_count = 0;
  std::vector<Violation> violations;  // The first few.
  bool is_read_back = false;

  std::unique_ptr<AttachedVolume> device;

  [[nodiscard]] std::size_t get_open_count() const {
    return write_waits.open_starts.size() + read_waits.open_starts.size();
  }
};

}  // namespace bulkhead::load
