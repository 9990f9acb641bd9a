#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/admin_server.h"
#include "controller/nodes/config_manager.h"
#include "controller/snapshots/clone_planner.h"
#include "controller/snapshots/snapshot_reconciler.h"
#include "controller/space/space_planner.h"
#include "controller/state/record_quota.h"
#include "controller/volumes/operation_reconciler.h"
#include "controller/volumes/segment_reconciler.h"

namespace bulkhead {

// Executes the calls of admin.proto. Replies are linearizable: each follows either a fenced commit
// or a leadership check. Only a successful Locate, which is a hint, needs neither. The calls that
// create, change and locate volumes, and those about the zone, each have a file admin_*.cc.
class AdminService {
 public:
  AdminService(Runtime& runtime, Network& network, LeaderOptions placement,
               LeaderElection& election, ZoneState& zone, NodeService& nodes,
               ConfigManager& configs);

  void handle_call(const AdminCallPointer& call);
  // Completes a decision about a rebuild. Servers store a detach while it is pending, so a rebuilt
  // record names the fenced host again until the members have confirmed the fence once more.
  void reply_after_fences(const AdminCallPointer& call);
  void reply_after_confirmation(const AdminCallPointer& call, Result<pb::ControllerReply> reply);

 private:
  // What a tenant's unfinished creates and resizes will add.
  struct Reservation {
    std::uint64_t volume_count = 0;
    std::uint64_t size_bytes = 0;
    std::uint64_t segment_count = 0;  // Besides each volume's first.
  };
  using VolumeName = std::pair<std::string, std::string>;  // Tenant and name.

  void create_volume(const AdminCallPointer& call);
  void place_volume(const AdminCallPointer& call, const pb::VolumeRecord& record,
                    std::vector<CloneSource> sources, Reservation reservation);
  // Gives `record` its key, and a clone the layout of its source. Only a clone has sources.
  Result<std::vector<CloneSource>> plan_content(const pb::ControllerRequest& request,
                                                pb::VolumeRecord& record) const;
  void reply_with_snapshots(const AdminCallPointer& call);
  [[nodiscard]] Result<const pb::VolumeRecord*> find_source_volume(
      const pb::ControllerRequest& request) const;
  void finish_create(const AdminCall& call, Reservation reservation);
  void release_name(const VolumeName& name);
  void change_volume(const AdminCallPointer& call, const SpacePlanner::Plan& plan = {});
  void refuse_change(const AdminCallPointer& call, const pb::VolumeRecord& record,
                     const Status& error);
  void wait_for_snapshot_deletion(const AdminCallPointer& call, VolumeId id,
                                  const std::function<void()>& on_done);
  void refuse_growth(const AdminCallPointer& call, const Status& error);
  // Commits a volume's record, and calls back once its segments' records have followed it.
  void commit_volume(pb::VolumeRecord record, RecordWriter::Priority priority, Callback on_done);
  void handle_group_call(const AdminCallPointer& call);
  void create_group(const AdminCallPointer& call);
  // `parts` are the call's requests to each volume, and `volumes` the records that they have
  // planned.
  void start_group(const AdminCallPointer& call, const std::vector<pb::ControllerRequest>& parts,
                   std::vector<pb::VolumeRecord> volumes);
  void wait_for_group(const AdminCallPointer& call,
                      const std::vector<pb::ControllerRequest>& parts);
  // A deletion or a revert, as one call to each volume.
  // Commits the result of plan_group_revert(), and then continues the call.
  void mark_group_volumes(const AdminCallPointer& call, const pb::ControllerRequest& part,
                          std::vector<pb::VolumeRecord> volumes);
  void change_group(const AdminCallPointer& call, bool has_marked_volumes = false);
  void wait_for_snapshot_space(const AdminCallPointer& call, const char* cause);
  void complete_change(const AdminCallPointer& call, VolumeId id, bool has_committed);
  // Replies with the error unless the volume's record would outlive a loss of etcd.
  void wait_until_stored(const AdminCallPointer& call, VolumeId id, const char* action,
                         const std::function<void()>& on_done);
  // Likewise for every pair of a new volume.
  void wait_until_created(const AdminCallPointer& call, VolumeId id,
                          const std::function<void()>& on_done);
  // Calls back once no earlier attachment, and no pair that a promotion has replaced, can serve.
  void wait_for_fences(const AdminCallPointer& call, VolumeId id, Callback on_done);
  // Replies with the error if the operation fails or stays pending.
  void wait_for_operation(const AdminCallPointer& call, VolumeId id, OperationReconciler::Kind kind,
                          Callback on_done);
  void locate_volume(const AdminCallPointer& call);
  // Takes one step, and then locates the volume again.
  void grant_write_access(const AdminCallPointer& call, const pb::VolumeRecord& current);
  void handle_kept_copy_call(const AdminCallPointer& call);
  void resolve_conflicts(const AdminCallPointer& call);
  // Replies once `is_applied`, or with `pending_reason` shortly before the deadline.
  void wait_for_servers(const AdminCallPointer& call, const std::function<bool()>& is_applied,
                        const char* pending_reason);
  // For a client that has seen a lost handover. Then locates the volume again.
  void raise_attachment_number(const AdminCallPointer& call, VolumeId id);
  [[nodiscard]] bool has_latest_attachment(const pb::VolumeRecord& record) const;
  // `is_known_to_run` means that a node of the server has answered since the call arrived.
  void remove_server(const AdminCallPointer& call, bool is_known_to_run = false);
  void set_default_layout(const AdminCallPointer& call);
  void set_zone_encryption(const AdminCallPointer& call);
  // `value` is a part of the call's request. `setting` takes it once etcd has.
  void store_setting(const AdminCallPointer& call, const char* key,
                     const google::protobuf::Message& value, google::protobuf::Message& setting);
  void synchronize_revocations(const AdminCallPointer& call);

  [[nodiscard]] Result<const pb::VolumeRecord*> find_volume(
      const pb::ControllerRequest& request) const;
  [[nodiscard]] Status check_quota(const pb::Quota& quota, const std::string& tenant,
                                   Reservation addition) const;
  void add_reservation(const std::string& tenant, Reservation reservation);
  void remove_reservation(const std::string& tenant, Reservation reservation);
  [[nodiscard]] pb::ControllerReply make_volume_reply(const pb::ControllerRequest& request,
                                                      const pb::VolumeRecord& record) const;
  static Duration get_wait_timeout(const AdminCall& call);
  VolumeId draw_volume_id(bool is_segmented);
  std::string draw_secret();

  Runtime& runtime_;
  LeaderElection& election_;
  ZoneState& zone_;
  NodeService& nodes_;
  ConfigManager& configs_;
  VolumePurger purger_;
  SpacePlanner space_;
  ClonePlanner clones_{runtime_, zone_, nodes_, space_};
  HintManager hints_{runtime_, zone_, nodes_, configs_};
  OperationReconciler operations_;
  SegmentReconciler segments_;
  SnapshotReconciler snapshots_{runtime_, zone_,   nodes_,
                                configs_, purger_, [this] { return draw_secret(); }};
  // For each name that a create, rename or undelete is taking, the later changes that address it.
  std::map<VolumeName, std::vector<AdminCallPointer>> claimed_names_;
  // The name that each create under way has claimed, by the fingerprint of its idempotency key.
  std::map<std::uint64_t, VolumeName> creating_names_;
  std::map<std::string, Reservation> reservations_;
  RecordWriteLimiter write_limiter_;
  bool is_storing_setting_ = false;
  CallbackScope scope_;
};

}  // namespace bulkhead
