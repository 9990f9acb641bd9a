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
      {.name = "misdirected_writes", .inject = misdirect_writes, .data_loss = DataLoss::kOnVictim},
      {.name = "scattered_rot",
       .inject = damage_share_of_blocks,
       .needs_server = true,
       .frequency = 0.5,
       .data_loss = DataLoss::kScattered}};
}

}  // namespace bulkhead::sim
