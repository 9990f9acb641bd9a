#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>

#include "io/event_loop.h"
#include "protocol/leader_link.h"
#include "protocol/membership.pb.h"
#include "protocol/recovery.pb.h"
#include "protocol/timing.h"
#include "server/exit_connection.h"

namespace bulkhead {

// The servers have consecutive node ids.
inline constexpr NodeId kFirstNodeId(1);
inline constexpr std::size_t kServersPerRack = 20;

// Totals over all synthetic servers, which run on several threads.
struct FleetCounters {
  std::atomic<std::int64_t> leased_count;  // Servers with a lease on their current connection.
  std::atomic<std::int64_t> first_lease_count;
  std::atomic<std::int64_t> lease_lapse_count;  // Leases that expired on a working connection.
  std::atomic<std::int64_t> placement_count;    // Servers that placement answers.
  std::atomic<std::int64_t> first_grant_count;  // Of placement sessions.
  std::atomic<std::int64_t> replica_count;
  std::atomic<std::int64_t> promotion_count;
  // The longest time between two heartbeats of a session. From kLeaseTerm on, failovers are due.
  std::atomic<Duration> longest_heartbeat_gap;
};

// Speaks a server's side of the controller and placement protocols, with configs but no data. Its
// replicas are degraded while the controller says that their peer is down. It makes no copies.
class SyntheticServer {
 public:
  SyntheticServer(EventLoop& loop, Network& network, const LeaderOptions& controller,
                  const LeaderOptions& placement, std::size_t index, FleetCounters& counters);

  void apply_config(const pb::VolumeConfig& config);
  [[nodiscard]] const pb::NodeDescription& get_description() const { return description_; }

  void start();
  // Closes the connections, like a killed process.
  void stop();
  // Cuts or heals the replication links of 30% of the servers.
  void set_links_cut(bool is_cut);
  // Counts the volumes that would fail over if the servers from index `begin` to before `end`
  // failed.
  [[nodiscard]] std::int64_t count_failovers(std::size_t begin, std::size_t end) const;

 private:
  struct SyntheticReplica {
    std::uint64_t version = 0;
    Epoch epoch;
    NodeId peer_id;
    std::uint64_t size_bytes = 0;
    bool is_primary = false;
    std::optional<Time> degraded_at;
    std::uint64_t segmented_volume_id = 0;
  };

  void send_registration();
  void handle_controller_frame(const Frame& frame);
  void handle_lease(const pb::Lease& lease);
  void set_peer_down(NodeId peer_id, bool is_down);
  void end_controller_session();
  void send_heartbeat();
  void report_activity(pb::Heartbeat& heartbeat);
  void record_heartbeat_gap();
  [[nodiscard]] bool is_inventory_due() const;
  void handle_report_timer();
  void send_report();
  void list_degraded_replicas(pb::NodeReport& report) const;
  static void describe_replica(VolumeId id, const SyntheticReplica& replica,
                               pb::ReplicaReport& report);
  void handle_placement_frame(const Frame& frame);
  void end_placement_session();

  EventLoop& loop_;
  FleetCounters& counters_;
  pb::NodeDescription description_;
  absl::flat_hash_map<VolumeId, SyntheticReplica> replicas_;
  absl::btree_set<VolumeId> degraded_ids_;
  std::uint64_t provisioned_bytes_ = 0;

  pb::Heartbeat heartbeat_;
  std::array<Time, 64> heartbeat_times_{};  // Indexed by the number, modulo the size.
  std::optional<Time> lease_expires_at_;
  Duration activity_interval_ = kActivityInterval;
  Time activity_due_at_;
  bool has_reported_idle_pairs_ = false;
  Duration exit_watch_delay_{};
  ExitConnection exit_connection_;
  LeaderLink controller_;
  Timer heartbeat_timer_;
  std::optional<Time> heartbeat_flushed_at_;
  Timer flush_timer_;

  pb::NodeToPlacement report_message_;
  bool is_degraded_list_outdated_ = false;
  std::uint64_t report_number_ = 0;
  std::uint64_t applied_grants_number_ = 0;
  bool has_placement_reply_ = false;
  pb::Inventory inventory_;  // Empty if outdated.
  Time inventory_due_at_;
  LeaderLink placement_;
  Timer report_timer_;
};

}  // namespace bulkhead
