#pragma once

#include <map>
#include <set>

#include "sim/system/recovered_disk.h"
#include "sim/system/volume_model.h"
#include "sim/system/zone.h"

namespace bulkhead::sim {

// P1 and P3, judged by what is on the disks and in etcd, not by what the servers believe.
class DurabilityChecker {
 public:
  // Audits a volume's members whenever they change.
  DurabilityChecker(World& world, Verdict& verdict, Zone& zone);

  VolumeModel& add_volume(VolumeId id);
  void add_clone(VolumeId id, const VolumeModel& snapshot);
  [[nodiscard]] bool has_model(VolumeId id) const { return models_.contains(id); }
  VolumeModel& get_model(VolumeId id) { return models_.at(id); }

  // The write's data must have reached the durable media of both members of a committed config.
  void check_acknowledgement(const pb::VolumeConfig& volume, const VolumeModel::Write& write,
                             Duration start_time);
  // Call when a detach has succeeded. Some server of each of the volume's pairs must know of it.
  void check_fence(const pb::VolumeConfig& volume, std::uint64_t attachment_number);
  void set_acknowledgement_observer(std::function<void(VolumeId)> observer) {
    acknowledgement_observer_ = std::move(observer);
  }

  // Recovers a copy of the server's disk after a simulated power loss. Each volume that names the
  // server must have everything that its clients have had acknowledged or have read.
  void audit_server(ServerHost& server);

  // From now on, an audit accepts bad blocks on any server.
  void expect_bad_blocks() { may_have_bad_blocks_ = true; }
  // Call whenever the server's disk goes back.
  void record_rollback(const ServerHost& server);
  // Every acknowledged write of a live volume must be on some disk, whether or not of a member.
  void audit_last_copies();

  // Whether the run's restarts, rollbacks and promotions explain why `node_id` keeps a copy with
  // this record for an operator. Any other such copy is leaked space.
  [[nodiscard]] bool may_keep_copy(NodeId node_id, const pb::ReplicaRecord& record,
                                   bool has_later_writes) const;
  [[nodiscard]] bool has_acknowledged_write(VolumeId pair_id) const {
    return paired_times_.contains(pair_id) && paired_times_.at(pair_id) > Duration::zero();
  }
  [[nodiscard]] std::uint64_t get_audit_count() const { return audit_count_; }

 private:
  // The pairs of which it is or was a member, and the volumes that they are segments of.
  [[nodiscard]] std::set<VolumeId> list_served_volumes(const ServerHost& server) const;
  void handle_frame(const SentFrame& frame);
  void check_rebuilt_record(const pb::VolumeRecord& record, const pb::VolumeRecord& previous);
  void check_seal(const pb::VolumeRecord& record, const pb::VolumeRecord& previous);
  void record_removal(const Zone::RecordHistory& history);
  void handle_record(const Zone::RecordHistory& history);
  void audit_shard(ServerHost& server, std::size_t shard_index);
  void audit_replica(RecoveredDisk& disk, const ServerHost& server, const pb::VolumeRecord& record);

  World& world_;
  Verdict& verdict_;
  Zone& zone_;
  std::function<void(VolumeId)> acknowledgement_observer_;
  std::map<VolumeId, VolumeModel> models_;  // By volume. The other members are by pair.
  // The number of restores of etcd before each volume's latest record.
  std::map<VolumeId, std::uint64_t> restore_counts_;
  // Removed members that a rebuild has named again, because the victim had lost their replacement.
  std::set<std::pair<VolumeId, std::string>> reinstated_members_;
  // The nodes that a cutover which may have lacked proof has removed.
  std::set<std::pair<VolumeId, NodeId>> unproven_removals_;
  // The start of each volume's latest acknowledged write. Its members were paired after that.
  std::map<VolumeId, Duration> paired_times_;
  // A disk, etcd or a promotion may have dropped a cutover or a write of these.
  std::set<VolumeId> forkable_ids_;
  std::set<std::string> rolled_back_servers_;
  std::uint64_t audit_count_ = 0;
  bool may_have_bad_blocks_ = false;
};

}  // namespace bulkhead::sim
