#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

void drain_server(FaultContext& context, Host& target) {
  const auto mode = context.random.draw_chance(0.8) ? pb::SetServerMode::DRAINING
                                                    : pb::SetServerMode::MAINTENANCE;
  context.zone_operator.take_out_of_service(
      target, mode, [&context](Callback undo) { context.undo_later(std::move(undo)); });
}

void lose_server(FaultContext& context, Host& /*target*/) { context.zone_operator.lose_victim(); }

// The operator gives a server up while faults go on, and its disk then returns after all.
void remove_absent_server(FaultContext& context, Host& /*target*/) {
  ServerHost& victim = context.damager.get_victim();
  victim.mark_damaged();
  victim.power_off();
  context.zone_operator.remove_victim();
  context.start_later(victim);
}

void add_server(FaultContext& context, Host& /*target*/) {
  const ZoneOptions& options = context.zone.get_options();
  if (context.zone.get_servers().size() < options.server_count + 2) {
    context.zone.add_server(options.server_capacity);
  }
}

}  // namespace

std::vector<FaultKind> list_operator_faults() {
  return {{.name = "drain", .inject = drain_server, .needs_server = true, .stage = Stage::kMove},
          {.name = "server_loss", .inject = lose_server, .data_loss = DataLoss::kOnVictim},
          {.name = "forced_removal",
           .inject = remove_absent_server,
           .frequency = 0.4,
           .data_loss = DataLoss::kOnVictim},
          {"added_server", add_server, /*needs_server=*/false, /*frequency=*/0.4}};
}

}  // namespace bulkhead::sim
