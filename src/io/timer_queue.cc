#include "io/timer_queue.h"

namespace bulkhead {

TimerQueue::TimerId TimerQueue::add_timer(Time deadline, Callback callback) {
  const TimerId id = entries_.insert({deadline, std::move(callback)});
  deadlines_.emplace(deadline, id);
  return id;
}

TimerQueue::TimerId TimerQueue::add_immediate(Callback callback) {
  return immediate_ids_.emplace_back(entries_.insert({Time::min(), std::move(callback)}));
}

void TimerQueue::cancel(TimerId id) {
  const std::optional<Entry> entry = entries_.take(id);
  if (entry && entry->deadline != Time::min()) deadlines_.erase({entry->deadline, id});
}

void TimerQueue::run_expired(Time cutoff) {
  while (get_next_deadline() <= cutoff) {
    std::optional<Entry> entry = entries_.take(deadlines_.begin()->second);
    deadlines_.erase(deadlines_.begin());
    if (entry) entry->callback();
  }
}

void TimerQueue::run_immediates() {
  running_ids_.swap(immediate_ids_);
  for (const TimerId id : running_ids_) {
    if (std::optional<Entry> entry = entries_.take(id)) entry->callback();
  }
  running_ids_.clear();
}

}  // namespace bulkhead
