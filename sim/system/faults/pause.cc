#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

void pause_process(FaultContext& context, Host& target) {
  if (target.get_process() == nullptr) return;
  target.get_process()->pause();
  context.undo_later([&target] {
    if (target.get_process() != nullptr) target.get_process()->resume();
  });
}

void pause_agent(FaultContext& context, Host& /*target*/) {
  const std::shared_ptr<Agent> agent = context.random.draw_element(context.workload.agents);
  agent->process.pause();
  context.undo_later([agent] { agent->process.resume(); });
}

// The host is a paused virtual machine, whose monotonic clock does not count the pause.
void freeze_process(FaultContext& context, Host& target) {
  if (target.get_process() == nullptr || context.zone.get_options().trusts_lease_clock) return;
  target.get_process()->freeze();
  pause_process(context, target);
}

}  // namespace

std::vector<FaultKind> list_pause_faults() {
  return {{"pause", pause_process},
          {"agent_pause", pause_agent},
          {"frozen_clock", freeze_process, /*needs_server=*/false, /*frequency=*/0.4}};
}

}  // namespace bulkhead::sim
