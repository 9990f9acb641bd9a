#include "tools/load/load_driver.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "sim/process.h"
#include "tests/unit/front_end/fake_volume.h"
#include "tools/load/report.h"

namespace bulkhead::load {
namespace {

using namespace std::chrono_literals;

// One volume at 1,000 requests per second, which answers every millisecond unless it is stalled.
class LoadDriverTest : public testing::Test {
 protected:
  void start_load() {
    auto device = std::make_unique<FakeVolume>();
    device_ = device.get();
    device->content.resize(2 * kMiB);
    std::vector<TenantVolume> volumes;
    volumes.push_back({.requests_per_second = 1000,
                       .prefill_size = kMiB,
                       .working_set_size = 2 * kMiB,
                       .checker = {1, 1, 0},
                       .device = std::move(device)});
    driver_.emplace(process_, run_.options, 1, std::move(volumes));
    answer_periodically();
    ASSERT_TRUE(run_phase(&LoadDriver::prefill));
    run_.start = process_.get_time();
    driver_->start_load(run_.start);
    world_.run_for(1s);
  }

  void answer_periodically() {
    if (!is_stalled_) device_->complete_requests();
    timer_.start(1ms, [this] { answer_periodically(); });
  }

  bool run_phase(void (LoadDriver::*phase)(LoadDriver::PhaseCallback)) {
    std::optional<bool> result;
    (*driver_.*phase)([&](bool is_complete) { result = is_complete; });
    return world_.run_until([&] { return result.has_value(); }, 100s) && result == true;
  }

  nlohmann::json finish_run() {
    run_.stop = process_.get_time();
    EXPECT_EQ(run_phase(&LoadDriver::drain), !is_stalled_);
    EXPECT_TRUE(run_phase(&LoadDriver::read_back));
    return build_report(run_, {&*driver_});
  }

  sim::World world_;
  sim::Process process_{world_, {Role::kAgent, "", "host"}};
  RunRecord run_{.groups = {"all"}};
  std::optional<LoadDriver> driver_;
  FakeVolume* device_ = nullptr;
  bool is_stalled_ = false;
  Timer timer_{process_};
};

TEST_F(LoadDriverTest, MeasuresAStallAndTheFirstAcknowledgementAfterAMark) {
  start_load();
  is_stalled_ = true;
  run_.marks.push_back(process_.get_time());
  driver_->add_mark();
  world_.run_for(3s);
  is_stalled_ = false;
  world_.run_for(1s);
  const nlohmann::json report = finish_run();
  const nlohmann::json& volume = report["volumes"][0];
  const double mark = report["marks"][0];
  EXPECT_EQ(report["summary"]["violation_count"], 0);
  EXPECT_EQ(volume["is_read_back"], true);
  EXPECT_NEAR(volume["write_stall"]["seconds"], 3, 0.05);
  EXPECT_NEAR(volume["write_stall"]["start"], mark, 0.05);
  EXPECT_EQ(volume["write_stall"]["intervals"].size(), 1);
  EXPECT_NEAR(volume["first_ack_after_mark"][0], mark + 3, 0.05);
  EXPECT_NEAR(report["timeline"][0]["groups"]["all"]["writes"]["count"], 375, 75);
  EXPECT_EQ(report["timeline"][0]["groups"]["all"]["stalled_volume_count"], 0);
  EXPECT_EQ(report["timeline"][4]["groups"]["all"]["stalled_volume_count"], 1);
}

TEST_F(LoadDriverTest, WaitThatNeverEndsCountsAsAStall) {
  start_load();
  is_stalled_ = true;
  world_.run_for(2s);
  const nlohmann::json report = finish_run();
  EXPECT_EQ(report["volumes"][0]["write_stall"]["is_open"], true);
  EXPECT_NEAR(report["summary"]["max_write_stall_seconds"], 62, 0.05);
  EXPECT_EQ(report["summary"]["unverified_volume_count"], 1);
}

TEST_F(LoadDriverTest, ReadBackFindsDamageThatNoReadSaw) {
  run_.options.workload.write_fraction = 1;
  start_load();
  ASSERT_TRUE(run_phase(&LoadDriver::drain));
  device_->content[0] ^= 1;
  EXPECT_EQ(finish_run()["summary"]["violation_count"], 1);
}

TEST_F(LoadDriverTest, ReportsDroppedWrites) {
  set_injected_bugs("drop_acknowledged_write");
  start_load();
  set_injected_bugs("");
  EXPECT_GT(finish_run()["summary"]["violation_count"], 0);
}

RC_GTEST_PROP(LatencyHistogramTest, MaximumIsWithinOneBucket, (std::uint32_t microseconds)) {
  LatencyHistogram histogram;
  const std::chrono::microseconds latency(microseconds);
  histogram.add(latency / 2);
  histogram.add(latency);
  RC_ASSERT(histogram.get_quantile(1) >= latency);
  RC_ASSERT(histogram.get_quantile(1) <= latency + latency / 32);
}

}  // namespace
}  // namespace bulkhead::load
