#pragma once

#include <map>
#include <set>

#include "sim/system/volume_model.h"
#include "sim/system/zone.h"

namespace bulkhead::sim {

// P1 and P3, judged by what is on the disks and in etcd, not by what the servers believe.
class DurabilityChecker {
 public:
  // Audits a volume's members whenever they change.
  DurabilityChecker(World& world, Verdict& verdict, Zone& zone);

  VolumeModel& add_volume(VolumeId id, std::uint64_t max_size);

  // The write's data must have reached the durable media of both members of a committed config.
  void check_acknowledgement(VolumeId id, const VolumeModel::Write& write);

  // Recovers a copy of the server's disk after a simulated power loss. Each volume that names the
  // server must have everything that its clients have had acknowledged or have read.
  void audit_server(ServerHost& server);
  [[nodiscard]] bool has_reinstated_members() const { return !reinstated_members_.empty(); }
  [[nodiscard]] std::uint64_t get_audit_count() const { return audit_count_; }

 private:
  void handle_frame(const SentFrame& frame);
  void check_rebuilt_record(const pb::VolumeRecord& record, const pb::VolumeRecord& previous);
  void handle_record(const Zone::RecordHistory& history);
  void audit_replica(World& world, const ServerHost& server, Store* store,
                     const pb::VolumeRecord& record);

  World& world_;
  Verdict& verdict_;
  Zone& zone_;
  std::map<VolumeId, VolumeModel> models_;
  // The number of restores of etcd before each volume's latest record.
  std::map<VolumeId, std::uint64_t> restore_counts_;
  // Removed members that a rebuild has named again, because the victim had lost their replacement.
  std::set<std::pair<VolumeId, std::string>> reinstated_members_;
  std::uint64_t audit_count_ = 0;
};

}  // namespace bulkhead::sim
