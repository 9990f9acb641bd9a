#pragma once

#include <map>
#include <tuple>

#include "recovery/repairer.h"

namespace bulkhead {

// Goes through the marked blocks of the node's members and has each repaired. The marks are the
// queue, so it holds any number of blocks and survives a restart.
class RepairScheduler {
 public:
  RepairScheduler(Runtime& runtime, Store& store, ReplicaTable& replicas, Repairer& repairer)
      : runtime_(runtime),
        store_(store),
        replicas_(replicas),
        repairer_(repairer),
        timer_(runtime) {}

  void update_replica(PairId id);

 private:
  // Epoch, pairing, number of former members and number of marks. A change may let a repair
  // succeed.
  using Conditions = std::tuple<Epoch, bool, std::size_t, std::uint64_t>;

  struct Pass {
    Conditions conditions;
    std::uint64_t next_offset = 0;
    Time due_at;
    Duration pause{};  // After this pass.
  };

  void schedule_step(Time due_at);
  void advance_passes();
  // Returns false if the repairer is busy.
  bool advance_pass(Replica& replica, Pass& pass);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  Repairer& repairer_;
  std::map<PairId, Pass> passes_;
  PairId last_served_id_;
  Time next_step_at_;
  Timer timer_;
};

}  // namespace bulkhead
