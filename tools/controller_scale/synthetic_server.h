#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>

#include "protocol/membership.pb.h"
#include "protocol/timing.h"
#include "server/exit_connection.h"
#include "tools/controller_scale/synthetic_reporter.h"

namespace bulkhead {

// Speaks a server's side of the controller and placement protocols, with configs but no data. Every
// volume has a writer, which waits from the moment that its pair degrades. A copy takes its round
// trips and the time of its missing bytes at the granted rate, and then proposes its cutover.
class SyntheticServer {
 public:
  struct Options {
    LeaderOptions controller;
    LeaderOptions placement;
    bool watches_exit = true;  // Whether it opens the controller's second connection.
  };

  SyntheticServer(EventLoop& loop, Network& network, const Options& options, std::size_t index,
                  FleetContext& fleet);

  void apply_config(const pb::VolumeConfig& config);
  void add_standby(PairId id, std::uint64_t size_bytes);
  [[nodiscard]] const pb::NodeDescription& get_description() const { return description_; }
  [[nodiscard]] NodeId get_node_id() const { return NodeId(description_.member().node_id()); }

  void start();
  // Closes the connections, like a killed process.
  void stop();
  // Falls silent until stop(), like a machine without power.
  void freeze();
  // Call when the server would notice the change.
  void set_link_fault(const LinkFault& fault);
  [[nodiscard]] std::int64_t count_primaries() const;
  [[nodiscard]] std::int64_t count_pairs_with_domain(std::size_t domain_index) const;
  PhaseTimes take_phase_times() { return std::exchange(phase_times_, {}); }

 private:
  struct Replica {
    std::uint64_t version = 0;
    Epoch epoch;
    NodeId peer_id;
    std::uint64_t size_bytes = 0;
    std::uint64_t segmented_volume_id = 0;
    std::optional<Time> degraded_at;
    bool is_primary = false;
    std::uint8_t recorded_phases = 0;  // A bit for each Phase of the current degradation.
  };
  struct Candidate {
    std::uint64_t size_bytes = 0;
    bool is_standby = true;
    bool has_data = false;
    bool has_consistent_prefix = false;
    bool is_complete = false;
    bool is_seeded = false;  // No copy has continued it yet.
  };
  struct Copy {
    enum class Step : std::uint8_t { kListing, kUnreachable, kCopying, kCaughtUp, kSealed };
    NodeId target_id;
    std::uint64_t rate = 0;
    std::uint64_t event_number = 0;  // Only the copy's latest event is valid.
    double remaining_bytes = 0;      // At `updated_at`.
    Time updated_at;
    bool is_standby = false;
    Step step = Step::kListing;
  };

  // synthetic_server.cc: the session with the controller.
  void send_registration();
  void handle_controller_frame(const Frame& frame);
  void handle_lease(const pb::Lease& lease);
  void end_controller_session();
  void send_heartbeat();
  void report_activity(pb::Heartbeat& heartbeat);
  void record_heartbeat_gap();
  void remove_replica(PairId id);
  [[nodiscard]] bool can_reach(NodeId peer_id) const;
  void update_degradations();
  void update_degradation(PairId id, Replica& replica);
  void add_condition(PairId id, const Replica& replica);
  void record_phase(Phase phase, Replica& replica);

  // synthetic_copies.cc: copies, and what reports say.
  void update_copy(PairId id);
  void end_copy(PairId id);
  void set_copy_step(PairId id, Copy& copy, Copy::Step step);
  void schedule_copy_event(PairId id, Duration delay, void (SyntheticServer::*handler)(PairId));
  void list_chunks(PairId id);
  void report_unreachable_target(PairId id);
  void continue_copy(PairId id);
  void finish_pass(PairId id);
  void propose_cutover(PairId id);
  // As a target. Returns the bytes that it lacks.
  std::uint64_t begin_candidate(PairId id, std::uint64_t size_bytes, bool is_standby);
  void finish_candidate(PairId id);
  void remove_candidate(PairId id);
  [[nodiscard]] double compute_remaining_bytes(const Copy& copy) const;
  void fill_report(pb::NodeReport& report) const;
  void describe_pair(PairId id, ReportEncoder::Section section, PairEntries& entries) const;
  [[nodiscard]] pb::ReplicaReport describe_replica(PairId id, const Replica& replica) const;
  [[nodiscard]] std::vector<PairId> list_pair_ids() const;

  EventLoop& loop_;
  FleetContext& fleet_;
  FleetCounters& counters_;
  const bool watches_exit_;
  const pb::NodeDescription description_;
  bool is_running_ = false;
  absl::flat_hash_map<PairId, Replica> replicas_;
  absl::flat_hash_map<PairId, Candidate> candidates_;
  absl::flat_hash_map<PairId, Copy> copies_;
  std::uint64_t last_event_number_ = 0;
  std::uint64_t provisioned_bytes_ = 0;
  LinkFault link_fault_;
  absl::flat_hash_set<NodeId> down_peer_ids_;  // According to the controller.
  std::vector<std::uint64_t> unreachable_ids_;
  PhaseTimes phase_times_;

  pb::Heartbeat heartbeat_;
  std::array<Time, 64> heartbeat_times_{};  // Indexed by the number, modulo the size.
  bool is_registered_ = false;
  std::uint32_t feature_level_ = 0;
  std::optional<Time> lease_expires_at_;
  Duration activity_interval_ = kActivityInterval;
  Time activity_due_at_;
  bool has_reported_idle_pairs_ = false;
  Duration exit_watch_delay_{};
  ExitConnection exit_connection_;
  LeaderLink controller_;
  PeriodicSender heartbeats_;
  std::optional<Time> heartbeat_flushed_at_;
  Timer flush_timer_;
  SyntheticReporter reporter_;
};

}  // namespace bulkhead
