#pragma once

#include <optional>
#include <vector>

#include "sim/system/tenant.h"

namespace bulkhead::sim {

// Loses the zone's etcd and follows docs/operating/etcd-recovery.md: it restores a backup, decides
// what the rebuild leaves in doubt, and deletes the volumes whose create or purge had not returned.
class EtcdRestorer {
 public:
  EtcdRestorer(Workload& workload, const ServerHost& victim);

  // Does nothing and returns false while the records are being rebuilt, or lack a server.
  bool take_backup();
  // Kills the control plane and replaces etcd's content by the backup. Does nothing and returns
  // false without a backup, or if that would lose what only etcd knows: see can_rebuild().
  bool restore_backup();
  // Likewise, but as `etcd restore --without-backup`.
  bool erase_etcd();

 private:
  struct Backup {
    std::vector<Etcd::Operation> operations;
    std::uint64_t rollback_count = 0;  // The victim's.
  };

  bool replace_etcd(const Backup& backup);
  [[nodiscard]] bool can_rebuild(const Backup& backup) const;
  void decide_rebuild();
  [[nodiscard]] bool have_all_servers_reported() const;
  void send_decision(pb::ControlRebuild::Action action, VolumeId id);
  void check_revival(VolumeId id);
  void delete_volume(const pb::VolumeRecord& record);

  Workload& workload_;
  Zone& zone_;
  const ServerHost& victim_;
  std::optional<Backup> backup_;
};

}  // namespace bulkhead::sim
