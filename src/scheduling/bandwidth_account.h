#pragma once

#include <mutex>
#include <optional>

#include "common/token_bucket.h"

namespace bulkhead {

// The outgoing bandwidth that the recovery traffic of all of a server's shards shares. Grants keep
// the zone within its budget; this keeps the copies within what the server's link and processors
// have left
// ("Yielding" in docs/internals/copies.md). Thread-safe.
class BandwidthAccount {
 public:
  // Copies are never held below this share, because writers may be waiting for them.
  static constexpr double kMinShare = 0.25;
  // The queueing delay that copies may cause for tenants and heartbeats.
  static constexpr Duration kDelayTarget = std::chrono::milliseconds(2);

  explicit BandwidthAccount(std::uint64_t bytes_per_second);

  [[nodiscard]] std::uint64_t get_bandwidth() const { return bandwidth_; }
  // Returns the time at which a copy may send the bytes, so copies take turns. Rejoins, repairs and
  // relays go first, and ignore it.
  Time reserve_bytes(std::uint64_t size, Time now);
  // By how much a round trip to a copy's target has exceeded the shortest one.
  void record_queueing_delay(Duration delay, Time now);

 private:
  // Returns a time that does not run backward, which the threads' readings may.
  Time advance_time(Time now);

  const std::uint64_t bandwidth_;
  std::mutex mutex_;
  TokenBucket bucket_;
  Time now_;
  std::optional<Time> interval_start_;
  std::uint64_t interval_bytes_ = 0;
  std::optional<Duration> interval_min_delay_;
};

}  // namespace bulkhead
