#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

void damage_blocks(FaultContext& context, Host& /*target*/) { context.damager.damage_blocks(); }

void damage_many_blocks(FaultContext& context, Host& /*target*/) {
  context.damager.damage_data_area(context.random.draw_fraction());
}

// Both members of a volume may have bad blocks, but never the same one.
void damage_share_of_blocks(FaultContext& context, Host& target) {
  context.workload.durability.expect_bad_blocks();
  context.damager.damage_share(static_cast<ServerHost&>(target), context.random.draw_fraction());
}

// The batch may have been acknowledged. Other servers, which may hold it, crash at the same time.
void damage_last_batch(FaultContext& context, Host& /*target*/) {
  const auto inject = [&context] {
    context.crash_hosts_with_victim();
    context.damager.damage_last_batch();
  };
  context.random.draw_chance(0.3) ? inject() : context.inject_after_write(inject);
}

// The other servers pause, so the victim's writes stay unacknowledged. Their blocks then rot, in
// the log before a restart or in the data area after a checkpoint. A peer that is killed never gets
// them.
void damage_unacknowledged_writes(FaultContext& context, Host& /*target*/) {
  using namespace std::chrono_literals;
  ServerHost& victim = context.damager.get_victim();
  std::vector<ServerHost*> paused_servers;
  for (const auto& server : context.zone.get_servers()) {
    if (server.get() == &victim || server->get_process() == nullptr) continue;
    server->get_process()->pause();
    paused_servers.push_back(server.get());
  }
  context.undo_after(context.random.draw_duration(100ms, 6s), [&context, &victim, paused_servers] {
    if (context.random.draw_chance(0.5)) {
      victim.power_off();
      context.start_later(victim);
    }
    context.damager.damage_uncommitted_blocks();
    for (ServerHost* server : paused_servers) {
      if (context.random.draw_chance(0.5)) {
        server->kill();
        context.start_later(*server);
      } else if (server->get_process() != nullptr) {
        server->get_process()->resume();
      }
    }
    // Otherwise the writers repeat the writes.
    if (context.random.draw_chance(0.7)) {
      for (const auto& restart_agent : context.workload.agent_restarters) restart_agent();
    }
  });
}

void misdirect_writes(FaultContext& context, Host& /*target*/) {
  context.damager.set_misdirecting(true);
  context.undo_later([&context] { context.damager.set_misdirecting(false); });
}

}  // namespace

std::vector<FaultKind> list_disk_damage_faults() {
  return {
      {.name = "bit_rot", .inject = damage_blocks, .data_loss = DataLoss::kOnVictim},
      {.name = "many_bad_blocks",
       .inject = damage_many_blocks,
       .frequency = 0.4,
       .data_loss = DataLoss::kOnVictim},
      {.name = "last_batch_rot",
       .inject = damage_last_batch,
       .data_loss = DataLoss::kOnVictim,
       .stage = Stage::kForget},
      {.name = "unacknowledged_rot",
       .inject = damage_unacknowledged_writes,
       .frequency = 0.4,
       .data_loss = DataLoss::kOnVictim},
      {.name = "misdirected_writes", .inject = misdirect_writes, .data_loss = DataLoss::kOnVictim},
      {.name = "scattered_rot",
       .inject = damage_share_of_blocks,
       .needs_server = true,
       .frequency = 0.5,
       .data_loss = DataLoss::kScattered}};
}

}  // namespace bulkhead::sim
