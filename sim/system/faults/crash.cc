#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

void kill_process(FaultContext& context, Host& target) {
  target.kill();
  context.start_later(target);
}

void cut_power(FaultContext& context, Host& target) {
  target.power_off();
  context.start_later(target);
}

void cut_zone_power(FaultContext& context, Host& /*target*/) {
  for (Host* host : context.zone.list_hosts()) cut_power(context, *host);
}

// The target's domain, or its rack if it has none, together with a controller and a placement.
void cut_domain_power(FaultContext& context, Host& target) {
  const NodeOptions& options = dynamic_cast<ServerHost&>(target).get_options();
  std::vector<Host*> hosts;
  for (const auto& server : context.zone.get_servers()) {
    const NodeOptions& other = server->get_options();
    if (other.rack == options.rack || (!options.domain.empty() && other.domain == options.domain)) {
      hosts.push_back(server.get());
    }
  }
  const char* suffix = context.random.draw_chance(0.5) ? "-0" : "-1";
  for (const auto& host : context.zone.get_control_hosts()) {
    if (host->get_name().ends_with(suffix)) hosts.push_back(host.get());
  }
  const Duration outage = context.random.draw_duration(1s, 15s);
  for (Host* host : hosts) {
    host->power_off();
    context.undo_after(outage + context.random.draw_duration({}, 1s), [host] { host->start(); });
  }
}

void crash_both_members(FaultContext& context, Host& /*target*/) {
  for (ServerHost* server : context.draw_members()) {
    (context.random.draw_chance(0.5) ? kill_process : cut_power)(context, *server);
  }
}

// The server misses several cutovers, and returns with configs that are long outdated.
void begin_long_outage(FaultContext& context, Host& target) {
  const auto is_down = [](const auto& server) { return server->get_process() == nullptr; };
  if (std::ranges::any_of(context.zone.get_servers(), is_down)) return;
  target.power_off();
  context.undo_after(context.random.draw_duration(10s, 40s), [&target] { target.start(); });
}

void restart_process(FaultContext& context, Host& target) {
  target.restart(context.random.draw_duration(1ms, 2s));
}

// The controller stands in, and hands back while the target's grants are still in force.
void begin_placement_outage(FaultContext& context, Host& target) {
  const Duration outage = context.random.draw_duration(4s, 12s);
  for (const auto& host : context.zone.get_control_hosts()) {
    if (!host->get_name().starts_with("placement")) continue;
    host->kill();
    context.undo_after(outage, [&host = *host] { host.start(); });
  }
  target.kill();
  context.undo_after(outage + context.random.draw_duration(1ms, 4s), [&target] { target.start(); });
}

}  // namespace

std::vector<FaultKind> list_crash_faults() {
  return {{"kill", kill_process},
          {"power_loss", cut_power},
          {.name = "zone_power_loss", .inject = cut_zone_power, .stage = Stage::kForget},
          {.name = "domain_power_loss",
           .inject = cut_domain_power,
           .needs_server = true,
           .stage = Stage::kMove},
          {"pair_crash", crash_both_members},
          {.name = "long_outage",
           .inject = begin_long_outage,
           .needs_server = true,
           .stage = Stage::kMove},
          {"placement_outage", begin_placement_outage, /*needs_server=*/true},
          {"restart", restart_process}};
}

}  // namespace bulkhead::sim
