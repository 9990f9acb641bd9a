#pragma once

#include <cstdint>

#include "io/runtime.h"
#include "storage/store.h"

namespace bulkhead {

// The rows of trimmed chunks that members could free ("Trimmed space" in docs/operating/space.md).
// They are reported as room, and CreditManager frees them on request.
class TrimLedger {
 public:
  TrimLedger(Runtime& runtime, Store& store) : runtime_(runtime), store_(store) {}

  [[nodiscard]] std::uint64_t get_shard_bytes() const { return shard_bytes_; }
  [[nodiscard]] std::uint64_t get_disk_bytes() const {
    return shard_bytes_ + store_.get_disk_space().other_trimmed.byte_count;
  }
  // By any shard of the disk.
  [[nodiscard]] bool is_reclaim_requested() const {
    return runtime_.get_time() < requested_until_ ||
           store_.get_disk_space().other_trimmed.is_needed;
  }

  // Call it regularly, because it also withdraws an expired request from the other shards.
  void set_shard_bytes(std::uint64_t byte_count) {
    shard_bytes_ = byte_count;
    store_.publish_trimmed_space({shard_bytes_, runtime_.get_time() < requested_until_});
  }
  void request_reclaim() {
    requested_until_ = runtime_.get_time() + kRequestLifetime;
    set_shard_bytes(shard_bytes_);
  }

 private:
  // Longer than the interval at which each shard looks for a request.
  static constexpr Duration kRequestLifetime = std::chrono::milliseconds(1500);

  Runtime& runtime_;
  Store& store_;
  std::uint64_t shard_bytes_ = 0;
  Time requested_until_ = Time::min();
};

}  // namespace bulkhead
