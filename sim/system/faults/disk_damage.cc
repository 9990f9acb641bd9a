#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

void damage_blocks(FaultContext& context, Host& /*target*/) { context.damager.damage_blocks(); }

void damage_many_blocks(FaultContext& context, Host& /*target*/) {
  context.damager.damage_data_area(context.random.draw_fraction());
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
  return {{"bit_rot", damage_blocks},
          {"many_bad_blocks", damage_many_blocks, /*needs_server=*/false, /*frequency=*/0.4},
          {"last_batch_rot", damage_last_batch},
          {"misdirected_writes", misdirect_writes}};
}

}  // namespace bulkhead::sim
