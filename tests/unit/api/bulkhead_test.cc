#include "api/bulkhead.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <deque>

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr BulkheadOptions kOneAtATime = {
    .concurrency = {1, 1, 1}, .breaker = {.failure_threshold = 2}, .max_queue_length = 3};

class BulkheadTest : public testing::Test {
 protected:
  Bulkhead::Decisions submit_call(CallId id, const std::string& tenant = "t",
                                  CallPriority priority = CallPriority::kNormal) {
    return bulkhead_.submit_call(id, {tenant, priority, now_ + 5s}, now_);
  }
  Bulkhead::Decisions answer_call(CallId id) { return bulkhead_.finish_call(id, true, now_); }
  Bulkhead::Decisions time_out_call(CallId id, Duration latency) {
    return bulkhead_.finish_call(id, false, now_ += latency);
  }
  static auto is_only(CallId id, Admission admission) {
    return ElementsAre(Decision{id, admission});
  }

  Bulkhead bulkhead_{kOneAtATime};
  Time now_;
};

TEST_F(BulkheadTest, FullQueueShedsTheHeaviestTenantAndServesTheOtherNext) {
  for (CallId id = 1; id <= 4; ++id) submit_call(id, "noisy");
  EXPECT_THAT(submit_call(5, "noisy"), is_only(5, Admission::kQueueFull));
  EXPECT_THAT(submit_call(6, "quiet"), is_only(4, Admission::kQueueFull));
  EXPECT_THAT(answer_call(1), is_only(6, Admission::kStart));
  EXPECT_THAT(answer_call(6), is_only(2, Admission::kStart));
}

TEST_F(BulkheadTest, HighPriorityCallDisplacesAndOvertakesNormalOnes) {
  for (CallId id = 1; id <= 4; ++id) submit_call(id);
  EXPECT_THAT(submit_call(5, "t", CallPriority::kHigh), is_only(4, Admission::kQueueFull));
  EXPECT_THAT(answer_call(1), is_only(5, Admission::kStart));
}

TEST_F(BulkheadTest, QueuedCallIsRejectedAtTheDelayLimit) {
  submit_call(1);
  EXPECT_THAT(submit_call(2), IsEmpty());
  EXPECT_EQ(bulkhead_.get_next_expiry(), now_ + 1s);
  EXPECT_THAT(bulkhead_.handle_timer(now_ + 1s), is_only(2, Admission::kQueueTimeout));
}

TEST_F(BulkheadTest, QueueThatHasNotMovedForItsDelayRejectsAtOnce) {
  submit_call(1);
  now_ += 1s;
  EXPECT_THAT(submit_call(2), is_only(2, Admission::kQueueTimeout));
  answer_call(1);
  now_ += 1s;
  EXPECT_THAT(submit_call(3), is_only(3, Admission::kStart));
  EXPECT_THAT(submit_call(4), IsEmpty());
}

TEST_F(BulkheadTest, CircuitOpensAndClosesAfterOneProbeSucceeds) {
  for (CallId id = 1; id <= 2; ++id) {
    submit_call(id);
    time_out_call(id, 5s);
  }
  EXPECT_THAT(submit_call(3), is_only(3, Admission::kCircuitOpen));
  now_ += 500ms;
  EXPECT_THAT(submit_call(4), is_only(4, Admission::kProbe));
  EXPECT_THAT(submit_call(5), is_only(5, Admission::kCircuitOpen));
  time_out_call(4, 2s);
  EXPECT_THAT(submit_call(6), is_only(6, Admission::kCircuitOpen));
  now_ += 500ms;
  EXPECT_THAT(submit_call(7), is_only(7, Admission::kProbe));
  answer_call(7);
  EXPECT_THAT(submit_call(8), is_only(8, Admission::kStart));
}

TEST_F(BulkheadTest, ShortDeadlinesDoNotOpenTheCircuit) {
  for (CallId id = 1; id <= 100; ++id) {
    EXPECT_THAT(submit_call(id), is_only(id, Admission::kStart));
    time_out_call(id, 1ms);
  }
}

TEST_F(BulkheadTest, FailuresOfOneTenantOpenTheCircuitForNoOther) {
  for (CallId id = 1; id <= 2; ++id) {
    submit_call(id, "noisy");
    time_out_call(id, 5s);
  }
  EXPECT_THAT(submit_call(3, "noisy"), is_only(3, Admission::kCircuitOpen));
  EXPECT_THAT(submit_call(4, "quiet"), is_only(4, Admission::kStart));
  time_out_call(4, 5s);
  EXPECT_THAT(submit_call(5, "third"), is_only(5, Admission::kCircuitOpen));
}

TEST_F(BulkheadTest, SlowCallsOfOneTenantLeaveSlotsToTheOthers) {
  bulkhead_ = Bulkhead({});
  std::deque<CallId> started_ids;
  const auto record_decisions = [&](const Bulkhead::Decisions& decisions) {
    for (const Decision& decision : decisions) {
      if (decision.is_started()) started_ids.push_back(decision.id);
    }
  };
  CallId id = 0;
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 200; ++count) record_decisions(submit_call(++id, "noisy"));
    now_ += 2s;
    ASSERT_FALSE(started_ids.empty());
    const CallId oldest_id = started_ids.front();
    started_ids.pop_front();
    record_decisions(answer_call(oldest_id));
    const CallId quiet_id = ++id;
    ASSERT_THAT(submit_call(quiet_id, "quiet"), is_only(quiet_id, Admission::kStart));
    record_decisions(answer_call(quiet_id));
  }
}

TEST_F(BulkheadTest, WaitsForVolumesDoNotLowerTheLimit) {
  bulkhead_ = Bulkhead({});
  const std::size_t limit = bulkhead_.get_limit();
  submit_call(1);
  EXPECT_THAT(bulkhead_.finish_call(1, true, now_ += 9s, /*has_waited_for_volume=*/true),
              IsEmpty());
  EXPECT_EQ(bulkhead_.get_limit(), limit);
}

TEST(ConcurrencyLimitTest, FallsOncePerRoundTripAndRecovers) {
  ConcurrencyLimit limit({.minimum = 2, .initial = 90, .maximum = 100});
  const Time start;
  for (int index = 0; index < 90; ++index) limit.record_call(start, start + 1s, true, 90);
  EXPECT_EQ(limit.get_limit(), 60);
  for (int index = 0; index < 90; ++index) limit.record_call(start + 2s, start + 2s, true, 1);
  EXPECT_EQ(limit.get_limit(), 90) << "an unused limit grows only to its initial value";
  for (int index = 0; index < 90; ++index) limit.record_call(start + 2s, start + 2s, true, 90);
  EXPECT_EQ(limit.get_limit(), 100);
}

RC_GTEST_PROP(BulkheadPropertyTest, EveryCallIsDecidedOnceWithinTheBounds, ()) {
  Bulkhead bulkhead({.concurrency = {1, 2, 4}, .max_queue_length = 5});
  std::set<CallId> undecided_ids;
  std::set<CallId> started_ids;
  const auto apply_decisions = [&](const Bulkhead::Decisions& decisions) {
    for (const Decision& decision : decisions) {
      RC_ASSERT(undecided_ids.erase(decision.id) == 1U);
      if (decision.is_started()) started_ids.insert(decision.id);
    }
    RC_ASSERT(started_ids.size() <= 4U + 1U);  // The limit and a probe.
    RC_ASSERT(undecided_ids.size() <= 5U);
  };
  Time now;
  for (CallId id = 1; id <= 200; ++id) {
    now += std::chrono::milliseconds(*rc::gen::inRange(0, 300));
    if (!started_ids.empty() && *rc::gen::inRange(0, 3) == 0) {
      const CallId finished_id = started_ids.extract(*rc::gen::elementOf(started_ids)).value();
      apply_decisions(bulkhead.finish_call(finished_id, *rc::gen::arbitrary<bool>(), now));
      continue;
    }
    undecided_ids.insert(id);
    const CallTicket ticket{*rc::gen::element<std::string>("a", "b", "c"),
                            *rc::gen::element(CallPriority::kHigh, CallPriority::kNormal),
                            now + 5s};
    apply_decisions(bulkhead.submit_call(id, ticket, now));
  }
  apply_decisions(bulkhead.handle_timer(now + 1s));
  RC_ASSERT(undecided_ids.empty());
}

}  // namespace
}  // namespace bulkhead
