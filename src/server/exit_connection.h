#pragma once

#include <memory>
#include <string>

#include "io/network.h"
#include "io/runtime.h"
#include "protocol/membership.pb.h"

namespace bulkhead {

// A second connection to the leader, which stays idle so that the exit of this process ends it with
// a FIN. The session's own connection is reset instead if it has unread bytes. See pb::ExitWatch.
class ExitConnection {
 public:
  // It connects only while `has_lease` holds, because a leader with a backlog renews leases too
  // late.
  ExitConnection(Runtime& runtime, Network& network, absl::AnyInvocable<bool()> has_lease)
      : runtime_(runtime), network_(network), has_lease_(std::move(has_lease)) {}

  // Binds it to `incarnation`. Each attempt to connect waits for a random part of `max_delay`.
  void bind_session(ConnectOptions leader, NodeId node_id, std::uint64_t incarnation,
                    Duration max_delay);
  // An open connection stays, because the process may exit before its next session.
  void stop_connecting();

 private:
  void schedule_connect(Duration min_delay);
  void connect();

  Runtime& runtime_;
  Network& network_;
  absl::AnyInvocable<bool()> has_lease_;
  ConnectOptions leader_;
  Duration max_delay_{};
  bool has_session_ = false;
  pb::NodeToController message_;
  std::unique_ptr<Connection> connection_;
  Timer connect_timer_{runtime_};
};

}  // namespace bulkhead
