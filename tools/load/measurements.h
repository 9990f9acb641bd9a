#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <vector>

#include "common/types.h"

namespace bulkhead::load {

// Buckets are at most 1/32 of their value wide.
class LatencyHistogram {
 public:
  void add(Duration latency);
  void merge(const LatencyHistogram& other);

  [[nodiscard]] std::uint64_t get_count() const { return count_; }
  [[nodiscard]] Duration get_mean() const;
  // The upper bound of the bucket that holds the quantile, or zero without samples.
  [[nodiscard]] Duration get_quantile(double fraction) const;
  // Counts by upper bound in microseconds.
  [[nodiscard]] std::map<std::uint64_t, std::uint64_t> list_buckets() const {
    return {buckets_.begin(), buckets_.end()};
  }

 private:
  absl::flat_hash_map<std::uint64_t, std::uint64_t> buckets_;
  std::uint64_t count_ = 0;
  Duration total_{};
};

struct Wait {
  Time start;
  Time end;

  [[nodiscard]] Duration get_length() const { return end - start; }
};

// One volume's long waits of one kind.
struct StallLog {
  // Call in the order of `wait.end`.
  void add(Wait wait, Duration threshold);

  Wait longest;
  // Of overlapping waits that reach the threshold, only the longest.
  std::vector<Wait> stalls;
};

// The completions of one group of volumes, in one interval of time.
struct TimelineSample {
  void merge(const TimelineSample& other);

  LatencyHistogram write_latency;
  LatencyHistogram read_latency;
  std::uint64_t written_bytes = 0;
  std::uint64_t read_bytes = 0;
};

}  // namespace bulkhead::load
