#include "placement/recovery_queue.h"

#include <algorithm>
#include <cmath>

namespace bulkhead::placement {
namespace {

// A started copy yields only to one that is clearly cheaper, so that equals do not alternate.
constexpr double kStartedCostFactor = 0.8;
// What any copy costs besides its data. It also lets empty volumes age.
constexpr double kSetupCost = 64 * kKiB;

constexpr std::size_t kPrefetchDistance = 8;
constexpr std::size_t kCacheLineSize = 64;

void prefetch_task(const Task& task) {
  for (std::size_t offset = 0; offset < sizeof(Task); offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const char*>(&task) + offset);
  }
}

RecoveryQueue::Rank get_rank(const Task& task) { return {task.priority, task.cost, task.pair_id}; }

}  // namespace

Task& RecoveryQueue::intern_task(PairId pair_id) {
  const auto [found, is_new] = tasks_.try_emplace(pair_id);
  Task& task = found->second;
  if (is_new) {
    task.pair_id = pair_id;
    ready_.emplace(get_rank(task), &task);
  }
  return task;
}

Task* RecoveryQueue::find_task(PairId pair_id) {
  const auto found = tasks_.find(pair_id);
  return found == tasks_.end() ? nullptr : &found->second;
}

const Task* RecoveryQueue::find_task(PairId pair_id) const {
  const auto found = tasks_.find(pair_id);
  return found == tasks_.end() ? nullptr : &found->second;
}

void RecoveryQueue::unlink_task(const Task& task) {
  if (task.blocked_until) {
    blocked_.erase({*task.blocked_until, task.pair_id});
  } else {
    ready_.erase(get_rank(task));
  }
}

void RecoveryQueue::remove_task(Task& task) {
  unlink_task(task);
  tasks_.erase(PairId{task.pair_id});
}

void RecoveryQueue::make_ready(Task& task, Priority priority) {
  unlink_task(task);
  task.blocked_until.reset();
  if (task.priority != priority) task.tenant_bytes_ahead = 0;
  // A newcomer is charged what its tenant has been served, or it would preempt every running copy.
  task.tenant_bytes_ahead =
      std::max(task.tenant_bytes_ahead, served_bytes_[{priority, task.tenant}]);
  task.priority = priority;
  task.cost = compute_cost(task);
  ready_.emplace(get_rank(task), &task);
}

void RecoveryQueue::block_task(Task& task, Priority priority, WaitReason reason, Time until) {
  unlink_task(task);
  task.blocked_until = until;
  task.priority = priority;
  task.wait_reason = reason;
  blocked_.emplace(std::pair(until, task.pair_id), &task);
}

void RecoveryQueue::charge_tenant(const Task& task, std::uint64_t copied_bytes) {
  served_bytes_[{task.priority, task.tenant}] += static_cast<double>(copied_bytes);
}

double RecoveryQueue::compute_cost(const Task& task) const {
  const Time waiting_since = task.get_writer_waiting_since().value_or(task.degraded_at);
  if (!policy_.is_shortest_first) return to_seconds(waiting_since.time_since_epoch());
  const double bytes = kSetupCost + static_cast<double>(task.get_remaining_bytes()) +
                       policy_.tenant_weight * task.tenant_bytes_ahead;
  const double waited_seconds = std::max(0.0, to_seconds(ranked_at_ - waiting_since));
  return bytes * (task.assignment ? kStartedCostFactor : 1) /
         (1 + waited_seconds / to_seconds(policy_.aging_time));
}

// A long queue's tasks are in no processor cache, so each is fetched ahead of its turn.
void RecoveryQueue::visit_ready_tasks(absl::FunctionRef<bool(Task&)> visit) {
  auto ahead = ready_.begin();
  std::size_t lead = 0;
  for (auto entry = ready_.begin(); entry != ready_.end();) {
    for (; lead < kPrefetchDistance && ahead != ready_.end(); ++lead, ++ahead) {
      prefetch_task(*ahead->second);
    }
    if (visit(*entry->second)) {
      ++entry;
      --lead;
    } else {
      entry = ahead = ready_.upper_bound({std::get<Priority>(entry->first), HUGE_VAL, PairId()});
      lead = 0;
    }
  }
}

void RecoveryQueue::rank_tasks(Time now) {
  ranked_at_ = now;
  update_totals();

  // The previous order gives each task's position among those of its tenant. A tenant without
  // ready tasks drops out of served_bytes_.
  TenantBytes served_bytes;
  TenantBytes bytes_ahead;
  std::vector<std::pair<Rank, Task*>> ranked;
  ranked.reserve(ready_.size());
  visit_ready_tasks([&](Task& task) {
    const std::pair key(task.priority, task.tenant);
    const auto [ahead, is_first] = bytes_ahead.try_emplace(key, 0);
    if (is_first) ahead->second = served_bytes[key] = served_bytes_[key];
    task.tenant_bytes_ahead = ahead->second;
    ahead->second += static_cast<double>(task.get_remaining_bytes());
    task.cost = compute_cost(task);
    ranked.emplace_back(get_rank(task), &task);
    return true;
  });
  served_bytes_ = std::move(served_bytes);
  std::ranges::sort(ranked, {}, &std::pair<Rank, Task*>::first);
  ready_ = ReadyTasks(ranked.begin(), ranked.end());
}

void RecoveryQueue::update_totals() {
  backlog_bytes_ = needed_space_ = degraded_count_ = 0;
  for (const auto& [pair_id, task] : tasks_) {
    if (!task.blocked_until && !task.is_standby()) {
      backlog_bytes_ += std::min(task.get_remaining_bytes(), kGiB);
    }
    if (!task.is_degraded()) continue;
    ++degraded_count_;
    if (!task.assignment) needed_space_ += task.size_bytes;
  }
}

}  // namespace bulkhead::placement
