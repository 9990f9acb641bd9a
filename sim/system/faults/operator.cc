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

// After a power loss, the operator does not wait for the victim, which then returns after all.
void promote_survivors(FaultContext& context, Host& /*target*/) {
  using namespace std::chrono_literals;
  context.damager.get_victim().mark_damaged();
  for (const auto& server : context.zone.get_servers()) {
    server->power_off();
    if (server.get() != &context.damager.get_victim()) server->start();
  }
  for (const auto& restart_agent : context.workload.agent_restarters) restart_agent();
  context.undo_after(context.random.draw_duration(3s, 6s), [&context] {
    context.zone_operator.promote_survivors();
    context.start_later(context.damager.get_victim());
  });
}

// Servers and compute hosts lose power, and the operator does not wait for the target. A witness
// timeout stays on for the rest of the run.
void release_awaited_volumes(FaultContext& context, Host& target) {
  using namespace std::chrono_literals;
  if (context.random.draw_chance(0.6)) {
    context.zone_operator.set_witness_timeout(context.random.draw_duration(1s, 3s));
  } else {
    context.undo_after(context.random.draw_duration(3s, 6s),
                       [&context] { context.zone_operator.release_awaited(); });
  }
  for (const auto& server : context.zone.get_servers()) {
    server->power_off();
    if (server.get() != &target) server->start();
  }
  for (const auto& restart_agent : context.workload.agent_restarters) restart_agent();
  context.undo_after(context.random.draw_duration(3s, 20s), [&target] { target.start(); });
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
          {.name = "promotion",
           .inject = promote_survivors,
           .frequency = 0.4,
           .data_loss = DataLoss::kOnVictim},
          {"witness_release", release_awaited_volumes, /*needs_server=*/true, /*frequency=*/0.4},
          {"added_server", add_server, /*needs_server=*/false, /*frequency=*/0.4}};
}

}  // namespace bulkhead::sim
