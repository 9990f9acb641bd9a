#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim/system/fault_sequence.h"
#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {

// Injects faults at random times, and right after the protocol's critical messages. Each run
// enables its own subset of the kinds (swarm testing), so that no kind hides another.
class FaultInjector {
 public:
  // Uses the kinds in `kind_names`, or a random subset if it is empty.
  FaultInjector(Workload& workload, const std::vector<std::string>& kind_names);

  static std::vector<std::string> list_kind_names();

  // Begins the random faults.
  void start();
  // The target is the primary of a random volume.
  void inject_named_fault(const std::string& kind_name);
  // Undoes every fault, except that the victim may stay away for good.
  void stop();

  DiskDamager& get_damager() { return context_.damager; }
  EtcdRestorer& get_restorer() { return context_.restorer; }
  ZoneOperator& get_operator() { return context_.zone_operator; }
  [[nodiscard]] std::uint64_t get_fault_count() const { return fault_count_; }
  // Whether the operator's changes of server modes have been undone too.
  [[nodiscard]] bool is_stopped() const { return !context_.zone_operator.is_changing_mode(); }

 private:
  // In a run that scatters bad blocks over all servers. Returns whether this is one.
  bool exclude_victim_faults();
  void schedule_random_fault();
  void schedule_triggered_fault(const std::string& host_name);
  const FaultKind& draw_kind();
  // Draws a target if `target` is null or does not suit `kind`.
  void inject_fault(const FaultKind& kind, Host* target);
  void handle_frame(const SentFrame& frame);

  FaultContext context_;
  Zone& zone_;
  Random& random_;
  std::vector<std::uint64_t> weights_;
  Duration max_fault_interval_;
  double trigger_probability_;
  std::uint64_t fault_count_ = 0;
  std::optional<FaultSequence> sequence_;
  bool has_random_faults_ = true;
  bool is_active_ = false;  // Whether random faults occur now.
};

}  // namespace bulkhead::sim
