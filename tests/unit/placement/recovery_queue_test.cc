#include "placement/recovery_queue.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace bulkhead::placement {
namespace {

using std::chrono::minutes;
using testing::ElementsAre;

class RecoveryQueueTest : public testing::Test {
 protected:
  Task& add_task(PairId id, std::uint64_t stored_bytes, Priority priority = Priority::kExposed,
                 std::uint32_t tenant = 0, Time degraded_at = {}) {
    Task& task = queue_.intern_task(id);
    task.stored_bytes = task.missing_bytes = stored_bytes;
    task.route.source = id % 3;
    task.tenant = tenant;
    task.degraded_at = degraded_at;
    queue_.make_ready(task, priority);
    return task;
  }
  [[nodiscard]] std::vector<PairId> get_order() const {
    std::vector<PairId> ids;
    for (const Task* task : queue_.list_ready_tasks()) ids.push_back(task->pair_id);
    return ids;
  }

  Policy policy_;
  RecoveryQueue queue_{policy_};
};

TEST_F(RecoveryQueueTest, OrdersByPriorityThenRemainingBytes) {
  add_task(PairId(1), kMiB);
  add_task(PairId(2), kTiB, Priority::kWriter);
  add_task(PairId(3), kGiB, Priority::kWriter);
  EXPECT_THAT(get_order(), ElementsAre(3, 2, 1));
}

TEST_F(RecoveryQueueTest, LongWaitOutranksSmallerNewTask) {
  add_task(PairId(1), 4 * kGiB);
  add_task(PairId(2), kGiB, Priority::kExposed, 0, Time(minutes(10)));
  add_task(PairId(3), kGiB, Priority::kExposed, 0, Time(minutes(1)));
  EXPECT_THAT(get_order(), ElementsAre(3, 1, 2));
}

TEST_F(RecoveryQueueTest, NewTaskDoesNotPreemptRunningCopyOfItsTenant) {
  Task& running = add_task(PairId(3), kMiB, Priority::kWriter);
  running.assignment = {.initial_bytes = kMiB, .remaining_bytes = kMiB};
  queue_.make_ready(running, Priority::kWriter);
  add_task(PairId(2), kMiB, Priority::kWriter);
  EXPECT_THAT(get_order(), ElementsAre(3, 2));
}

TEST_F(RecoveryQueueTest, CopyThatStartedInALongerQueueIsNotPreempted) {
  for (PairId id = PairId(10); id < PairId(20); ++id) add_task(id, kMiB, Priority::kWriter);
  Task& running = add_task(PairId(3), kMiB, Priority::kWriter);
  for (PairId id = PairId(10); id < PairId(20); ++id) queue_.remove_task(*queue_.find_task(id));
  running.assignment = {.initial_bytes = kMiB, .remaining_bytes = kMiB};
  queue_.make_ready(running, Priority::kWriter);
  add_task(PairId(2), kMiB, Priority::kWriter);
  EXPECT_THAT(get_order(), ElementsAre(3, 2));
}

TEST_F(RecoveryQueueTest, PromotionThatSeemsToLackNothingDoesNotPreemptAStartedOne) {
  Task& running = add_task(PairId(3), kGiB, Priority::kWriter, 1, Time(minutes(1)));
  running.assignment = {.initial_bytes = 256 * kKiB, .remaining_bytes = 256 * kKiB};
  Task& waiting = add_task(PairId(2), kGiB, Priority::kWriter, 2);
  waiting.missing_bytes = 0;
  for (Task* task : {&running, &waiting}) {
    task->survivors.emplace_back();
    queue_.make_ready(*task, Priority::kWriter);
  }
  EXPECT_THAT(get_order(), ElementsAre(3, 2));
}

// A whole copy that waits for its target makes the planner skip the later tasks of its source.
TEST_F(RecoveryQueueTest, LastPromotionOfALongQueuePrecedesAWholeCopyOfItsSize) {
  constexpr PairId kWholeCopyId(1);
  constexpr std::uint64_t kStoredBytes = 45 * kMiB;
  for (PairId id = kWholeCopyId; id <= PairId(9000); ++id) {
    Task& task = add_task(id, kStoredBytes, Priority::kWriter);
    task.survivors.emplace_back();
    if (id != kWholeCopyId) task.missing_bytes = 0;
    queue_.make_ready(task, Priority::kWriter);
  }
  EXPECT_EQ(get_order().back(), kWholeCopyId);
}

TEST_F(RecoveryQueueTest, TenantWithManySmallVolumesDoesNotStarveAnother) {
  constexpr PairId kOtherTenantsVolume(5000);
  for (PairId id = PairId(1); id < kOtherTenantsVolume; ++id) add_task(id, kGiB);
  add_task(kOtherTenantsVolume, 2 * kGiB, Priority::kExposed, 1);
  const std::vector<PairId> order = get_order();
  const auto served_count =
      static_cast<double>(std::ranges::find(order, kOtherTenantsVolume) - order.begin());
  EXPECT_NEAR(served_count, 1 / policy_.tenant_weight, 2);
}

TEST_F(RecoveryQueueTest, BusySourceIsPassedOverInOneStep) {
  for (PairId id = PairId(1); id <= 3000; ++id) add_task(id, kMiB);
  Task& started = add_task(PairId(3001), kTiB);
  started.assignment = {.remaining_bytes = kTiB};
  queue_.make_ready(started, Priority::kExposed);
  std::vector<PairId> visited_ids;
  queue_.visit_ready_tasks(
      Priority::kExposed, [](NodeIndex) { return true; },
      [&](const Task& task) {
        visited_ids.push_back(task.pair_id);
        return RecoveryQueue::Visit::kSkipSource;
      });
  EXPECT_THAT(visited_ids, ElementsAre(1, 2, 3, 3001));
}

RC_GTEST_FIXTURE_PROP(RecoveryQueueTest, HoldsEachTaskExactlyOnce, ()) {
  std::set<PairId> ready_ids;
  std::set<PairId> blocked_ids;
  for (const auto& [operation, number] :
       *rc::gen::arbitrary<std::vector<std::pair<std::uint8_t, std::uint16_t>>>()) {
    const PairId id(number % 8);
    Task& task = add_task(id, number * kMiB, static_cast<Priority>(number % 5), number % 3);
    ready_ids.erase(id);
    blocked_ids.erase(id);
    if (operation % 4 == 0) {
      ready_ids.insert(id);
    } else if (operation % 4 == 1) {
      queue_.block_task(task, task.priority, WaitReason::kHoldDown, Time(minutes(number)));
      blocked_ids.insert(id);
    } else {
      queue_.remove_task(task);
    }
  }
  std::vector<PairId> order = get_order();
  std::ranges::sort(order);
  RC_ASSERT(order == std::vector(ready_ids.begin(), ready_ids.end()));
  std::uint64_t backlog_bytes = 0;
  for (const Task* task : queue_.list_ready_tasks())
    backlog_bytes += std::min(task->stored_bytes, kGiB);
  RC_ASSERT(queue_.get_demand().backlog_bytes == backlog_bytes);
  RC_ASSERT(queue_.get_blocked_tasks().size() == blocked_ids.size());
  RC_ASSERT(queue_.get_size() == ready_ids.size() + blocked_ids.size());
}

}  // namespace
}  // namespace bulkhead::placement
