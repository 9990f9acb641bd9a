#pragma once

#include <absl/container/btree_set.h>

#include <utility>
#include <vector>

#include "common/types.h"
#include "io/runtime.h"
#include "io/slot_table.h"

namespace bulkhead {

// Pending callbacks, by deadline. A callback may add and cancel others.
class TimerQueue {
 public:
  using TimerId = Runtime::TimerId;

  TimerId add_timer(Time deadline, Callback callback);
  // The fast path for a zero delay: it needs neither a clock nor an ordering.
  TimerId add_immediate(Callback callback);
  void cancel(TimerId id);
  void clear() { entries_.clear(); }

  // Runs the timers whose deadline is at most `cutoff`, earliest first.
  void run_expired(Time cutoff);
  // Runs the immediate callbacks that were added before this call, in order.
  void run_immediates();

  [[nodiscard]] bool has_immediates() const { return !immediate_ids_.empty(); }
  [[nodiscard]] Time get_next_deadline() const {
    return deadlines_.empty() ? Time::max() : deadlines_.begin()->first;
  }

 private:
  struct Entry {
    Time deadline;  // Time::min() if immediate.
    Callback callback;
  };

  SlotTable<Entry> entries_;
  absl::btree_set<std::pair<Time, TimerId>> deadlines_;
  std::vector<TimerId> immediate_ids_;
  std::vector<TimerId> running_ids_;
};

}  // namespace bulkhead
