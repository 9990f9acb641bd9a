#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

void start_control_plane_later(FaultContext& context) {
  for (const auto& host : context.zone.get_control_hosts()) {
    if (host->get_process() == nullptr) context.start_later(*host);
  }
}

void lose_etcd(FaultContext& context, Host& /*target*/) {
  if (context.restorer.restore_backup()) start_control_plane_later(context);
}

// The whole site comes up again, in any order. The rebuild hears from servers that were down for a
// long time, and has to do without others, which the backup may not know.
void lose_etcd_with_late_servers(FaultContext& context, Host& /*target*/) {
  Random& random = context.random;
  if (!(random.draw_chance(0.5) ? context.restorer.erase_etcd()
                                : context.restorer.restore_backup())) {
    return;
  }
  start_control_plane_later(context);
  const std::vector<ServerHost*> late_servers = context.draw_correlated_servers();
  for (const auto& server : context.zone.get_servers()) {
    if (server->get_process() == nullptr) {
      context.start_later(*server);
    } else if (std::ranges::count(late_servers, server.get()) > 0) {
      server->power_off();
      context.undo_after(random.draw_duration(3s, 20s), [&host = *server] { host.start(); });
    }
  }
}

}  // namespace

std::vector<FaultKind> list_etcd_loss_faults() {
  return {{.name = "etcd_loss", .inject = lose_etcd, .stage = Stage::kForget},
          {.name = "late_servers", .inject = lose_etcd_with_late_servers, .stage = Stage::kForget}};
}

}  // namespace bulkhead::sim
