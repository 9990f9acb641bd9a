#include "controller/failure_detector.h"

#include <algorithm>

#include "protocol/timing.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSuspicionTimeout = 2 * kHeartbeatInterval + 100ms;
// A busy loop ticks late but still reads heartbeats. The rest of a longer tick is a pause.
constexpr Duration kMaxCountedTick = 200ms;
// After a pause this long, nodes may have given up on their connections.
constexpr Duration kLongPause = 1s;
constexpr Duration kReconnectionGrace = 2s;
constexpr Duration kMaxGrace = 20s;
// About 40 ms of work (journal/controller-scale.md).
constexpr std::size_t kMaxJudgedReplicaCount = 8000;

}  // namespace

FailureDetector::FailureDetector(Time now)
    : ticked_at_(now), grace_starts_at_(now), grace_ends_at_(now + kReconnectionGrace) {}

void FailureDetector::advance(Time delivered_until, bool is_etcd_responsive) {
  const Time now = std::max(ticked_at_, delivered_until);
  const Duration elapsed = now - std::exchange(ticked_at_, now);
  judged_replica_count_ = 0;
  running_time_ += std::min(elapsed, kMaxCountedTick);
  if (elapsed >= kLongPause || !is_etcd_responsive) {
    grace_starts_at_ = now;
    grace_ends_at_ = now + kReconnectionGrace;
  }
}

void FailureDetector::record_registration() {
  if (ticked_at_ >= grace_ends_at_) return;
  grace_ends_at_ =
      std::clamp(ticked_at_ + kLeaseTerm, grace_ends_at_, grace_starts_at_ + kMaxGrace);
}

bool FailureDetector::try_admit_verdict(std::size_t replica_count) {
  if (judged_replica_count_ >= kMaxJudgedReplicaCount) return false;
  judged_replica_count_ += replica_count;
  return true;
}

Liveness FailureDetector::classify_node(Liveness current, Duration last_heartbeat_at,
                                        bool is_connected) const {
  if (ticked_at_ < grace_ends_at_) return current;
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
