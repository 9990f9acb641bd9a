#pragma once

#include <optional>

#include "controller/admin_service.h"
#include "controller/nodes/feature_level_raiser.h"
#include "controller/nodes/witness_releaser.h"
#include "controller/rebuild/zone_rebuilder.h"
#include "controller/schedules/schedule_service.h"
#include "controller/state/zone_loader.h"

namespace bulkhead {

// Everything that a controller holds only while it leads. It loads the zone, waits out the previous
// leader's leases, and then serves, or rebuilds the records if etcd has lost some.
class LeaderTerm {
 public:
  LeaderTerm(Runtime& runtime, Network& network, Etcd& etcd, LeaderElection& election,
             NodeListener& listener, LeaderOptions placement,
             std::unique_ptr<VolumeFollower> follower, std::size_t backlog_queue_size,
             std::uint64_t max_clones_per_holder, const pb::ZoneIdentity& identity);

  [[nodiscard]] bool is_ready() const { return admin_ || rebuilder_; }
  // Only when it is ready.
  void handle_call(const AdminCallPointer& call);
  // Spares the follower a load of all records, if it can. Only destruction may follow.
  void pass_volumes_to(VolumeFollower& follower);

  [[nodiscard]] const ZoneState& get_zone() const { return zone_; }
  [[nodiscard]] NoticeList& get_notices() { return zone_.notices; }
  [[nodiscard]] ConfigManager::Counters get_counters() const {
    return configs_ ? configs_->get_counters() : ConfigManager::Counters();
  }
  [[nodiscard]] std::size_t count_schedules(pb::ScheduleStatus::State state) const {
    return schedules_ ? schedules_->count_schedules(state) : 0;
  }

 private:
  void handle_loaded(const Status& status);
  void confirm_load();
  void start_services();
  void control_rebuild(const AdminCallPointer& call);
  // `scope` is the value of kRebuildKey.
  void request_rebuild(std::string scope, Callback on_stored = {});
  // The next term, here or on the standby, starts from what etcd holds.
  void end_term(Duration delay = Duration::zero());

  Runtime& runtime_;
  Network& network_;
  Etcd& etcd_;
  LeaderElection& election_;
  const LeaderOptions placement_;
  const Time started_at_;
  ZoneState zone_;
  NodeListener& listener_;
  ZoneLoader loader_;
  bool is_loaded_ = false;
  std::optional<ZoneRebuilder> rebuilder_;
  std::optional<NodeService> nodes_;
  std::optional<ConfigManager> configs_;
  std::optional<AdminService> admin_;
  std::optional<FeatureLevelRaiser> feature_level_raiser_;
  std::optional<WitnessReleaser> witnesses_;
  std::optional<ScheduleService> schedules_;
  Timer timer_;
};

}  // namespace bulkhead
