#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "protocol/repair.pb.h"
#include "recovery/repairer.h"

namespace bulkhead {

// Reads every stored block of the node's members, their snapshots and incomplete candidates once in
// a while, and those of a member at once when it needs an audit. Its progress survives a restart.
// The reads are local; only repairs use the network.
class Scrubber {
 public:
  struct Options {
    Duration interval = std::chrono::hours(24);  // The pause between two passes.
    std::uint64_t bytes_per_second = 10 * kMiB;
  };
  using CandidateHandler = absl::AnyInvocable<void(Replica&, const std::vector<std::uint64_t>&)>;

  // `on_bad_candidate` receives the offsets of an incomplete candidate's bad blocks.
  Scrubber(Runtime& runtime, Store& store, ReplicaTable& replicas, Repairer& repairer,
           IoScheduler& scheduler, Options options, CandidateHandler on_bad_candidate);

  void update_replica(PairId id);

 private:
  // A walk through the data of one replica after another.
  struct Walk {
    PairId id;
    SnapshotId snapshot_id;    // The head comes first, and then each snapshot.
    std::uint64_t offset = 0;  // Everything before it has been read.
    // Data that has been listed and not read. It ends at or before `listed_end`.
    std::deque<ByteRange> ranges;
    std::uint64_t listed_end = 0;
  };

  void load_state();
  void save_state();
  void schedule_step(Duration delay);
  void run_step();
  bool advance_audit();
  void advance_pass();
  // Moves to the next whole snapshot. Returns false if there is none.
  bool select_next_snapshot(Walk& walk) const;
  void list_page(Walk& walk, std::uint64_t size);
  // Starts one listing or read, which schedules the next step. Returns false at the replica's end.
  bool advance_walk(Walk& walk, const Replica& replica, std::uint64_t bytes_per_second);
  void handle_bad_blocks(Replica& replica, const std::vector<std::uint64_t>& offsets);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  Repairer& repairer_;
  std::shared_ptr<IoFlow> flow_;
  Options options_;
  CandidateHandler on_bad_candidate_;

  std::optional<Walk> pass_;
  Time next_pass_at_;
  absl::btree_set<PairId> audit_ids_;
  std::optional<Walk> audit_;
  Epoch audit_cutover_epoch_;
  bool is_idle_ = false;
  Time saved_at_;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
