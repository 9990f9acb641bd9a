#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

// No server reaches any other, while clients and the control plane reach them all. A blocked link
// delivers its frames when it heals, after those that a relay has carried meanwhile.
void cut_server_links(FaultContext& context, Host& /*target*/) {
  std::vector<std::pair<std::string, std::string>> links;
  for (const auto& source : context.zone.get_servers()) {
    for (const auto& destination : context.zone.get_servers()) {
      links.emplace_back(source->get_name(), destination->get_name());
    }
  }
  for (const auto& [source, destination] : links) context.fabric.block_link(source, destination);
  context.undo_later([&fabric = context.fabric, links] {
    for (const auto& [source, destination] : links) fabric.unblock_link(source, destination);
  });
}

// Once relays have had time to start, one client's connections break, or those to or from one
// server hang and deliver their frames late.
void disturb_relay(FaultContext& context, Host& target) {
  cut_server_links(context, target);
  Fabric& fabric = context.fabric;
  Random& random = context.random;
  std::string source = random.draw_element(context.workload.agents)->process.get_identity().name;
  std::string destination = target.get_name();
  const Duration delay = random.draw_duration(500ms, 2s);
  if (random.draw_chance(0.3)) {
    context.world.schedule(delay, [&fabric, source] { fabric.reset_connections(source); });
    return;
  }
  if (random.draw_chance(0.5)) std::swap(source, destination);
  context.world.schedule(delay, [=, &fabric] { fabric.block_link(source, destination); });
  context.world.schedule(delay + random.draw_duration(100ms, 4s),
                         [=, &fabric] { fabric.unblock_link(source, destination); });
}

}  // namespace

std::vector<FaultKind> list_relay_faults() {
  return {{"server_links_cut", cut_server_links},
          {"disturbed_relay", disturb_relay, /*needs_server=*/true}};
}

}  // namespace bulkhead::sim
