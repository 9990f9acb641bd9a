#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <tuple>
#include <vector>

#include "placement/task.h"

namespace bulkhead::placement {

// Holds one task per volume. A task is either ready, in the order in which bandwidth is offered,
// or blocked until some time, so that planning never scans tasks that cannot start.
//
// Within a priority the order is by cost: the remaining bytes, which minimizes the mean stall, plus
// a share of the bytes that the tenant has ahead of the task, divided by a factor that grows with
// the wait.
class RecoveryQueue {
 public:
  using Rank = std::tuple<Priority, double, PairId>;
  using ReadyTasks = absl::btree_map<Rank, Task*>;
  using BlockedTasks = absl::btree_map<std::pair<Time, PairId>, Task*>;

  explicit RecoveryQueue(const Policy& policy) : policy_(policy) {}

  // Adds a ready task unless the volume has one. References stay valid until the task is removed.
  Task& intern_task(PairId pair_id);
  void remove_task(Task& task);
  void make_ready(Task& task, Priority priority);
  void block_task(Task& task, Priority priority, WaitReason reason, Time until);
  // Counts copied bytes against the task's tenant while it has other tasks in the same class.
  void charge_tenant(const Task& task, std::uint64_t copied_bytes);
  // Recomputes all costs. Takes O(n log n).
  void rank_tasks(Time now);
  // Visits the ready tasks in order, and skips the rest of a class once `visit` returns false.
  // `visit` must not add, remove or reorder tasks.
  void visit_ready_tasks(absl::FunctionRef<bool(Task&)> visit);

  [[nodiscard]] Task* find_task(PairId pair_id);
  [[nodiscard]] const Task* find_task(PairId pair_id) const;
  [[nodiscard]] const ReadyTasks& get_ready_tasks() const { return ready_; }
  [[nodiscard]] const BlockedTasks& get_blocked_tasks() const { return blocked_; }
  [[nodiscard]] std::size_t get_size() const { return tasks_.size(); }

  // As of the last ranking: the bytes to copy for ready tasks (at most 1 GiB of each, so that it
  // measures the short copies), the space that degraded volumes without a target need, and the
  // number of degraded volumes.
  [[nodiscard]] std::uint64_t get_backlog_bytes() const { return backlog_bytes_; }
  [[nodiscard]] std::uint64_t get_needed_space() const { return needed_space_; }
  [[nodiscard]] std::size_t get_degraded_count() const { return degraded_count_; }

 private:
  using TenantBytes = absl::flat_hash_map<std::pair<Priority, std::uint32_t>, double>;

  void unlink_task(const Task& task);
  void update_totals();
  [[nodiscard]] double compute_cost(const Task& task) const;

  const Policy& policy_;
  absl::node_hash_map<PairId, Task> tasks_;
  ReadyTasks ready_;
  BlockedTasks blocked_;
  TenantBytes served_bytes_;
  Time ranked_at_;
  std::uint64_t backlog_bytes_ = 0;
  std::uint64_t needed_space_ = 0;
  std::size_t degraded_count_ = 0;
};

}  // namespace bulkhead::placement
