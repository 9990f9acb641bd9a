#include "placement/grant_ledger.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <deque>

namespace bulkhead::placement {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr std::uint64_t kNumberBase = 1000;
constexpr std::uint64_t kRate = 10 * kMiB;

TEST(StandbyRateTest, RisesAtOnceAndFallsOnlyByTwoSteps) {
  EXPECT_EQ(choose_standby_rate(0, 0), 64 * kKiB);
  EXPECT_EQ(choose_standby_rate(kMiB + 1, kMiB), 2 * kMiB);
  EXPECT_EQ(choose_standby_rate(kMiB / 4 + 1, kMiB), kMiB);
  EXPECT_EQ(choose_standby_rate(kMiB / 4, kMiB), kMiB / 4);
}

RC_GTEST_PROP(PeakRateTest, RateWithinIsTheInverseOfPeakRate, ()) {
  const auto peak_rate = *rc::gen::inRange<std::uint64_t>(0, kTiB) >> *rc::gen::inRange(0, 32);
  const std::uint64_t rate = get_rate_within(peak_rate);
  RC_ASSERT(get_peak_rate(rate) <= peak_rate);
  RC_ASSERT(get_peak_rate(rate + 1) > peak_rate);
}

class GrantLedgerTest : public testing::Test {
 protected:
  // The budget fits one copy, which moves from node 0 to node 1.
  void SetUp() override {
    apply_plan({{.pair_id = PairId(1), .source = 0, .target = 2, .rate = kRate}});
    first_number_ = ledger_.issue_grants(0, Time(seconds(1)));
    apply_plan({{.pair_id = PairId(2), .source = 1, .target = 2, .rate = kRate}});
  }

  void apply_plan(std::vector<Grant> plan, bool should_pause = false) {
    ledger_.set_plan(std::move(plan), [&](const Grant&) { return should_pause; });
    ledger_.raise_rates(limits_);
  }
  std::uint64_t get_second_rate() {
    ledger_.raise_rates(limits_);
    return ledger_.get_rate(1, PairId(2));
  }

  BandwidthLimits limits_{get_peak_rate(kRate), {kGiB, kGiB, kGiB}};
  GrantLedger ledger_{kNumberBase};
  std::uint64_t first_number_ = 0;
};

TEST_F(GrantLedgerTest, FreesRateOnlyAfterTheLoweringMessageIsConfirmed) {
  const std::uint64_t lowering_number = ledger_.issue_grants(0, Time(seconds(1)));
  ledger_.confirm_grants(0, first_number_);
  EXPECT_EQ(get_second_rate(), 0);
  ledger_.confirm_grants(0, lowering_number);
  EXPECT_EQ(get_second_rate(), kRate);
}

TEST_F(GrantLedgerTest, IgnoresNumberOfAnotherLeader) {
  ledger_.confirm_grants(0, ledger_.issue_grants(0, Time(seconds(1))) + 1);
  EXPECT_EQ(get_second_rate(), 0);
}

TEST_F(GrantLedgerTest, FreesUnconfirmedRateWhenItsGrantExpires) {
  ledger_.issue_grants(0, Time(seconds(5)));
  ledger_.expire_grants(Time(milliseconds(999)));
  EXPECT_EQ(get_second_rate(), 0);
  ledger_.expire_grants(Time(seconds(1)));
  EXPECT_EQ(get_second_rate(), kRate);
}

TEST_F(GrantLedgerTest, KeepsPausedCopyWithRateZero) {
  ledger_.expire_grants(Time(seconds(1)));
  ASSERT_EQ(get_second_rate(), kRate);
  apply_plan({}, /*should_pause=*/true);
  ASSERT_EQ(ledger_.get_entries(1).size(), 1);
  EXPECT_EQ(ledger_.get_granted_rate(), 0);
  apply_plan({});
  EXPECT_TRUE(ledger_.get_entries(1).empty());
}

// Nodes apply messages late, and the plans ignore the limits.
RC_GTEST_PROP(GrantLedgerProperty, NodesNeverSendFasterThanTheLimits, ()) {
  constexpr NodeIndex kNodeCount = 3;
  const BandwidthLimits limits{3 * kRate, {2 * kRate, kRate, 2 * kRate}};
  struct Message {
    std::uint64_t number = 0;
    Time expires_at;
    std::vector<Grant> grants;
  };
  std::array<std::deque<Message>, kNodeCount> in_flight;
  std::array<Message, kNodeCount> applied;
  const auto draw = [](auto end) { return *rc::gen::resize(100, rc::gen::inRange({}, end)); };
  GrantLedger ledger(kNumberBase);
  Time now;
  for (int step = 0; step < 200; ++step) {
    const NodeIndex node = draw(kNodeCount);
    switch (draw(5)) {
      case 0: {
        std::vector<Grant> plan;
        for (PairId id = PairId(1 + draw(4UL)); id <= 4; ++id) {
          plan.push_back({.pair_id = id,
                          .source = static_cast<NodeIndex>(id % kNodeCount),
                          .target = draw(kNodeCount),
                          .rate = kMinimumRate + draw(2 * kRate)});
          plan.back().base_rate = draw(plan.back().rate);
        }
        ledger.set_plan(plan, [&](const Grant&) { return draw(2) == 0; });
        break;
      }
      case 1: {
        Message message{ledger.issue_grants(node, now + seconds(1)), now + seconds(1)};
        for (const auto& entry : ledger.get_entries(node)) message.grants.push_back(entry.grant);
        in_flight[node].push_back(message);
        break;
      }
      case 2:
        if (in_flight[node].empty()) break;
        applied[node] = in_flight[node].front();
        in_flight[node].pop_front();
        break;
      case 3:
        ledger.confirm_grants(node, applied[node].number);
        break;
      default:
        now += milliseconds(draw(300));
        ledger.expire_grants(now);
    }
    ledger.raise_rates(limits);

    std::uint64_t peak_rate = 0;
    std::array<std::uint64_t, kNodeCount> outbound_rates{};
    std::array<std::uint64_t, kNodeCount> inbound_rates{};
    for (const Message& message : applied) {
      if (now >= message.expires_at) continue;
      for (const Grant& grant : message.grants) {
        peak_rate += get_peak_rate(grant.rate);
        RC_ASSERT((outbound_rates[grant.source] += grant.rate) <= limits.node_caps[grant.source]);
        RC_ASSERT((inbound_rates[grant.target] += grant.rate) <= limits.node_caps[grant.target]);
      }
    }
    RC_ASSERT(peak_rate <= limits.zone_peak_rate);
  }

  // Nothing leaks: once all has expired, the whole budget can be granted again.
  ledger.set_plan({{.pair_id = PairId(8), .source = 0, .target = 2, .rate = 2 * kRate}},
                  [](const Grant& grant) { return grant.pair_id == 8; });
  ledger.expire_grants(now + seconds(1));
  ledger.raise_rates(limits);
  RC_ASSERT(ledger.get_granted_rate() == 2 * kRate);
}

}  // namespace
}  // namespace bulkhead::placement
