#pragma once

#include <deque>
#include <optional>

#include "io/runtime.h"

namespace bulkhead {

// In messages per second, while there is news all the time. Every detach and role swap waits for a
// heartbeat.
inline constexpr double kSustainedHeartbeatRate = 150;
inline constexpr double kSustainedReportRate = 32;

// Schedules a numbered message at a fixed interval, and earlier (at a bounded rate) when there is
// news. It remembers the sending times, from which leases and grants are measured.
class PeriodicSender {
 public:
  // `sustained_rate` is in messages per second. The senders of one `node_id` tick together, which
  // saves an idle server wakeups, and those of different nodes are spread over the interval.
  PeriodicSender(Runtime& runtime, NodeId node_id, Duration interval, double sustained_rate,
                 absl::AnyInvocable<void(std::uint64_t)> send_message)
      : runtime_(runtime),
        interval_(interval),
        phase_(node_id % interval.count()),
        sustained_rate_(sustained_rate),
        send_message_(std::move(send_message)),
        timer_(runtime) {}

  void start();
  // Also forgets the messages sent so far.
  void stop();
  // Does nothing while stopped.
  void schedule_send();
  // The receiver has handled the messages up to `number`. While it is far behind, news waits for
  // the periodic message, because further messages would only lengthen its backlog.
  void record_handled_number(std::uint64_t number);

  [[nodiscard]] std::uint64_t get_next_number() const { return last_number_ + 1; }
  // Empty if the message is too old to matter.
  [[nodiscard]] std::optional<Time> find_sending_time(std::uint64_t number) const;

 private:
  [[nodiscard]] bool is_receiver_behind() const;
  void schedule_message(Time due_at);

  Runtime& runtime_;
  Duration interval_;
  Duration phase_;
  double sustained_rate_;
  absl::AnyInvocable<void(std::uint64_t)> send_message_;
  std::uint64_t last_number_ = 0;
  std::deque<Time> sending_times_;  // The last is that of last_number_.
  std::optional<std::uint64_t> handled_number_;
  bool has_unsent_news_ = false;
  Time due_at_;
  Timer timer_;
};

}  // namespace bulkhead
