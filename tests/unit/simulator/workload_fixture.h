#pragma once

#include "sim/system/tenant.h"
#include "sim/system/tracer.h"

namespace bulkhead::sim {

inline constexpr TenantProfile kIdleProfile{.min_created_size = 2 * kMiB,
                                            .max_created_size = 2 * kMiB,
                                            .max_size = 2 * kMiB,
                                            .detach_weight = 0,
                                            .force_detach_weight = 0,
                                            .reopen_weight = 0,
                                            .resize_weight = 0,
                                            .delete_weight = 0,
                                            .second_attach_weight = 0,
                                            .late_evacuation_weight = 0,
                                            .client_exit_weight = 0,
                                            .migration_weight = 0};

// A running zone and one agent, without faults.
struct WorkloadFixture {
  WorkloadFixture(std::uint64_t seed, const ZoneOptions& options, const TenantProfile& profile)
      : world(seed), zone(world, verdict, options), workload{world,      verdict,     zone,
                                                             durability, IoProfile(), profile} {
    durability.set_acknowledgement_observer([](VolumeId) {});
    workload.agents.push_back(std::make_shared<Agent>(world, "agent-0"));
    zone.start();
  }

  [[nodiscard]] const pb::VolumeRecord& get_record(VolumeId id) const {
    return zone.get_volumes().at(id).back();
  }

  World world;
  Verdict verdict;
  Zone zone;
  Tracer tracer{world, zone, spdlog::level::off};
  DurabilityChecker durability{world, verdict, zone};
  Workload workload;
};

}  // namespace bulkhead::sim
