#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "coordination/feature_level_monitor.h"
#include "coordination/leader_election.h"
#include "io/etcd.h"
#include "io/network.h"
#include "io/runtime.h"
#include "placement/policy.h"

namespace bulkhead {

namespace placement {
class Leader;
class Scheduler;
}  // namespace placement

struct PlacementOptions {
  std::string name;
  std::string zone;
  std::string address;
  std::string recovery_budget = "20%";  // Until an operator sets one.
  placement::Policy policy;
};

// A zone's placement service, as leader or standby. A standby keeps the nodes' connections, so that
// its takeover needs no TLS handshakes, and closes all others.
class PlacementService {
 public:
  PlacementService(Runtime& runtime, Network& network, Etcd& etcd, PlacementOptions options);
  ~PlacementService();

  Status start();
  // Gives up leadership. `on_done` runs once the standby is free to take over.
  void stop(Callback on_done);

  [[nodiscard]] bool is_leader() const;
  [[nodiscard]] bool has_etcd_contact() const { return election_ && election_->has_etcd_contact(); }
  // Null on a standby.
  [[nodiscard]] const placement::Scheduler* find_scheduler() const;
  // Empty on a standby.
  std::optional<pb::RecoveryStatus> get_status(const pb::GetRecoveryStatus& request = {});

 private:
  void start_term();
  void end_term();
  [[nodiscard]] bool is_serving() const;
  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_spare_frame(std::uint64_t id, const Frame& frame);

  Runtime& runtime_;
  Network& network_;
  Etcd& etcd_;
  const PlacementOptions options_;
  std::optional<LeaderElection> election_;
  std::optional<FeatureLevelMonitor> feature_level_monitor_;
  std::unique_ptr<placement::Leader> leader_;
  // The nodes' connections on which no session has begun.
  std::map<std::uint64_t, std::unique_ptr<Connection>> spare_connections_;
  std::uint64_t last_spare_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace bulkhead
