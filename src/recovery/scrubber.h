#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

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
  // By how much the present pass is later than twice the time that the stored data needs.
  [[nodiscard]] Duration get_overdue_time() const;
  [[nodiscard]] std::uint64_t get_read_bytes() const { return read_bytes_; }
  [[nodiscard]] std::uint64_t get_pass_count() const { return pass_count_; }

 private:
  // A walk through the data of one replica after another.
  struct Walk {
    PairId id;
    // A pass reads a clone's origin first, then the head, and then each snapshot.
    SnapshotId snapshot_id;
    std::uint64_t offset = 0;  // Everything before it has been read.
    // Data that has been listed and not read. It ends at or before `listed_end`.
    std::deque<ByteRange> ranges;
    std::uint64_t listed_end = 0;
    bool is_clean = true;  // It has read the image and those before it, and found no bad block.
    bool is_origin_verified = false;
  };

  void load_state();
  void save_state();
  void schedule_step(Duration delay);
  void run_step();
  bool advance_audit();
  void advance_pass();
  [[nodiscard]] Walk start_pass_walk(PairId id) const;
  // Moves to the head or to the next whole snapshot. Returns false if there is none.
  bool select_next_image(Walk& walk);
  [[nodiscard]] std::uint64_t get_cut_id(ImageId image) const;
  // An image that this pass has read and that shares blocks with the walk's.
  [[nodiscard]] std::optional<ImageId> find_read_image(const Walk& walk) const;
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
  Time pass_due_at_;  // Unlike next_pass_at_, a restart does not postpone it.
  // The snapshots and origins in which this pass has found no bad block, by cut id.
  absl::flat_hash_map<std::uint64_t, ImageId> verified_cuts_;
  absl::btree_set<PairId> audit_ids_;
  std::optional<Walk> audit_;
  Epoch audit_cutover_epoch_;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t pass_count_ = 0;
  bool is_idle_ = false;
  Time saved_at_;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
