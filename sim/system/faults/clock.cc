#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

void step_wall_clock(FaultContext& context, Host& target) {
  if (target.get_process() == nullptr) return;
  target.get_process()->step_wall_clock(context.random.draw_duration({}, 48h) - 24h);
}

}  // namespace

std::vector<FaultKind> list_clock_faults() { return {{"wall_clock_step", step_wall_clock}}; }

}  // namespace bulkhead::sim
