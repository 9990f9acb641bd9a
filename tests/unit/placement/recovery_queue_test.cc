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
  Task& add_task(PairId id, std::uint64_t stored_bytes, Priority priority = Priority::kIdle,
                 std::uint32_t tenant = 0, Time degraded_at = {}) {
    Task& task = queue_.intern_task(id);
    task.stored_bytes = stored_bytes;
    task.tenant = tenant;
    task.degraded_at = degraded_at;
    queue_.make_ready(task, priority);
    return task;
  }
  [[nodiscard]] std::vector<PairId> get_order() const {
    std::vector<PairId> ids;
    for (const auto& [rank, task] : queue_.get_ready_tasks()) ids.push_back(task->pair_id);
    return ids;
  }

  Policy policy_;
  RecoveryQueue queue_{policy_};
};

TEST_F(RecoveryQueueTest, OrdersByPriorityThenRemainingBytes) {
  add_task(PairId(1), kMiB);
  add_task(PairId(2), kTiB, Priority::kWaitingWriter);
  add_task(PairId(3), kGiB, Priority::kWaitingWriter);
  EXPECT_THAT(get_order(), ElementsAre(3, 2, 1));
}

TEST_F(RecoveryQueueTest, LongWaitOutranksSmallerNewTask) {
  add_task(PairId(1), 4 * kGiB);
  add_task(PairId(2), kGiB, Priority::kIdle, 0, Time(minutes(10)));
  EXPECT_THAT(get_order(), ElementsAre(2, 1));
  queue_.rank_tasks(Time(minutes(10)));
  EXPECT_THAT(get_order(), ElementsAre(1, 2));
}

TEST_F(RecoveryQueueTest, NewTaskDoesNotPreemptRunningCopyOfItsTenant) {
  Task& running = add_task(PairId(1), kMiB, Priority::kWaitingWriter);
  running.assignment = {.initial_bytes = kMiB, .remaining_bytes = kMiB};
  queue_.charge_tenant(running, kGiB);
  queue_.rank_tasks(Time());
  add_task(PairId(2), kMiB, Priority::kWaitingWriter);
  EXPECT_THAT(get_order(), ElementsAre(1, 2));
}

TEST_F(RecoveryQueueTest, TenantWithManySmallVolumesDoesNotStarveAnother) {
  constexpr PairId kOtherTenantsVolume(5000);
  for (PairId id = PairId(1); id < kOtherTenantsVolume; ++id) add_task(id, kGiB);
  add_task(kOtherTenantsVolume, 2 * kGiB, Priority::kIdle, 1);
  int served_count = 0;
  for (;; ++served_count) {
    queue_.rank_tasks({});
    Task& first = *queue_.get_ready_tasks().begin()->second;
    if (first.pair_id == kOtherTenantsVolume) break;
    queue_.charge_tenant(first, first.stored_bytes);
    queue_.remove_task(first);
  }
  EXPECT_NEAR(served_count, 1 / policy_.tenant_weight, 2);
}

RC_GTEST_FIXTURE_PROP(RecoveryQueueTest, HoldsEachTaskExactlyOnce, ()) {
  std::set<PairId> ready_ids;
  std::set<PairId> blocked_ids;
  for (const auto& [operation, number] :
       *rc::gen::arbitrary<std::vector<std::pair<std::uint8_t, std::uint16_t>>>()) {
    const PairId id(number % 8);
    if (operation % 4 == 3) {
      queue_.rank_tasks(Time(minutes(number)));
      continue;
    }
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
  RC_ASSERT(queue_.get_blocked_tasks().size() == blocked_ids.size());
  RC_ASSERT(queue_.get_size() == ready_ids.size() + blocked_ids.size());
}

}  // namespace
}  // namespace bulkhead::placement
