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
      zone_operator(workload, damager) {}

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

void FaultContext::crash_servers_with_victim() {
  for (const auto& server : zone.get_servers()) {
    if (server.get() != &damager.get_victim() && random.draw_chance(0.6)) continue;
    server->power_off();
    start_later(*server);
  }
}

std::vector<ServerHost*> FaultContext::draw_members() {
  std::vector<const pb::VolumeRecord*> records;
  for (const auto& [id, history] : zone.get_volumes()) {
    if (!history.back().is_deleted()) records.push_back(&history.back());
  }
  if (records.empty()) return {};
  const auto members = zone.get_members(*random.draw_element(records));
  return {members.begin(), members.end()};
}

void FaultContext::stop() {
  is_stopped_ = true;
  for (auto& [id, undo] : std::exchange(undo_callbacks_, {})) undo();
}

}  // namespace bulkhead::sim
