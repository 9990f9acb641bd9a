#pragma once

#include <gmock/gmock.h>

#include <optional>

#include "common/injected_bug.h"
#include "placement/status_reporter.h"
#include "sim/region/fluid_zone.h"

namespace bulkhead::placement {

// The scheduler against fluid-model servers. Change `options_` before create_zone().
class ZoneFixture : public testing::Test {
 protected:
  void TearDown() override { set_injected_bugs(""); }

  region::FluidZone& create_zone() { return zone_.emplace(options_); }

  // Returns the id of the last one.
  PairId create_volumes(int count, std::uint64_t size_bytes, double writes_per_second = 0) {
    PairId id;
    for (int i = 0; i < count; ++i) {
      const Result<PairId> result =
          zone_->create_volume({.size_bytes = size_bytes, .writes_per_second = writes_per_second});
      EXPECT_TRUE(result.ok()) << result.status();
      id = result.value_or(PairId());
    }
    zone_->run_for(std::chrono::seconds(2));
    return id;
  }

  [[nodiscard]] std::size_t get_primary(PairId id) const {
    return zone_->get_volume(id).members[0];
  }
  [[nodiscard]] std::size_t get_mirror(PairId id) const { return zone_->get_volume(id).members[1]; }
  [[nodiscard]] double get_copied_bytes() const { return zone_->get_meter().get_total_bytes(); }

  [[nodiscard]] pb::RecoveryStatus get_status(PairId id = PairId()) const {
    pb::GetRecoveryStatus request;
    request.set_volume_id(id);
    request.set_entry_limit(StatusReporter::kMaxEntryCount);
    return StatusReporter(zone_->get_scheduler()).get_status(request, zone_->get_time());
  }
  [[nodiscard]] std::string get_wait_reason(PairId id) const {
    const pb::RecoveryStatus status = get_status(id);
    return status.entries().empty() ? "not queued" : status.entries(0).reason();
  }

  bool wait_until_healthy(Duration timeout) {
    return zone_->run_until([&] { return zone_->get_degraded_count() == 0; }, timeout);
  }
  void apply_settings() { zone_->set_settings(options_.settings); }

  region::ZoneOptions options_;
  std::optional<region::FluidZone> zone_;
};

inline constexpr double kBusyRate = 1000;  // Writes per second.

}  // namespace bulkhead::placement
