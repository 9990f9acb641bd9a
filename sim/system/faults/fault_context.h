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
  // Cuts the power of the victim and of a random subset of the other servers, and starts them
  // later.
  void crash_servers_with_victim();
  // The servers of a random volume's latest config, or nothing before the first volume.
  std::vector<ServerHost*> draw_members();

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

 private:
  std::map<std::uint64_t, Callback> undo_callbacks_;
  std::uint64_t undo_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace bulkhead::sim
