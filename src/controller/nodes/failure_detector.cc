#include "controller/nodes/failure_detector.h"

#include <algorithm>

#include "protocol/timing.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSuspicionTimeout = 2 * kHeartbeatInterval + 100ms;
// A busy loop ticks late but still reads heartbeats. The rest of a longer tick is a pause.
constexpr Duration kMaxCountedTick = 200ms;
// After a pause or a backlog this long, nodes may have given up on their connections.
constexpr Duration kLongPause = 1s;
// A handshake has two steps here. If each waits longer, a node cannot reconnect within its lease.
constexpr Duration kLongHandshakeDelay = 200ms;
constexpr Duration kReconnectionGrace = 2s;
constexpr Duration kMaxGrace = 20s;
// About 40 ms of work (journal/controller-scale.md).
constexpr std::size_t kMaxJudgedReplicaCount = 8000;

}  // namespace

FailureDetector::GracePeriod::GracePeriod(Time now)
    : starts_at(now), ends_at(now + kReconnectionGrace) {}

void FailureDetector::GracePeriod::prolong(Time delivered_until) {
  if (delivered_until >= ends_at) return;
  ends_at = std::clamp(delivered_until + kLeaseTerm, ends_at, starts_at + kMaxGrace);
}

FailureDetector::FailureDetector(Time now)
    : created_at_(now), delivered_until_(now), grace_(now), backlog_grace_(now) {}

void FailureDetector::advance(Time now, Duration receive_delay, bool is_etcd_responsive) {
  const Duration elapsed = std::max(now - receive_delay - delivered_until_, Duration::zero());
  delivered_until_ += elapsed;
  receive_delay_ = receive_delay;
  judged_replica_count_ = 0;
  running_time_ += std::min(elapsed, kMaxCountedTick);
  if (elapsed >= kLongPause || !is_etcd_responsive) grace_ = GracePeriod(now);
  if (receive_delay >= kLongPause) backlog_grace_ = GracePeriod(now);
}

void FailureDetector::record_handshake_delay(Time now, Duration delay) {
  if (delay >= kLongHandshakeDelay) backlog_grace_ = GracePeriod(now);
}

void FailureDetector::record_registration() {
  grace_.prolong(delivered_until_);
  backlog_grace_.prolong(delivered_until_);
}

void FailureDetector::shorten_first_grace() {
  for (GracePeriod* grace : {&grace_, &backlog_grace_}) {
    if (grace->starts_at == created_at_)
      grace->ends_at = std::min(grace->ends_at, delivered_until_ + kLeaseTerm);
  }
}

bool FailureDetector::try_admit_verdict(std::size_t replica_count) {
  if (judged_replica_count_ >= kMaxJudgedReplicaCount) return false;
  judged_replica_count_ += replica_count;
  return true;
}

Liveness FailureDetector::classify_node(Liveness current, Duration last_heartbeat_at,
                                        SessionState state) const {
  if (delivered_until_ < grace_.ends_at) return current;
  // A registration can time out behind the backlog, and a verdict would only add to that.
  if (delivered_until_ < backlog_grace_.ends_at &&
      (state == SessionState::kRegistering || state == SessionState::kDisconnected)) {
    return current;
  }
  const bool is_connected = state == SessionState::kActive || state == SessionState::kRegistering;
  const Duration silence = running_time_ - last_heartbeat_at;
  // A controller that is itself cut off hears no node, and would commit their failovers on its
  // return.
  const bool has_reached_etcd = reached_etcd_at_ - last_heartbeat_at >= 2 * kHeartbeatInterval;
  if (silence >= kLeaseTerm && has_reached_etcd) return Liveness::kDown;
  if (current == Liveness::kUp && (silence >= kSuspicionTimeout || !is_connected)) {
    return Liveness::kSuspected;
  }
  return current;
}

}  // namespace bulkhead
