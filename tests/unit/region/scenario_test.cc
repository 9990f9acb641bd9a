#include "sim/region/scenario.h"

#include <gmock/gmock.h>

#include <set>

#include "common/injected_bug.h"
#include "sim/region/stall_bound.h"

namespace bulkhead::region {
namespace {

ScenarioResult run_small_scenario(const std::string& name) {
  return run_scenario({.name = name,
                       .zone = {.server_count = 60,
                                .servers_per_rack = 4,
                                .domain_count = name.starts_with("domain-") ? 3U : 0U},
                       .volume_count = 3000,
                       .size_sigma = 1,
                       .warm_up = std::chrono::seconds(20),
                       .outage = name == "mass-loss" ? std::optional(std::chrono::seconds(120))
                                                     : std::nullopt})
      .value();
}

TEST(ScenarioTest, EveryScenarioKeepsItsPromises) {
  const std::set<std::string> names_without_copies{"link-cut", "control-plane-outage",
                                                   "power-blip"};
  for (const std::string& name : list_scenario_names()) {
    if (name == "sick-zone" || name == "server-failures") continue;
    const ScenarioResult result = run_small_scenario(name);
    EXPECT_THAT(result.violations, testing::IsEmpty()) << name;
    EXPECT_EQ(result.figures.at("cutover_count") == 0, names_without_copies.contains(name)) << name;
  }
}

// Its copies run in child processes, so the zone itself counts no cutover.
TEST(ScenarioTest, PooledFailuresRecoverEveryWriterAsForecast) {
  const ScenarioResult result = run_small_scenario("server-failures");
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.figures.at("writer_count"), 50);
  EXPECT_EQ(result.figures.at("share_cut_off"), 0);
  EXPECT_GT(result.figures.at("accurate_forecast_share"), 0.9);
}

TEST(ScenarioTest, HalfWrittenZoneStallsItsWritersForAtMostOneAndAHalfSeconds) {
  ScenarioOptions options{.name = "server-failures",
                          .zone = {.server_count = 60, .servers_per_rack = 4},
                          .volume_count = 3000,
                          .size_sigma = 1,
                          .written_fraction = 0.5,
                          .writer_fraction = 1,
                          .warm_up = std::chrono::seconds(30),
                          .is_warm_up_instant = true};
  options.zone.settings.budget.value = 1;
  const ScenarioResult result = run_scenario(options).value();
  EXPECT_LE(result.figures.at("stall_p99"), 1.5);
  EXPECT_GE(result.figures.at("accurate_forecast_share"), 0.99);
}

TEST(ScenarioTest, DomainLossIsShortOnlyWithDomainsStandbysAndThinMembers) {
  ScenarioOptions options{.name = "domain-loss",
                          .zone = {.server_count = 60,
                                   .servers_per_rack = 4,
                                   .domain_count = 3,
                                   .commits_per_second = 400},
                          .volume_count = 1200,
                          .size_sigma = 0.5,
                          .written_fraction = 0.5,
                          .writer_fraction = 1,
                          .warm_up = std::chrono::seconds(30),
                          .is_warm_up_instant = true,
                          .outage = std::chrono::seconds(60)};
  options.zone.is_thin = true;
  options.zone.settings.standby_threshold_bytes = 1;
  const ScenarioResult result = run_scenario(options).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  // 400 failovers and 800 cutovers take 3 s.
  EXPECT_THAT(result.figures.at("stall_p99"), testing::AllOf(testing::Gt(3), testing::Lt(5)));
  EXPECT_EQ(result.figures.at("final_overcommitted_count"), 0);
  // A pair has none while it is being rebalanced.
  EXPECT_GT(result.figures.at("final_standby_count"), 0.99 * result.figures.at("standby_count"));
  EXPECT_EQ(result.figures.at("final_shared_domain_standby_count"), 0);

  ScenarioOptions control = options;
  control.zone.settings.is_standby_enabled = false;
  EXPECT_GT(run_scenario(control)->figures.at("stall_p99"), 50);
  control = options;
  control.zone.is_thin = false;
  EXPECT_GT(run_scenario(control)->figures.at("stall_p99"), 50);
  options.zone.domain_count = 0;
  EXPECT_THAT(run_scenario(options)->violations,
              testing::Contains(testing::HasSubstr("lost both members")));
}

TEST(ScenarioTest, NaivePolicyViolatesTheBudget) {
  set_injected_bugs("naive_recovery");
  const ScenarioResult result = run_small_scenario("mass-loss");
  set_injected_bugs("");
  EXPECT_THAT(result.violations, testing::Contains(testing::StartsWith("P4")));
}

TEST(ScenarioTest, SickZoneDelaysHealthyZonesOnlyWithASharedPool) {
  const ScenarioOptions options{
      .name = "sick-zone", .zone = {.server_count = 60}, .outage = std::chrono::seconds(7)};
  const ScenarioResult result = run_scenario(options).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  set_injected_bugs("shared_worker_pool");
  const ScenarioResult control = run_scenario(options).value();
  set_injected_bugs("");
  for (const std::string phase : {"hung", "slow", "cut_off"}) {
    EXPECT_LT(result.figures.at(phase + "_healthy_p99"), 0.05) << phase;
    EXPECT_THAT(control.violations, testing::Contains(testing::StartsWith("P5: " + phase)));
  }
}

TEST(StallBoundTest, ShortJobPreemptsLongOne) {
  std::vector<CopyJob> jobs{{.bytes = 100}, {.start_seconds = 2, .writer_seconds = 1, .bytes = 10}};
  EXPECT_DOUBLE_EQ(get_optimal_stall_seconds(jobs, 10), 11 + 2);
}

TEST(TrafficMeterTest, FindsBusiestWindowAcrossSecondBoundary) {
  TrafficMeter meter;
  meter.add_rate(100, Time(std::chrono::milliseconds(700)));
  meter.add_rate(-100, Time(std::chrono::milliseconds(1300)));
  meter.advance(Time(std::chrono::seconds(3)));
  EXPECT_NEAR(meter.get_peak_bytes_per_second(), 60, 1e-6);
}

}  // namespace
}  // namespace bulkhead::region
