#pragma once

#include <span>
#include <vector>

#include "placement/copy_planner.h"
#include "placement/domain_spreader.h"
#include "placement/evacuator.h"
#include "placement/grant_encoder.h"
#include "placement/link_share.h"
#include "placement/rebalancer.h"
#include "placement/reboot_planner.h"
#include "placement/rejoin_planner.h"
#include "placement/report_sequencer.h"
#include "placement/snapshot_planner.h"
#include "placement/standby_planner.h"
#include "placement/volume_placer.h"

namespace bulkhead::placement {

// All decisions of one leader's term, as a state machine without I/O or clock. After any input,
// call advance(), then send issue_grants() to each of take_changed_nodes().
class Scheduler {
 public:
  struct Totals {
    std::uint64_t copied_bytes = 0;
    std::uint64_t rejoin_bytes = 0;
    bool operator==(const Totals&) const = default;
  };

  // Grants nothing until those of the leader that was replaced at `elected_at` have expired.
  Scheduler(const Policy& policy, std::uint64_t seed, Time elected_at);
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  void set_settings(const Settings& settings, Time now);
  void set_registered_nodes(std::span<const pb::NodeDescription> descriptions);
  // Continues the counters of earlier leaders.
  void add_totals(const Totals& totals);

  // Begins a session.
  NodeIndex add_node(const pb::NodeDescription& description);
  void handle_report(NodeIndex index, const pb::NodeReport& report, Time now);
  void handle_disconnect(NodeIndex index, Time now);

  Result<pb::Placed> place_volume(const pb::PlaceVolume& request, Time now);
  // Moves the volume first if a member lacks the space, and is pending until then.
  Status reserve_growth(const pb::ReserveGrowth& request, Time now);
  void release_space(const pb::ReleaseSpace& request) { placer_.release_space(request); }
  // Does nothing if the server has no replica of the volume, or if that cannot move now.
  void move_volume(const pb::MoveVolume& request, Time now);

  // Does the work that is due, and returns when more will be. See Network::get_receive_delay().
  Time advance(Time now, Duration receive_delay = {});
  std::vector<NodeIndex> take_changed_nodes();
  // The report must have arrived, at `received_at`, before a successful leadership check began.
  void issue_grants(NodeIndex index, std::uint64_t report_number, Time received_at,
                    pb::Grants& grants);
  pb::Grants issue_grants(NodeIndex index, std::uint64_t report_number, Time received_at) {
    pb::Grants grants;
    issue_grants(index, report_number, received_at, grants);
    return grants;
  }

  [[nodiscard]] const ZoneMap& get_zone() const { return zone_; }
  [[nodiscard]] const RecoveryQueue& get_queue() const { return queue_; }
  [[nodiscard]] const TaskTracker& get_tracker() const { return tracker_; }
  [[nodiscard]] const GrantLedger& get_ledger() const { return ledger_; }
  [[nodiscard]] const CopyPlanner& get_planner() const { return planner_; }
  [[nodiscard]] const RebootPlanner& get_reboots() const { return reboots_; }
  [[nodiscard]] const VolumePlacer& get_placer() const { return placer_; }
  [[nodiscard]] const StandbyHoldDown& get_standby_hold_down() const { return standby_hold_down_; }
  [[nodiscard]] const Settings& get_settings() const { return settings_; }
  // The degraded volumes, integrated over this leader's term.
  [[nodiscard]] double get_exposure_seconds() const { return exposure_seconds_; }
  [[nodiscard]] const Totals& get_totals() const { return totals_; }
  [[nodiscard]] const BandwidthLimits& get_limits() const { return limits_; }
  // These three are in bytes per second. Rejoins and repairs use their share without a grant.
  [[nodiscard]] std::uint64_t get_budget() const { return resolve_rate(settings_.budget); }
  [[nodiscard]] std::optional<std::uint64_t> get_copy_limit() const;
  [[nodiscard]] std::uint64_t get_rejoin_share() const { return rejoin_share_; }
  [[nodiscard]] bool is_waiting_for_old_grants() const { return grants_start_at_.has_value(); }

 private:
  [[nodiscard]] std::uint64_t resolve_rate(const Budget& rate) const;
  bool move_for_growth(const pb::ReserveGrowth& request, Time now);
  void update_limits();
  void update_node_caps();
  void count_bytes(NodeIndex index, const pb::NodeReport& report);
  void apply_report(Node& node, const pb::NodeReport& report, Time now);
  void handle_silence(Node& node, Time now);
  void check_nodes(Time now, Duration receive_delay);
  void plan_moves(Time now);
  void sweep_nodes(Time now);
  void finish_sweep(Time now);
  [[nodiscard]] bool may_rebalance(Time now) const;
  void mark_plan_outdated() { is_plan_outdated_ = is_foreground_plan_outdated_ = true; }
  void plan_copies(bool includes_background, Time now);
  [[nodiscard]] Time get_next_plan_time() const;

  const bool is_naive_;
  const Policy policy_;
  Settings settings_;
  ZoneMap zone_;
  RecoveryQueue queue_{policy_};
  GrantLedger ledger_;
  ReportSequencer sequencer_;
  GrantEncoder grant_encoder_{zone_, ledger_};
  Outbox outbox_;
  NodeSelector selector_;
  StandbyHoldDown standby_hold_down_;
  TaskTracker tracker_{zone_, queue_, ledger_, policy_, settings_};
  CopyPlanner planner_{zone_, queue_, tracker_, selector_, ledger_, policy_};
  RejoinPlanner rejoins_{zone_};
  SnapshotPlanner snapshots_;
  MoveRegistry moves_{zone_, queue_, tracker_, outbox_};
  Evacuator evacuator_{zone_, queue_, moves_, selector_, policy_};
  DomainSpreader spreader_{zone_, queue_, moves_, selector_, policy_};
  RebootPlanner reboots_{zone_, moves_, settings_};
  Rebalancer rebalancer_{zone_, queue_, moves_, policy_};
  StandbyPlanner standbys_{
      zone_, queue_, tracker_, moves_, selector_, outbox_, standby_hold_down_, policy_, settings_};
  VolumePlacer placer_{zone_, queue_, selector_, standbys_, policy_};

  BandwidthLimits limits_;
  std::uint64_t rejoin_share_ = 0;
  std::vector<Grant> rejoin_plan_;
  bool are_limits_outdated_ = true;
  bool is_foreground_plan_outdated_ = false;
  bool is_plan_outdated_ = false;
  LinkShare link_share_;
  std::vector<std::optional<std::uint64_t>> node_wire_bytes_;  // By NodeIndex, as last reported.
  Totals totals_;
  std::vector<std::optional<Totals>> node_totals_;  // By NodeIndex, as last reported.

  // The silent nodes whose degraded replicas are still in tasks.
  absl::btree_set<NodeIndex> retained_nodes_;
  Duration figure_interval_{};

  std::optional<Time> grants_start_at_;
  double exposure_seconds_ = 0;
  Time advanced_at_;
  Time last_degraded_at_;
  Time next_check_at_;
  Time next_moves_at_;
  Time next_sweep_step_at_;
  Time next_sweep_at_;
  NodeIndex swept_count_ = 0;
  bool has_swept_ = false;
  StandbySlice next_slice_;
  Time next_plan_at_;
  Time next_foreground_plan_at_;
};

}  // namespace bulkhead::placement
