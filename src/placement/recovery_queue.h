#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <tuple>

#include "placement/task.h"

namespace bulkhead::placement {

// Holds one task per volume. A task is either ready or blocked until some time. Ready tasks that
// have not started are kept by source, so that planning passes over a busy source in one step.
//
// Within a class the order is by remaining bytes, which minimizes the mean stall, corrected for
// age and for the tenant's other tasks. A rank does not depend on the current time, so a task is
// touched only when it changes.
class RecoveryQueue {
 public:
  using BlockedTasks = absl::btree_map<std::pair<Time, PairId>, Task*>;
  enum class Visit : std::uint8_t {
    kContinue,
    kSkipSource,  // Omit the source's further tasks, except those that have started.
    kStop,
  };

  explicit RecoveryQueue(const Policy& policy) : policy_(policy) {}

  // A new task must be made ready, blocked or removed next. References stay valid until removal.
  Task& intern_task(PairId pair_id);
  void remove_task(Task& task);
  // Also call these two after a change to a task that is already ready, or blocked.
  void make_ready(Task& task, Priority priority);
  void block_task(Task& task, Priority priority, WaitReason reason, Time until);

  // Visits the ready tasks of a class in order. `visit` must not add, remove or reorder tasks.
  // It includes only the standbys whose source `includes_standbys` accepts. Returns the number of
  // tasks and sources that it examined.
  std::size_t visit_ready_tasks(Priority priority,
                                absl::FunctionRef<bool(NodeIndex)> includes_standbys,
                                absl::FunctionRef<Visit(Task&)> visit) const;
  // Without the standbys.
  [[nodiscard]] std::vector<const Task*> list_ready_tasks() const;
  [[nodiscard]] bool has_ready_task(Priority priority) const;

  [[nodiscard]] Task* find_task(PairId pair_id);
  [[nodiscard]] const Task* find_task(PairId pair_id) const;
  // Loads the tasks into the cache. See kPrefetchBatchSize.
  void prefetch_tasks(std::span<const PairId> pair_ids) const;
  [[nodiscard]] const BlockedTasks& get_blocked_tasks() const { return blocked_; }
  // Those that wait for space and have no node being cleared, the most urgent and smallest first.
  [[nodiscard]] const auto& get_tasks_without_space() const { return without_space_; }
  [[nodiscard]] std::size_t get_size() const { return tasks_.size(); }
  [[nodiscard]] std::size_t get_size_without_standbys() const {
    return tasks_.size() - demand_.standby_count;
  }
  [[nodiscard]] const Demand& get_demand() const { return demand_; }
  // The number of times that a task has been ranked or blocked.
  [[nodiscard]] std::uint64_t get_update_count() const { return update_count_; }

 private:
  using TaskList = absl::btree_map<std::pair<double, PairId>, Task*>;
  struct ReadyClass {
    TaskList started;
    absl::btree_map<NodeIndex, TaskList> unstarted_by_source;
    // By source, and by whether they have started.
    absl::btree_map<std::pair<NodeIndex, bool>, TaskList> standbys;
  };

  void unlink_task(Task& task);
  void add_demand(Task& task);
  void set_tenant_group(Task& task, std::optional<TenantGroup> group);
  [[nodiscard]] double compute_rank(const Task& task) const;

  const Policy& policy_;
  absl::node_hash_map<PairId, Task> tasks_;
  std::map<Priority, ReadyClass> ready_;
  BlockedTasks blocked_;
  absl::btree_map<std::tuple<Priority, std::uint64_t, PairId>, Task*> without_space_;
  absl::flat_hash_map<TenantGroup, std::uint32_t> tenant_group_sizes_;
  Demand demand_;
  std::uint64_t update_count_ = 0;
};

}  // namespace bulkhead::placement
