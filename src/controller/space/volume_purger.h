#pragma once

#include "controller/nodes/config_manager.h"
#include "controller/nodes/node_service.h"
#include "controller/space/purge_selector.h"
#include "controller/space/revert_claims.h"
#include "protocol/placement.pb.h"
#include "protocol/rpc_client.h"
#include "protocol/timing.h"

namespace bulkhead {

// Commits the tombstones of soft-deleted volumes: after kUndeletePeriod, or when their space is
// needed. Until then, servers and placement take them for detached volumes. See
// docs/using/undelete.md.
class VolumePurger {
 public:
  static constexpr Duration kSpaceSettlingTime = 3 * kReportInterval;

  // Members' continued refusal of one allocation.
  struct Refusal {
    std::optional<Time> first_refused_at;
    Time final_at;
  };

  VolumePurger(Runtime& runtime, Network& network, LeaderOptions placement, ZoneState& zone,
               NodeService& nodes, ConfigManager& configs);

  [[nodiscard]] bool has_candidates() const;
  // See PurgeSelector::limit_free_space().
  [[nodiscard]] PurgeSelector make_selector(bool counts_reservations = false) const;
  [[nodiscard]] std::uint64_t get_recovery_demand() const {
    return status_.recovery_demand_bytes();
  }
  // Call after each tombstone. Placement's figures include it only from `get_settling_time()`.
  void record_deletion() { settles_at_ = runtime_.get_time() + kSpaceSettlingTime; }
  [[nodiscard]] Time get_settling_time() const { return settles_at_; }
  // Whether each shard of the node's disk has stored the tombstones that were published until
  // `time`.
  [[nodiscard]] bool has_applied_purges(NodeId node_id, Time time) const;
  // Call each time that `node_ids` still refuse. False while a purge may yet give them the space.
  bool is_refusal_final(Refusal& refusal, const std::vector<NodeId>& node_ids) const;
  // Skips a volume that is restored meanwhile.
  void purge_volumes(const std::set<VolumeId>& ids, const char* reason, Callback on_done);
  // These purge only if that gives all members of the volume the space. They return whether purges
  // are providing it, and the caller then asks again later.
  bool make_room_for_snapshot(const pb::VolumeRecord& volume);
  bool make_room_for_revert(const pb::VolumeRecord& volume);  // That a member has just refused.
  [[nodiscard]] bool is_making_room(VolumeId id) const { return room_requests_.contains(id); }
  RevertClaims& get_revert_claims() { return revert_claims_; }
  // Bounds the records that a tenant can leave behind, by purging its oldest.
  void enforce_count_limit(const std::string& tenant, const pb::Quota& quota);

  // For a volume that is deleted now. No step of the clock within this term makes it expire early.
  [[nodiscard]] WallTime get_deletion_time() const {
    return std::max(runtime_.get_wall_time(), get_unstepped_time());
  }

 private:
  // The purges for one volume's snapshot or revert, until its members can use the space.
  struct RoomRequest {
    explicit RoomRequest(Runtime& runtime) : timer(runtime) {}

    bool is_for_revert = false;
    std::set<NodeId> node_ids;
    Timer timer;
  };

  [[nodiscard]] double get_zone_ratio() const { return zone_ratio_.value_or(1); }
  // False while the node may seem full only because it has not received the zone's ratio.
  [[nodiscard]] bool is_shortage_reliable(NodeId node_id) const;
  [[nodiscard]] bool has_live_member(const std::string& server_name) const;
  [[nodiscard]] std::set<NodeId> list_member_ids(const pb::VolumeRecord& volume) const;
  bool start_room_request(const pb::VolumeRecord& volume, const PurgeSelector& selector,
                          bool is_for_revert);
  void poll_room_request(VolumeId id, Time purged_at);
  void update_volume(const pb::VolumeRecord& record);
  [[nodiscard]] WallTime get_unstepped_time() const {
    return wall_start_time_ + (runtime_.get_time() - started_at_);
  }
  void schedule_scan(Duration delay);
  void purge_expired_volumes();
  void poll_recovery();
  void purge_for_waiters();
  [[nodiscard]] bool has_absent_target(const pb::VolumeRecord& pair, std::uint64_t size_bytes,
                                       const std::set<std::string_view>& source_racks) const;
  void select_for_copies(PurgeSelector& selector, bool is_for_deleted_volumes) const;
  void select_for_writes(PurgeSelector& selector) const;
  void select_for_fetches(PurgeSelector& selector) const;

  Runtime& runtime_;
  ZoneState& zone_;
  NodeService& nodes_;
  ConfigManager& configs_;
  RpcClient<pb::PlacementRequest, pb::PlacementReply> placement_;
  std::set<std::string> excluded_servers_;
  std::set<std::string> draining_servers_;  // Of those.
  pb::RecoveryStatus status_;               // Of the last poll.
  std::optional<double> zone_ratio_;  // Of the last answered poll, while there are candidates.
  bool has_poll_failed_ = false;
  Time polled_at_ = Time::min();
  // An earlier leader's last deletion may be recent.
  Time settles_at_ = runtime_.get_time() + kSpaceSettlingTime;
  const Time started_at_ = runtime_.get_time();
  const WallTime wall_start_time_ = runtime_.get_wall_time();
  absl::flat_hash_map<NodeId, Time> purge_times_;  // Of the last tombstone of a member.
  std::map<VolumeId, RoomRequest> room_requests_;
  RevertClaims revert_claims_{runtime_, zone_};
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
