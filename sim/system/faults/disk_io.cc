#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

Medium::Options& get_disk_options(Host& server) {
  return static_cast<ServerHost&>(server).get_medium().get_options();
}

void slow_disk(FaultContext& context, Host& target) {
  Latency& latency = get_disk_options(target).latency;
  latency.spike_probability = context.random.draw_fraction();
  latency.max_spike = context.random.draw_duration(5ms, 500ms);
  context.undo_later([&latency] { latency.spike_probability = 0; });
}

void hang_disk(FaultContext& context, Host& target) {
  get_disk_options(target).is_hung = true;
  context.undo_later([&target] { get_disk_options(target).is_hung = false; });
}

// Checkpoints stop while the log goes on, until it is full.
void hang_flushes(FaultContext& context, Host& target) {
  auto& server = static_cast<ServerHost&>(target);
  get_disk_options(server).is_flush_hung = true;
  context.undo_later([&] {
    if (!server.is_damaged()) context.workload.durability.audit_server(server);
    get_disk_options(server).is_flush_hung = false;
  });
}

void fail_disk_writes(FaultContext& context, Host& target) {
  Medium::Options& options = get_disk_options(target);
  options.write_error_probability = 0.05;
  options.flush_error_probability = 0.3;
  context.undo_later(
      [&options] { options.write_error_probability = options.flush_error_probability = 0; });
}

}  // namespace

std::vector<FaultKind> list_disk_io_faults() {
  return {{"slow_disk", slow_disk, /*needs_server=*/true},
          {"hung_disk", hang_disk, /*needs_server=*/true},
          {"hung_flushes", hang_flushes, /*needs_server=*/true},
          {"write_errors", fail_disk_writes, /*needs_server=*/true}};
}

}  // namespace bulkhead::sim
