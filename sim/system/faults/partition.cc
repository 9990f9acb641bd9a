#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

// The payload of one Ethernet packet.
constexpr std::size_t kMaxSmallFrameSize = 1400;

std::string draw_host_name(FaultContext& context) {
  Random& random = context.random;
  if (random.draw_chance(0.1)) return kEtcdHostName;
  if (random.draw_chance(0.2)) {
    return random.draw_element(context.workload.agents)->process.get_identity().name;
  }
  const std::vector<Host*> hosts = context.zone.list_hosts();
  return random.draw_element(hosts)->get_name();
}

// In one direction, the other, or both. Frames of up to `max_frame_size` bytes still pass.
void block_links(FaultContext& context, const std::vector<std::string>& sources,
                 const std::vector<std::string>& destinations, std::size_t max_frame_size = 0) {
  std::vector<std::pair<std::string, std::string>> links;
  const bool is_one_way = context.random.draw_chance(0.4);
  const bool is_reversed = context.random.draw_chance(0.5);
  for (const std::string& source : sources) {
    for (const std::string& destination : destinations) {
      if (!is_one_way || !is_reversed) links.emplace_back(source, destination);
      if (!is_one_way || is_reversed) links.emplace_back(destination, source);
    }
  }
  for (const auto& [source, destination] : links) {
    spdlog::debug("BLOCK {} -> {} above {} bytes", source, destination, max_frame_size);
    context.fabric.block_link(source, destination, max_frame_size);
  }
  context.undo_later([&fabric = context.fabric, links] {
    for (const auto& [source, destination] : links) fabric.unblock_link(source, destination);
  });
}

void isolate_host(FaultContext& context, Host& target) {
  context.fabric.set_isolated(target.get_name(), true);
  context.undo_later([&] { context.fabric.set_isolated(target.get_name(), false); });
}

void block_random_link(FaultContext& context, Host& target) {
  block_links(context, {target.get_name()}, {draw_host_name(context)});
}

// The usual reason for a forced detach.
void cut_off_agent(FaultContext& context, Host& /*target*/) {
  std::vector<std::string> names;
  for (const Host* host : context.zone.list_hosts()) names.push_back(host->get_name());
  const Agent& agent = *context.random.draw_element(context.workload.agents);
  block_links(context, {agent.process.get_identity().name}, names);
}

// As with a wrong MTU: heartbeats and handshakes pass, and a connection stalls at its first data.
void drop_large_frames(FaultContext& context, Host& target) {
  std::vector<std::string> names{draw_host_name(context)};
  if (context.random.draw_chance(0.5)) {
    for (const Host* host : context.zone.list_hosts()) names.push_back(host->get_name());
  }
  block_links(context, {target.get_name()}, names, kMaxSmallFrameSize);
}

// The target's side is the smaller one, and may have clients of its own.
void split_network(FaultContext& context, Host& target) {
  Random& random = context.random;
  std::vector<std::string> inside{target.get_name()};
  std::vector<std::string> outside{kEtcdHostName};
  for (const Host* host : context.zone.list_hosts()) {
    if (host != &target) (random.draw_chance(0.2) ? inside : outside).push_back(host->get_name());
  }
  for (const auto& agent : context.workload.agents) {
    if (random.draw_chance(0.3)) continue;
    (random.draw_chance(0.5) ? inside : outside).push_back(agent->process.get_identity().name);
  }
  block_links(context, inside, outside);
}

// Sometimes the two members of a volume are cut off together.
void cut_off_control_plane(FaultContext& context, Host& target) {
  std::vector<std::string> server_names{target.get_name()};
  if (context.random.draw_chance(0.3)) {
    for (const Host* server : context.draw_members()) server_names.push_back(server->get_name());
  }
  std::vector<std::string> control_names;
  for (const auto& host : context.zone.get_control_hosts()) {
    control_names.push_back(host->get_name());
  }
  block_links(context, server_names, control_names);
}

// The target keeps its lease and its grants, while a standby takes over without a timeout.
void hand_over_leadership(FaultContext& context, Host& target) {
  cut_off_control_plane(context, target);
  Host& control_host = *context.random.draw_element(context.zone.get_control_hosts());
  control_host.restart(context.random.draw_duration(1ms, 2s));
}

}  // namespace

std::vector<FaultKind> list_partition_faults() {
  return {{"isolation", isolate_host},
          {"blocked_link", block_random_link},
          {"agent_cut", cut_off_agent},
          {"large_frame_loss", drop_large_frames},
          {"split", split_network},
          {"control_plane_cut", cut_off_control_plane, /*needs_server=*/true},
          {"leader_handover", hand_over_leadership, /*needs_server=*/true}};
}

}  // namespace bulkhead::sim
