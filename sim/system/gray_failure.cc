#include "sim/system/gray_failure.h"

#include <algorithm>

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

// A hung disk shows only once it is used.
constexpr Duration kObservationTime = 8s;

}  // namespace

bool GrayFailure::is_tolerable(const Workload& workload, const DiskDamager& damager) {
  const ZoneOptions& options = workload.zone.get_options();
  return !options.is_nearly_full && !options.is_prefilled && !damager.has_damaged_share() &&
         workload.tenant_profile.max_size <= 2 * kMiB &&
         std::ranges::none_of(workload.zone.get_servers(), &ServerHost::is_damaged);
}

GrayFailure::GrayFailure(Workload& workload, std::vector<Guest*> guests, Duration disk_latency)
    : workload_(workload), guests_(std::move(guests)) {
  Random& random = workload.world.get_random();
  const double slow_probability = disk_latency > 0ms || random.draw_chance(0.5) ? 1 : 0.5;
  for (const auto& server : workload.zone.get_servers()) {
    if (!random.draw_chance(slow_probability)) continue;
    Latency& latency = server->get_medium().get_options().latency;
    original_latencies_.emplace_back(server.get(), latency);
    latency.minimum = latency.maximum =
        disk_latency > 0ms ? disk_latency : random.draw_duration(100ms, 400ms);
    spdlog::debug("FAULT gray failure: the disk of {} takes {} ms", server->get_name(),
                  to_milliseconds(latency.minimum));
  }
  for (Guest* guest : guests_) guest->set_active(true);
}

GrayFailure::~GrayFailure() {
  spdlog::debug("FAULTS STOP");
  for (Guest* guest : guests_) guest->set_active(false);
  for (const auto& [server, latency] : original_latencies_)
    server->get_medium().get_options().latency = latency;
  if (failed_server_ == nullptr) return;
  failed_server_->get_medium().get_options().is_hung = false;
  failed_server_->start();
}

void GrayFailure::fail_server() {
  Random& random = workload_.world.get_random();
  failed_server_ = random.draw_element(workload_.zone.get_servers()).get();
  failed_at_ = workload_.world.get_time();
  const bool is_hung = random.draw_chance(0.5);
  spdlog::debug("FAULT gray failure: {} is {}", failed_server_->get_name(),
                is_hung ? "hung" : "dead");
  if (!is_hung) return failed_server_->power_off();
  failed_server_->get_medium().get_options().is_hung = true;
}

std::optional<Violation> GrayFailure::find_stall() const {
  const Duration observed_until = failed_at_ + kObservationTime;
  if (workload_.world.get_time() < observed_until) return Violation{"gray_stall", "too early"};
  for (const Guest* guest : guests_) {
    if (!guest->has_pending_operation_from_before(observed_until)) continue;
    return Violation{"gray_stall", fmt::format("volume {} has not recovered from the failure of {}",
                                               guest->get_volume_id(), failed_server_->get_name())};
  }
  return std::nullopt;
}

}  // namespace bulkhead::sim
