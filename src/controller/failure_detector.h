#pragma once

#include "common/types.h"

namespace bulkhead {

enum class Liveness {
  kUnknown,  // This leader has not had a heartbeat yet.
  kUp,
  kSuspected,  // Peers are told, so that a copy can start while the lease runs out.
  kDown,       // The lease has run out: the node's primaries fail over.
};

// Classifies nodes by their silence, without blaming them for the controller's own trouble.
// Nothing that is safety-critical depends on it.
class FailureDetector {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(25);

  // Starts in a grace period, in which the nodes find the new leader.
  explicit FailureDetector(Time now);

  // Call every kTickInterval, with the time before which all received frames have been handled.
  // Without etcd the nodes get no replies and reconnect.
  void advance(Time delivered_until, bool is_etcd_responsive);
  // etcd has answered a request that was sent at the running time `sent_at`.
  void record_etcd_reply(Duration sent_at) { reached_etcd_at_ = sent_at; }
  // Prolongs a grace period, within a limit: a large zone takes a while to register.
  void record_registration();
  // A verdict costs time for each of the node's replicas. False once this tick has had its share:
  // the node is then judged in a later one, and the leader renews its term in between.
  [[nodiscard]] bool try_admit_verdict(std::size_t replica_count);

  // A clock that stands still while the controller does not run or receive. Silence is measured on
  // it.
  [[nodiscard]] Duration get_running_time() const { return running_time_; }
  // Never improves on `current`: only a heartbeat does.
  [[nodiscard]] Liveness classify_node(Liveness current, Duration last_heartbeat_at,
                                       bool is_connected) const;

 private:
  Time ticked_at_;
  Time grace_starts_at_;
  Time grace_ends_at_;
  Duration running_time_{};
  Duration reached_etcd_at_{};
  std::size_t judged_replica_count_ = 0;
};

}  // namespace bulkhead
