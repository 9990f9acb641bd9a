#pragma once

#include <vector>

#include "sim/system/faults/fault_context.h"

namespace bulkhead::sim {

// A run has only one of the last two, so that every block keeps a good copy.
enum class DataLoss {
  kNone,
  kOnVictim,   // One server may lose anything.
  kScattered,  // Each server may lose its own share of the volumes' blocks.
};

// A kind's part in a FaultSequence.
enum class Stage {
  kNone,
  kMove,    // It takes a replica off its target, without losing any state.
  kForget,  // It makes a disk, etcd or the zone's processes lose recent state.
};

struct FaultKind {
  const char* name;
  void (*inject)(FaultContext& context, Host& target);
  bool needs_server = false;  // `target` is a ServerHost.
  // Scales the probability that a run enables the kind. Low for one that suspends other checks.
  double frequency = 1;
  DataLoss data_loss = DataLoss::kNone;
  Stage stage = Stage::kNone;
};

// Each is defined in the file of its name.
std::vector<FaultKind> list_clock_faults();
std::vector<FaultKind> list_connection_faults();
std::vector<FaultKind> list_crash_faults();
std::vector<FaultKind> list_disk_damage_faults();
std::vector<FaultKind> list_disk_io_faults();
std::vector<FaultKind> list_disk_replacement_faults();
std::vector<FaultKind> list_etcd_loss_faults();
std::vector<FaultKind> list_etcd_request_faults();
std::vector<FaultKind> list_operator_faults();
std::vector<FaultKind> list_partition_faults();
std::vector<FaultKind> list_relay_faults();
std::vector<FaultKind> list_pause_faults();

}  // namespace bulkhead::sim
