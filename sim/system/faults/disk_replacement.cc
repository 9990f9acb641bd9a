#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

void install_empty_disk(FaultContext& context, Host& /*target*/) {
  context.damager.install_empty_disk();
  context.start_later(context.damager.get_victim());
}

void install_old_disk(FaultContext& context, Host& /*target*/) {
  if (context.random.draw_chance(0.3)) context.crash_hosts_with_victim();
  context.damager.install_old_disk();
  context.start_later(context.damager.get_victim());
}

// Only a peer or a client may know that the disk went back, and both may be away.
void install_unwitnessed_disk(FaultContext& context, Host& /*target*/) {
  if (context.zone_operator.has_denied_old_disks()) return;
  context.zone_operator.expect_unmarked_old_disk();
  context.damager.take_image();
  if (context.random.draw_chance(0.5)) {
    for (const auto& host : context.zone.get_control_hosts()) {
      host->kill();
      context.start_later(*host);
    }
  }
  const auto inject = [&context] {
    context.damager.install_recent_disk();
    context.crash_hosts_with_victim();
  };
  if (context.random.draw_chance(0.5)) return context.inject_after_write(inject);
  context.undo_after(context.random.draw_duration({}, std::chrono::seconds(1)), inject);
}

}  // namespace

std::vector<FaultKind> list_disk_replacement_faults() {
  return {{.name = "empty_disk", .inject = install_empty_disk, .data_loss = DataLoss::kOnVictim},
          {.name = "old_disk",
           .inject = install_old_disk,
           .data_loss = DataLoss::kOnVictim,
           .stage = Stage::kForget},
          {.name = "unwitnessed_old_disk",
           .inject = install_unwitnessed_disk,
           .frequency = 0.2,
           .data_loss = DataLoss::kOnVictim,
           .stage = Stage::kForget}};
}

}  // namespace bulkhead::sim
