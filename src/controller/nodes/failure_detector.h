#pragma once

#include "common/types.h"

namespace bulkhead {

enum class Liveness {
  kUnknown,  // This leader has not had a heartbeat yet.
  kUp,
  kSuspected,  // Peers are told, so that a copy can start while the lease runs out.
  kDown,       // The lease has run out: the node's primaries fail over.
};

enum class SessionState {
  kActive,       // The node sends heartbeats.
  kRegistering,  // It waits for the controller, or has not sent its first heartbeat.
  kDisconnected,
  kExited,  // The process is known to have ended.
};

// Classifies nodes by their silence, without blaming them for the controller's own trouble.
// Nothing that is safety-critical depends on it.
class FailureDetector {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(25);

  // Starts in a grace period, in which the nodes find the new leader.
  explicit FailureDetector(Time now);

  // Call every kTickInterval. See Network::get_receive_delay(). Without etcd the nodes get no
  // replies and reconnect.
  void advance(Time now, Duration receive_delay, bool is_etcd_responsive);
  // Call after advance(). See Network::get_handshake_delay().
  void record_handshake_delay(Time now, Duration delay);
  // etcd has answered a request that was sent at the running time `sent_at`.
  void record_etcd_reply(Duration sent_at) { reached_etcd_at_ = sent_at; }
  // Prolongs a grace period, within a limit: a large zone takes a while to register.
  void record_registration();
  // Call when over half of the nodes have registered in this term. The others have then had the
  // same chance to find the leader, and get one lease term from the last registration.
  void shorten_first_grace();
  // A verdict costs time for each of the node's replicas. False once this tick has had its share:
  // the node is then judged in a later one, and the leader renews its term in between.
  [[nodiscard]] bool try_admit_verdict(std::size_t replica_count);

  // A clock that stands still while the controller does not run or receive. Silence is measured on
  // it.
  [[nodiscard]] Duration get_running_time() const { return running_time_; }
  // The running time from which the answer to a frame that is sent now can be delivered.
  [[nodiscard]] Duration get_sending_time() const { return running_time_ + receive_delay_; }
  // Never improves on `current`: only a heartbeat does.
  [[nodiscard]] Liveness classify_node(Liveness current, Duration last_heartbeat_at,
                                       SessionState state) const;

 private:
  // A period in which nodes reconnect. It begins on the real clock, and has ended once the frames
  // from before its end have been handled.
  struct GracePeriod {
    explicit GracePeriod(Time now);
    void prolong(Time delivered_until);

    Time starts_at;
    Time ends_at;
  };

  const Time created_at_;
  Time delivered_until_;
  Duration receive_delay_{};
  GracePeriod grace_;
  GracePeriod backlog_grace_;  // Only for the nodes that have to register.
  Duration running_time_{};
  Duration reached_etcd_at_{};
  std::size_t judged_replica_count_ = 0;
};

}  // namespace bulkhead
