#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

void reset_connections(FaultContext& context, Host& target) {
  if (context.random.draw_chance(0.5)) return context.fabric.reset_connections(target.get_name());
  for (int count = 0; count < 5; ++count) context.fabric.reset_random_connection();
}

void delay_network(FaultContext& context, Host& /*target*/) {
  Latency& latency = context.fabric.get_options().latency;
  latency.spike_probability = context.random.draw_fraction() * 0.3;
  latency.max_spike = context.random.draw_duration(1ms, 1500ms);
  context.undo_later([&latency] { latency.spike_probability = 0; });
}

// Frames are not duplicated: TCP and TLS deliver each at most once.
void duplicate_requests(FaultContext& context, Host& /*target*/) {
  double& etcd_probability = context.zone.get_etcd().get_options().duplicate_probability;
  double& call_probability = context.workload.duplicate_call_probability;
  call_probability = etcd_probability = context.random.draw_fraction();
  context.undo_later([&] { call_probability = etcd_probability = 0; });
}

}  // namespace

std::vector<FaultKind> list_connection_faults() {
  return {{"reset", reset_connections},
          {"network_delay", delay_network},
          {"duplicates", duplicate_requests}};
}

}  // namespace bulkhead::sim
