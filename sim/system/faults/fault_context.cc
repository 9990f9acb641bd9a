#include "sim/system/faults/fault_context.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

// Around the protocol's own time scales: a flush, a heartbeat, a lease, a hold-down.
constexpr std::array<Duration, 6> kMaxFaultDurations{10ms, 400ms, 1500ms, 3s, 5s, 12s};

}  // namespace

FaultContext::FaultContext(Workload& run_workload)
    : workload(run_workload),
      world(workload.world),
      zone(workload.zone),
      fabric(world.get_fabric()),
      random(world.get_random().draw()),
      damager(world, zone),
      restorer(workload, damager.get_victim()),
      zone_operator(workload, damager) {
  workload.durability.set_acknowledgement_observer(
      std::bind_front(&FaultContext::handle_acknowledgement, this));
  damager.get_victim().set_rollback_observer(
      [this] { workload.durability.record_rollback(damager.get_victim()); });
}

void FaultContext::handle_acknowledgement(VolumeId id) {
  if (!inject_after_write_ || std::ranges::count(zone.get_members(zone.get_volumes().at(id).back()),
                                                 &damager.get_victim()) == 0) {
    return;
  }
  world.schedule({}, [this, inject = std::exchange(inject_after_write_, nullptr)]() mutable {
    if (!is_stopped_) inject();
  });
}

void FaultContext::undo_later(Callback undo) {
  undo_after(random.draw_duration({}, random.draw_element(kMaxFaultDurations)), std::move(undo));
}

void FaultContext::undo_after(Duration duration, Callback undo) {
  if (is_stopped_) return undo();
  const std::uint64_t id = ++undo_count_;
  undo_callbacks_[id] = std::move(undo);
  spdlog::debug("FAULT lasts until {:.6f}", to_seconds(world.get_time() + duration));
  world.schedule(duration, [this, id] {
    if (auto entry = undo_callbacks_.extract(id)) entry.mapped()();
  });
}

void FaultContext::start_later(Host& host) {
  undo_later([&host] { host.start(); });
}

void FaultContext::crash_hosts_with_victim() {
  for (const auto& server : zone.get_servers()) {
    const bool is_victim = server.get() == &damager.get_victim();
    if (!is_victim && random.draw_chance(0.6)) continue;
    server->power_off();
    // Long enough for the victim to be copied, if it returns first.
    const Duration min_downtime = !is_victim && random.draw_chance(0.5) ? 5s : 0s;
    world.schedule(min_downtime, [this, &host = *server] { start_later(host); });
  }
  if (random.draw_chance(0.5)) {
    for (const auto& restart_agent : workload.agent_restarters) restart_agent();
  }
}

const Zone::RecordHistory* FaultContext::draw_volume() {
  std::vector<const Zone::RecordHistory*> histories;
  for (const auto& [id, history] : zone.get_volumes()) {
    if (history.back().is_deleted()) continue;
    if (id == focused_volume_id) return &history;
    histories.push_back(&history);
  }
  return histories.empty() ? nullptr : random.draw_element(histories);
}

std::vector<ServerHost*> FaultContext::draw_members() {
  const Zone::RecordHistory* history = draw_volume();
  if (history == nullptr) return {};
  const auto members = zone.get_members(history->back());
  return {members.begin(), members.end()};
}

std::vector<ServerHost*> FaultContext::draw_correlated_servers() {
  if (random.draw_chance(0.5)) return draw_members();
  std::vector<ServerHost*> servers;
  for (const auto& server : zone.get_servers()) {
    if (random.draw_chance(0.5)) servers.push_back(server.get());
  }
  return servers;
}

void FaultContext::stop() {
  is_stopped_ = true;
  for (auto& [id, undo] : std::exchange(undo_callbacks_, {})) undo();
}

}  // namespace bulkhead::sim
