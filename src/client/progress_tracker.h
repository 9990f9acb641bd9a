#pragma once

#include <optional>

#include "common/types.h"

namespace bulkhead {

// Measures how long a volume's requests have waited. Only a reply is progress: a new connection,
// session or epoch is not. It samples in intervals, which keeps the clock off the I/O path, and so
// underestimates a wait by up to one interval.
class ProgressTracker {
 public:
  struct Sample {
    bool has_request = false;
    bool has_write = false;
    std::uint64_t oldest_request_id = 0;  // Of those in flight, or 0.
    std::uint64_t newest_request_id = 0;
  };

  void start_interval(const Sample& sample, Time now) {
    interval_started_at_ = now;
    oldest_request_id_ = sample.oldest_request_id;
    if (!stalled_since_) newest_request_id_ = sample.newest_request_id;
    if (sample.has_request && !silent_since_) silent_since_ = now;
    if (sample.has_write && !write_waiting_since_) write_waiting_since_ = now;
  }

  void record_reply(bool is_write_acknowledged) {
    silent_since_.reset();
    if (is_write_acknowledged) write_waiting_since_.reset();
  }

  // Returns whether some request has waited throughout the interval.
  bool finish_interval(const Sample& sample) {
    if (!sample.has_request) silent_since_.reset();
    if (!sample.has_write) write_waiting_since_.reset();
    // A stall lasts until all requests that were in flight at its start are answered.
    const bool is_oldest_waiting =
        sample.oldest_request_id != 0 &&
        (sample.oldest_request_id == oldest_request_id_ ||
         (stalled_since_ && sample.oldest_request_id <= newest_request_id_));
    if (!silent_since_ && !write_waiting_since_ && !is_oldest_waiting) {
      stalled_since_.reset();
    } else if (!stalled_since_) {
      stalled_since_ = interval_started_at_;
    }
    return stalled_since_.has_value();
  }

  // Since when some request has waited.
  [[nodiscard]] std::optional<Time> get_stalled_since() const { return stalled_since_; }
  // Since when requests have waited and none has been answered.
  [[nodiscard]] std::optional<Time> get_silent_since() const { return silent_since_; }
  // Since when writes have waited and none has been acknowledged.
  [[nodiscard]] std::optional<Time> get_write_waiting_since() const { return write_waiting_since_; }

 private:
  Time interval_started_at_;
  std::uint64_t oldest_request_id_ = 0;
  std::uint64_t newest_request_id_ = 0;  // At the start of the stall, or else of the interval.
  std::optional<Time> stalled_since_;
  std::optional<Time> silent_since_;
  std::optional<Time> write_waiting_since_;
};

}  // namespace bulkhead
