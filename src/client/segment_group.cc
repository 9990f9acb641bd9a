#include "client/segment_group.h"

#include <algorithm>

#include "client/volume_session.h"

namespace bulkhead {

void SegmentGroup::add_session(VolumeSession& session) {
  sessions_.push_back(&session);
  config_check_.add_session(session);
  if (!end_status_.ok()) session.end_attachment(end_status_);
}

void SegmentGroup::add_end_handler(std::function<void(const Status&)> handler) {
  end_handlers_.push_back(std::move(handler));
}

void SegmentGroup::end_sessions(const Status& status) {
  if (!end_status_.ok()) return;
  end_status_ = status;
  for (VolumeSession* session : sessions_) session->end_attachment(status);
  for (const auto& handler : end_handlers_) handler(status);
}

void SegmentGroup::raise_snapshot_id(std::uint64_t snapshot_id) {
  if (snapshot_id <= snapshot_id_) return;
  snapshot_id_ = snapshot_id;
  // A marker is a write, so a client that has only read leaves the cuts to the servers.
  const auto claimed_count = std::ranges::count_if(sessions_, &VolumeSession::is_claimed);
  if (claimed_count > 0 && claimed_count < std::ssize(sessions_)) claim_.start();
  for (VolumeSession* session : sessions_) {
    session->push_snapshot_marker();
    session->advance();
  }
}

void SegmentGroup::grant_write_access(std::uint64_t attachment_number) {
  for (VolumeSession* session : sessions_) session->grant_write_access(attachment_number);
}

// The burst is one second's worth, as on a server.
void SegmentGroup::set_limits(const pb::IoLimits& limits) {
  const auto set_rate = [this](TokenBucket& bucket, std::uint64_t rate) {
    bucket.set_rate(static_cast<double>(rate), static_cast<double>(rate), runtime_.get_time());
  };
  set_rate(request_bucket_, limits.iops());
  set_rate(byte_bucket_, limits.bytes_per_second());
  is_limited_ = limits.iops() != 0 || limits.bytes_per_second() != 0;
  if (!waiting_sessions_.empty()) timer_.start(get_delay(), [this] { grant_turns(); });
}

void SegmentGroup::charge_request(std::uint64_t transfer_size) {
  if (!is_limited_) return;
  granted_session_ = nullptr;
  const Time now = runtime_.get_time();
  if (request_bucket_.get_rate() > 0) request_bucket_.consume(1, now);
  if (byte_bucket_.get_rate() > 0) byte_bucket_.consume(static_cast<double>(transfer_size), now);
}

// A turn is one request, so that a busy segment cannot starve the others.
bool SegmentGroup::take_turn(VolumeSession& session) {
  if (granted_session_ == &session) return true;
  const Duration delay = get_delay();
  if (waiting_sessions_.empty() && delay == Duration::zero()) return true;
  if (std::ranges::find(waiting_sessions_, &session) == waiting_sessions_.end()) {
    waiting_sessions_.push_back(&session);
  }
  if (!timer_.is_pending()) timer_.start(delay, [this] { grant_turns(); });
  return false;
}

Duration SegmentGroup::get_delay() const {
  const auto get_bucket_delay = [now = runtime_.get_time()](const TokenBucket& bucket) {
    return bucket.get_rate() > 0 ? bucket.get_delay(now) : Duration::zero();
  };
  return std::max(get_bucket_delay(request_bucket_), get_bucket_delay(byte_bucket_));
}

void SegmentGroup::grant_turns() {
  while (!waiting_sessions_.empty()) {
    if (const Duration delay = get_delay(); delay > Duration::zero()) {
      return timer_.start(delay, [this] { grant_turns(); });
    }
    granted_session_ = waiting_sessions_.front();
    waiting_sessions_.pop_front();
    granted_session_->advance();
    granted_session_ = nullptr;
  }
}

}  // namespace bulkhead
