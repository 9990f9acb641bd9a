#include "placement/recovery_queue.h"

#include <bit>
#include <cmath>
#include <queue>

#include "common/prefetch.h"
#include "placement/rates.h"

namespace bulkhead::placement {
namespace {

// A source with a quarter of the longest queue ranks as if its volumes were twice as large.
constexpr double kQueueLengthWeight = 0.5;
// However long its tenant's queue, a short copy ranks as at most this part of a whole copy. Behind
// a whole copy that waits for its target, it would be skipped with the rest of its source's tasks.
constexpr std::uint64_t kShortCopyRankDivisor = 4;

}  // namespace

Task& RecoveryQueue::intern_task(PairId pair_id) {
  Task& task = tasks_[pair_id];
  task.pair_id = pair_id;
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

void RecoveryQueue::prefetch_tasks(std::span<const PairId> pair_ids) const {
  for (const PairId pair_id : pair_ids) tasks_.prefetch(pair_id);
  for (const PairId pair_id : pair_ids) prefetch_object(find_task(pair_id));
}

void RecoveryQueue::unlink_task(Task& task) {
  QueueLinks& links = task.links;
  demand_ -= std::exchange(links.demand, {});
  if (const auto until = std::exchange(task.blocked_until, std::nullopt)) {
    blocked_.erase({*until, task.pair_id});
  }
  if (const auto size_bytes = std::exchange(links.missing_space, std::nullopt)) {
    without_space_.erase({task.priority, *size_bytes, task.pair_id});
  }
  const std::optional<double> rank = std::exchange(links.rank, std::nullopt);
  if (!rank) return;
  ReadyClass& ready = ready_[task.priority];
  const auto erase_from = [&](auto& lists, const auto& key) {
    const auto list = lists.find(key);
    list->second.erase({*rank, task.pair_id});
    if (list->second.empty()) lists.erase(list);
  };
  if (links.standby_source) {
    erase_from(ready.standbys, std::pair(*links.standby_source, !links.source));
  } else if (links.source) {
    erase_from(ready.unstarted_by_source, *links.source);
  } else {
    ready.started.erase({*rank, task.pair_id});
  }
}

void RecoveryQueue::remove_task(Task& task) {
  unlink_task(task);
  set_tenant_group(task, std::nullopt);
  tasks_.erase(PairId{task.pair_id});
}

void RecoveryQueue::make_ready(Task& task, Priority priority) {
  set_tenant_group(task, TenantGroup(priority, task.tenant, std::bit_width(task.stored_bytes)));
  QueueLinks& links = task.links;
  const NodeIndex source = task.assignment ? task.assignment->source : task.route.source;
  const bool is_standby = task.is_standby() && priority == Priority::kBackground;
  auto position = std::tie(task.priority, links.rank, links.source, links.standby_source);
  const std::tuple new_position(priority, std::optional(compute_rank(task)),
                                task.assignment ? std::nullopt : std::optional(source),
                                is_standby ? std::optional(source) : std::nullopt);
  // A node's change of state updates all of its tasks, and moves few of them.
  if (position == new_position) {
    demand_ -= std::exchange(links.demand, {});
    return add_demand(task);
  }
  unlink_task(task);
  position = new_position;
  ReadyClass& ready = ready_[priority];
  TaskList& list = is_standby        ? ready.standbys[{source, task.assignment.has_value()}]
                   : task.assignment ? ready.started
                                     : ready.unstarted_by_source[source];
  list.emplace(std::pair(*task.links.rank, task.pair_id), &task);
  add_demand(task);
}

void RecoveryQueue::block_task(Task& task, Priority priority, WaitReason reason, Time until) {
  // Most updates of a task in a hold-down leave its position as it is.
  if (reason == WaitReason::kHoldDown && task.wait_reason == reason &&
      task.blocked_until == until && task.priority == priority) {
    demand_ -= std::exchange(task.links.demand, {});
    return add_demand(task);
  }
  unlink_task(task);
  task.blocked_until = until;
  task.priority = priority;
  task.wait_reason = reason;
  blocked_.emplace(std::pair(until, task.pair_id), &task);
  if (reason == WaitReason::kNoSpace && !task.cleared_target) {
    task.links.missing_space = task.get_occupied_bytes();
    without_space_.emplace(std::tuple(priority, task.get_occupied_bytes(), task.pair_id), &task);
  }
  add_demand(task);
}

void RecoveryQueue::add_demand(Task& task) {
  ++update_count_;
  Demand& demand = task.links.demand;
  if (!task.blocked_until && !task.is_standby()) {
    demand.backlog_bytes =
        std::clamp(task.get_remaining_bytes(), task.get_short_copy_bytes() / 4, kGiB);
    if (task.priority == Priority::kBackground) demand.background_move_count = 1;
  }
  if (task.is_standby()) {
    demand.standby_count = 1;
    if (task.assignment && task.assignment->is_stream_current()) demand.current_standby_count = 1;
    // Its need is half as much again as its writes, and is rounded up to a power of two.
    if (task.is_streaming())
      demand.stream_rate =
          get_peak_rate(std::max(kMinStandbyRate, 3 * task.assignment->written_bytes_per_second));
  }
  if (task.is_degraded()) {
    demand.degraded_count = 1;
    if (task.get_writer_waiting_since()) demand.waiting_writer_count = 1;
    if (!task.assignment) demand.space_bytes = task.size_bytes;
    if (task.priority <= Priority::kWriter) demand.writer_space_bytes = demand.space_bytes;
  }
  demand_ += demand;
}

void RecoveryQueue::set_tenant_group(Task& task, std::optional<TenantGroup> group) {
  const std::optional<TenantGroup> previous = std::exchange(task.links.tenant_group, group);
  if (previous == group) return;
  if (previous && --tenant_group_sizes_[*previous] == 0) tenant_group_sizes_.erase(*previous);
  if (group) task.links.tenant_group_index = tenant_group_sizes_[*group]++;
}

// The logarithm of the apparent size. That size halves with every `aging_time` of waiting, which
// shifts all ranks alike, so only the start of the wait enters.
double RecoveryQueue::compute_rank(const Task& task) const {
  if (task.is_cutting_over()) return -HUGE_VAL;
  const Time waiting_since = task.get_writer_waiting_since().value_or(task.degraded_at);
  const double age_rank =
      to_seconds(waiting_since.time_since_epoch()) / to_seconds(policy_.aging_time);
  if (!policy_.is_shortest_first) return age_rank;
  // A started copy has had its turn in its group. With the index that it got in a longer queue, the
  // tenant's next volume of the same size would preempt it.
  const std::uint32_t group_index = task.assignment ? 0 : task.links.tenant_group_index;
  // A short copy ends sooner than its preemption would.
  const bool is_short = task.get_remaining_bytes() <= task.get_short_copy_bytes();
  const std::uint64_t short_bytes = task.assignment ? 0 : task.get_short_copy_bytes();
  const std::uint64_t bytes = is_short ? short_bytes : task.get_remaining_bytes();
  double apparent_bytes =
      static_cast<double>(bytes + kBlockSize) * (1 + policy_.tenant_weight * group_index);
  if (is_short && task.is_degraded()) {
    const std::uint64_t max_bytes = task.stored_bytes / kShortCopyRankDivisor + kBlockSize;
    apparent_bytes = std::min(apparent_bytes, static_cast<double>(max_bytes));
  }
  return age_rank + std::log2(apparent_bytes);
}

std::size_t RecoveryQueue::visit_ready_tasks(Priority priority,
                                             absl::FunctionRef<bool(NodeIndex)> includes_standbys,
                                             absl::FunctionRef<Visit(Task&)> visit) const {
  const auto ready = ready_.find(priority);
  if (ready == ready_.end()) return 0;
  struct Cursor {
    TaskList::key_type key;
    TaskList::const_iterator position;
    const TaskList* list;
    double rank_offset;
    bool operator<(const Cursor& other) const { return key > other.key; }
  };
  std::vector<Cursor> cursors;
  const auto add_list = [&](const TaskList& list, double rank_offset = 0) {
    if (list.empty()) return;
    const auto [rank, pair_id] = list.begin()->first;
    cursors.push_back({{rank + rank_offset, pair_id}, list.begin(), &list, rank_offset});
  };
  add_list(ready->second.started);
  // The source with the longest queue ends last. No offset is negative, so none causes a
  // preemption.
  const double weight = priority <= Priority::kExposed ? kQueueLengthWeight : 0;
  std::size_t max_size = 0;
  for (const auto& [source, list] : ready->second.unstarted_by_source)
    max_size = std::max(max_size, list.size());
  for (const auto& [source, list] : ready->second.unstarted_by_source) {
    add_list(list,
             weight * std::log2(static_cast<double>(max_size) / static_cast<double>(list.size())));
  }
  for (const auto& [key, list] : ready->second.standbys) {
    if (includes_standbys(key.first)) add_list(list);
  }

  std::size_t examined_count = cursors.size();
  for (std::priority_queue heap(std::less<>(), std::move(cursors)); !heap.empty();) {
    Cursor cursor = heap.top();
    heap.pop();
    ++examined_count;
    if (const auto successor = std::next(cursor.position); successor != cursor.list->end())
      prefetch_object(successor->second);
    const Visit next = visit(*cursor.position->second);
    if (next == Visit::kStop) break;
    const bool is_skipped = next == Visit::kSkipSource && cursor.position->second->links.source;
    if (is_skipped || ++cursor.position == cursor.list->end()) continue;
    cursor.key = cursor.position->first;
    cursor.key.first += cursor.rank_offset;
    heap.push(cursor);
  }
  return examined_count;
}

std::vector<const Task*> RecoveryQueue::list_ready_tasks() const {
  std::vector<const Task*> tasks;
  for (const auto& [priority, ready] : ready_) {
    visit_ready_tasks(
        priority, [](NodeIndex) { return false; },
        [&](const Task& task) {
          tasks.push_back(&task);
          return Visit::kContinue;
        });
  }
  return tasks;
}

bool RecoveryQueue::has_ready_task(Priority priority) const {
  const auto ready = ready_.find(priority);
  return ready != ready_.end() &&
         !(ready->second.started.empty() && ready->second.unstarted_by_source.empty() &&
           ready->second.standbys.empty());
}

}  // namespace bulkhead::placement
