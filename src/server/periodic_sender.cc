#include "server/periodic_sender.h"

#include <algorithm>

namespace bulkhead {
namespace {

constexpr Duration kHistoryDuration = std::chrono::seconds(2);
// Twice the time for which placement batches its answers.
constexpr Duration kMaxHandlingDelay = std::chrono::milliseconds(400);

}  // namespace

void PeriodicSender::start() { schedule_message(runtime_.get_time()); }

void PeriodicSender::stop() {
  timer_.stop();
  sending_times_.clear();
  handled_number_.reset();
}

void PeriodicSender::record_handled_number(std::uint64_t number) {
  handled_number_ = number;
  if (has_unsent_news_) schedule_send();
}

bool PeriodicSender::is_receiver_behind() const {
  if (!handled_number_ || *handled_number_ >= last_number_) return false;
  const std::optional<Time> sent_at = find_sending_time(*handled_number_ + 1);
  return !sent_at || runtime_.get_time() - *sent_at > kMaxHandlingDelay;
}

void PeriodicSender::schedule_send() {
  if (!timer_.is_pending() || sending_times_.empty()) return;
  has_unsent_news_ = true;
  if (is_receiver_behind()) return;
  // The gap grows with the recent rate, so that a burst of news goes out at once and a storm
  // settles at `sustained_rate_`.
  const double recent_rate =
      static_cast<double>(sending_times_.size()) / to_seconds(kHistoryDuration);
  const Time due_at =
      sending_times_.back() + from_seconds(recent_rate / (sustained_rate_ * sustained_rate_));
  if (due_at < due_at_) schedule_message(due_at);
}

void PeriodicSender::schedule_message(Time due_at) {
  due_at_ = due_at;
  timer_.start(std::max(Duration::zero(), due_at - runtime_.get_time()), [this] {
    const Time now = runtime_.get_time();
    while (!sending_times_.empty() && now - sending_times_.front() > kHistoryDuration) {
      sending_times_.pop_front();
    }
    sending_times_.push_back(now);
    has_unsent_news_ = false;
    schedule_message(now + interval_ - (now.time_since_epoch() + phase_) % interval_);
    send_message_(++last_number_);
  });
}

std::optional<Time> PeriodicSender::find_sending_time(std::uint64_t number) const {
  if (number > last_number_ || last_number_ - number >= sending_times_.size()) return std::nullopt;
  return sending_times_[sending_times_.size() - 1 - (last_number_ - number)];
}

}  // namespace bulkhead
