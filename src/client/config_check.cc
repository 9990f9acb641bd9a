#include "client/config_check.h"

#include "client/volume_session.h"

namespace bulkhead {
namespace {

constexpr Duration kConfigCheckInterval = std::chrono::milliseconds(500);

}  // namespace

void ConfigCheck::add_session(VolumeSession& session) {
  if (first_session_ == nullptr) first_session_ = &session;
  last_session_ = &session;
}

void ConfigCheck::start_check(AttachedVolume::WriteCallback on_done) {
  waiters_.push_back({++last_number_, std::move(on_done)});
  is_asking_primary_ ? ask_controller() : ask_primary();
  if (!timer_.is_pending()) schedule_retry();
}

void ConfigCheck::schedule_retry() {
  timer_.start(kConfigCheckInterval, [this] {
    ask_primary();
    ask_controller();
    schedule_retry();
  });
}

void ConfigCheck::ask_primary() {
  if (std::exchange(is_asking_primary_, true)) return;
  last_session_->push_probe(
      [this, session = last_session_, number = last_number_](const Status& status) {
        is_asking_primary_ = false;
        if (!status.ok()) return complete_waiters(last_number_, status);
        if (session == last_session_ && session->has_pending_resize()) return ask_controller();
        if (session == last_session_) complete_waiters(number, status);
        if (!waiters_.empty()) ask_primary();
      });
  last_session_->advance();
}

void ConfigCheck::ask_controller() {
  if (query_ != nullptr || waiters_.empty()) return;
  query_ = first_session_->fetch_latest_config([this, number = last_number_](const Status& status) {
    query_.reset();
    if (status.ok()) complete_waiters(number, status);
  });
}

void ConfigCheck::complete_waiters(std::uint64_t last_number, const Status& status) {
  std::deque<Waiter> completed;
  for (; !waiters_.empty() && waiters_.front().number <= last_number; waiters_.pop_front())
    completed.push_back(std::move(waiters_.front()));
  if (waiters_.empty()) {
    timer_.stop();
    query_.reset();
  }
  for (Waiter& waiter : completed) waiter.on_done(status);
}

}  // namespace bulkhead
