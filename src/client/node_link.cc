#include "client/node_link.h"

#include <algorithm>

#include "client/client_log.h"
#include "common/check.h"
#include "common/volume_id.h"

namespace bulkhead {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// One silent interval causes a ping, and a second one makes the node suspect.
constexpr Duration kSilenceInterval = milliseconds(75);
// A suspect connection is then replaced, because TCP's own backoff would hide a healed link.
constexpr Duration kSilenceTimeout = milliseconds(850);
constexpr Duration kMaxSilenceTimeout = seconds(16);
// Behind a proxy, which hides its progress, a request of this size can take over kSilenceTimeout.
constexpr std::uint64_t kLargeRequestSize = 64 * kKiB;
// A full link drops packets, and one connection may then wait for several retransmissions in a row.
constexpr Duration kCongestedSilenceTimeout = seconds(5);
// Longer than a volume's wait for a grant of the HostLinkWindow, during which its link is idle.
constexpr Duration kCongestionMemory = seconds(60);
// Leaves time for a node that is busy with the TLS handshakes of many clients.
constexpr Duration kFirstReplyTimeout = seconds(4);

// See is_much_slower_than(). A full link of this host also delays the measurement.
constexpr Duration kMinBacklogDuration = seconds(2);
constexpr std::uint64_t kMeasuredTransferSize = 64 * kKiB;
constexpr Duration kMaxFastTransferTime = milliseconds(50);
constexpr int kMinRateRatio = 8;
// The pause after a measurement is this multiple of its duration, within bounds. Without the upper
// one, a single delayed reply would keep the volumes on a slow path for up to minutes.
constexpr int kMeasurementPauseFactor = 20;
constexpr Duration kMinMeasurementPause = seconds(1);
constexpr Duration kMaxMeasurementPause = seconds(2);

constexpr Duration kConnectTimeout = milliseconds(250);
// Every kLongAttemptInterval-th attempt waits longer, so that a slow link connects too.
constexpr Duration kLongConnectTimeout = milliseconds(800);
constexpr std::uint64_t kLongAttemptInterval = 16;

}  // namespace

NodeLink::NodeLink(Runtime& runtime, Network& network, Time& congested_at,
                   HostLinkWindow& host_window, std::string zone, std::string address,
                   std::string session_key)
    : runtime_(runtime),
      network_(network),
      congested_at_(congested_at),
      host_window_(host_window),
      zone_(std::move(zone)),
      address_(std::move(address)),
      session_key_(std::move(session_key)),
      silence_timer_(runtime),
      silence_timeout_(kSilenceTimeout),
      delivery_timer_(runtime),
      backoff_(milliseconds(10), milliseconds(200)),
      reconnect_timer_(runtime) {}

void NodeLink::subscribe(VolumeId volume_id, Subscriber& subscriber) {
  const bool is_inserted = subscribers_.emplace(volume_id, &subscriber).second;
  BULKHEAD_CHECK(is_inserted, "volume {} is already subscribed to {}", format_volume_id(volume_id),
                 address_);
}

void NodeLink::add_waiter() {
  if (++waiter_count_ > 1) return;
  if (connection_ == nullptr) {
    connect_once();
  } else if (!silence_timer_.is_pending()) {
    start_silence_timer(kSilenceInterval);
  }
}

void NodeLink::connect_once() {
  if (connection_ == nullptr && !reconnect_timer_.is_pending()) connect();
}

void NodeLink::send(const pb::ClientMessage& message, Buffer payload) {
  has_sent_large_request_ |= message.io().length() >= kLargeRequestSize;
  connection_->send(message, std::move(payload));
}

void NodeLink::connect() {
  const bool is_long_attempt = (failure_count_ + 1) % kLongAttemptInterval == 0;
  connection_ =
      network_.connect({.address = address_,
                        .role = Role::kServer,
                        .zone = zone_,
                        .timeout = is_long_attempt ? kLongConnectTimeout : kConnectTimeout,
                        .session_key = session_key_});
  connection_->set_handlers(
      {.on_frame = [this](const Frame& frame) { handle_frame(frame); },
       .on_closed = [this](const Status& status) { handle_failure(status); }});
  has_received_ = false;
  send_ping();
  start_silence_timer(2 * kSilenceInterval);
}

void NodeLink::send_ping(Time deadline, Buffer padding) {
  if (ping_deadlines_.empty()) {
    backlog_started_at_ = runtime_.get_time();
    backlog_start_offset_ = connection_->read_transfer_counts().delivered_bytes;
  }
  if (deadline == Time::max()) transfer_monitor_.start(*connection_);
  pb::ClientMessage message;
  message.mutable_ping();
  connection_->send(message, std::move(padding));
  ping_deadlines_.push_back(deadline);
  if (deadline == Time::max()) silence_ = Silence::kPinged;
}

void NodeLink::check_delivery(Duration timeout) {
  if (!is_ready_) return;
  send_ping(runtime_.get_time() + timeout);
  if (!delivery_timer_.is_pending()) start_delivery_timer();
}

void NodeLink::check_liveness() {
  if (!is_ready_ || silence_timer_.is_pending()) return;
  send_ping();
  start_silence_timer(kSilenceInterval);
}

bool NodeLink::is_much_slower_than(NodeLink& other) {
  const Duration duration = runtime_.get_time() - backlog_started_at_;
  if (!is_ready_ || ping_deadlines_.empty() || duration < kMinBacklogDuration) return false;
  const TransferCounts counts = connection_->read_transfer_counts();
  if (counts.queued_bytes < counts.delivered_bytes + kMeasuredTransferSize) return false;
  const std::optional<Duration> transfer_time = other.measure_transfer_time();
  if (!transfer_time || *transfer_time > kMaxFastTransferTime) return false;
  const double rate = static_cast<double>(counts.delivered_bytes - backlog_start_offset_) /
                      std::chrono::duration<double>(duration).count();
  return kMinRateRatio * rate * std::chrono::duration<double>(*transfer_time).count() <
         kMeasuredTransferSize;
}

std::optional<Duration> NodeLink::measure_transfer_time() {
  if (!is_ready_ || is_suspect_ || measured_ping_count_ > 0) return std::nullopt;
  const Time now = runtime_.get_time();
  if (!transfer_time_ || now > measured_at_ + *transfer_time_ +
                                   std::clamp(kMeasurementPauseFactor * *transfer_time_,
                                              kMinMeasurementPause, kMaxMeasurementPause)) {
    transfer_time_.reset();
    measured_at_ = now;
    send_ping(Time::max(), Buffer::allocate_zeroed(kMeasuredTransferSize));
    measured_ping_count_ = ping_deadlines_.size();
  }
  return transfer_time_;
}

void NodeLink::start_delivery_timer() {
  const auto first =
      std::ranges::find_if(ping_deadlines_, [](Time time) { return time != Time::max(); });
  if (first == ping_deadlines_.end()) return delivery_timer_.stop();
  delivery_timer_.start(*first - runtime_.get_time(), [this] {
    shared_from_this()->handle_failure(absl::DeadlineExceededError("no reply to a ping"));
  });
}

void NodeLink::handle_pong() {
  if (!ping_deadlines_.empty()) ping_deadlines_.pop_front();
  if (measured_ping_count_ > 0 && --measured_ping_count_ == 0)
    transfer_time_ = runtime_.get_time() - measured_at_;
  if (delivery_timer_.is_pending()) start_delivery_timer();
}

void NodeLink::handle_frame(const Frame& frame) {
  const auto self = shared_from_this();
  if (!frame.parse_into(message_)) return handle_failure(absl::InternalError("malformed message"));
  has_received_ = true;
  silence_ = Silence::kNone;
  if (!is_ready_ || is_suspect_) {
    if (failure_count_ > 0) get_client_logger().debug("reconnected to node {}", address_);
    failure_count_ = 0;
    backoff_.reset();
    start_silence_timer(kSilenceInterval);
    set_state(true, false);
  }
  if (message_.has_pong()) return handle_pong();
  if (message_.has_io()) {
    has_sent_large_request_ = false;
    silence_timeout_ = kSilenceTimeout;
  }
  const auto found = subscribers_.find(VolumeId(message_.volume_id()));
  if (found != subscribers_.end()) found->second->handle_message(*this, message_, frame.payload);
}

void NodeLink::handle_failure(const Status& status) {
  ++failure_count_;
  last_failure_ = status;
  connection_.reset();
  silence_timer_.stop();
  delivery_timer_.stop();
  ping_deadlines_.clear();
  measured_ping_count_ = 0;
  reconnect_timer_.start(backoff_.draw_delay(runtime_), [this] {
    if (waiter_count_ > 0) return connect();
    // Nobody is waiting, and the failure says nothing about the time of the next request.
    is_suspect_ = false;
  });
  set_state(false, true);
}

void NodeLink::start_silence_timer(Duration delay) {
  silence_timer_.start(delay, [this] { check_silence(); });
}

bool NodeLink::is_host_congested() const {
  return runtime_.get_time() < congested_at_ + kCongestedSilenceTimeout;
}

bool NodeLink::was_recently_congested() {
  if (last_congested_at_ && runtime_.get_time() > *last_congested_at_ + kCongestionMemory)
    last_congested_at_.reset();
  return last_congested_at_.has_value();
}

Time NodeLink::get_congestion_deadline() const {
  return is_host_congested() ? std::min(suspected_at_, congested_at_) + kCongestedSilenceTimeout
                             : Time::min();
}

Duration NodeLink::get_silence_timeout() const {
  if (!is_ready_) return kFirstReplyTimeout;
  return is_host_congested() ? std::max(silence_timeout_, kCongestedSilenceTimeout)
                             : silence_timeout_;
}

// Counts intervals instead of reading the clock, which keeps the clock off the I/O path and makes
// a pause of this process count as only one interval.
void NodeLink::check_silence() {
  const bool has_received = std::exchange(has_received_, false);
  if (silence_ == Silence::kNone) {
    if (waiter_count_ == 0) return;
    if (!has_received) send_ping();
    return start_silence_timer(kSilenceInterval);
  }
  if (is_ready_ && transfer_monitor_.check_progress(*connection_)) {
    silence_ = Silence::kPinged;
    last_congested_at_ = congested_at_ = runtime_.get_time();
    host_window_.report_congestion(address_, congested_at_);
    start_silence_timer(kSilenceInterval);
    return set_state(true, false);
  }
  if (std::exchange(silence_, Silence::kOverdue) == Silence::kPinged) overdue_duration_ = {};
  const Duration remainder = get_silence_timeout() - overdue_duration_;
  if (remainder > Duration::zero()) {
    const Duration delay = is_ready_ ? std::min(remainder, kSilenceInterval) : remainder;
    overdue_duration_ += delay;
    start_silence_timer(delay);
    return set_state(is_ready_, true);
  }
  if (std::exchange(has_sent_large_request_, false)) {
    silence_timeout_ = std::min(2 * silence_timeout_, kMaxSilenceTimeout);
  }
  handle_failure(absl::DeadlineExceededError("no reply to a ping"));
}

void NodeLink::set_state(bool is_ready, bool is_suspect) {
  if (is_ready == is_ready_ && is_suspect == is_suspect_) return;
  if (is_suspect && !is_suspect_) suspected_at_ = runtime_.get_time();
  is_ready_ = is_ready;
  is_suspect_ = is_suspect;
  for (const auto& [volume_id, subscriber] : subscribers_) subscriber->handle_link_change(*this);
}

}  // namespace bulkhead
