#pragma once

#include <map>

#include "sim/system/disk_damager.h"
#include "sim/system/etcd_restorer.h"
#include "sim/system/zone_operator.h"

namespace bulkhead::sim {

// What faults act on, and the undo actions of the faults that are in effect.
class FaultContext {
 public:
  explicit FaultContext(Workload& run_workload);

  // Runs `undo` after a random duration, or at stop().
  void undo_later(Callback undo);
  void undo_after(Duration duration, Callback undo);
  void start_later(Host& host);
  // Runs `inject` right after the next acknowledgement of a write on the victim, unless the faults
  // stop or a later call replaces it first.
  void inject_after_write(Callback inject) { inject_after_write_ = std::move(inject); }
  // Crashes the victim, some other servers and perhaps the agents. All start again later.
  void crash_hosts_with_victim();
  // The servers of a random volume's latest config, or nothing before the first volume.
  std::vector<ServerHost*> draw_members();
  // The focused volume while it exists, otherwise a random live one, or null.
  const Zone::RecordHistory* draw_volume();
  // Either the members of a volume, or a random subset.
  std::vector<ServerHost*> draw_correlated_servers();

  // Undoes every fault. From then on, an undo action runs at once.
  void stop();

  Workload& workload;
  World& world;
  Zone& zone;
  Fabric& fabric;
  Random random;
  DiskDamager damager;
  EtcdRestorer restorer;
  ZoneOperator zone_operator;
  VolumeId focused_volume_id;  // 0 unless a FaultSequence runs.

 private:
  void handle_acknowledgement(VolumeId id);

  Callback inject_after_write_;
  std::map<std::uint64_t, Callback> undo_callbacks_;
  std::uint64_t undo_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace bulkhead::sim
