#pragma once

#include <map>
#include <memory>

#include "protocol/membership.pb.h"
#include "recovery/comparison_pacer.h"
#include "recovery/page_comparison.h"
#include "replication/replicator.h"
#include "transport/inbound_peers.h"

namespace bulkhead {

// Compares each member and its snapshots with its peer's once after a cutover or a revert, marks
// what differs as a conflict, and applies an operator's choice ("Comparisons" in
// docs/internals/copies.md). Each member does so by itself, and changes only its own marks.
class MemberComparer {
 public:
  MemberComparer(Runtime& runtime, Store& store, ReplicaTable& replicas, Replicator& replicator,
                 PeerLinks& links, InboundPeers& inbound, ChecksumReader& reader,
                 ComparisonPacer& pacer)
      : runtime_(runtime),
        store_(store),
        replicas_(replicas),
        replicator_(replicator),
        links_(links),
        inbound_(inbound),
        reader_(reader),
        pacer_(pacer) {}

  // Call once the zone has feature level 5. Nothing is compared before.
  void enable_comparisons();
  void update_replica(PairId id);
  void apply_choice(const pb::ConflictChoice& choice);
  // Both return false unless the message belongs to one of this node's pairings.
  bool handle_request(NodeId sender, const pb::PeerMessage& message);
  bool handle_reply(NodeId sender, const pb::PeerMessage& message, const Buffer& payload);

 private:
  // One page, or the resolution of one run of blocks. It belongs to one pairing.
  struct Step {
    std::uint64_t pairing_id = 0;
    std::uint64_t request_id = 0;
    std::unique_ptr<PageComparison> page = {};
    ByteRange resolved_range = {};
    CallbackScope scope = {};
  };
  struct Job {
    explicit Job(Runtime& runtime) : timer(runtime) {}

    std::pair<std::uint64_t, Sequence> content_key;  // See pb::ComparedPair.
    bool needs_head = false;
    // The image that is being compared, and how far. The cut id is 0 for the head.
    SnapshotId snapshot_id;
    std::uint64_t cut_id = 0;
    std::uint64_t next_index = 0;
    // The first chunk of the head with an undecided block, at which the next pass starts.
    std::optional<std::uint64_t> undecided_index;
    int repeated_pass_count = 0;
    std::optional<ByteRange> snapshot_conflict;
    std::optional<pb::ConflictChoice> choice;
    std::uint64_t resolution_offset = 0;
    std::shared_ptr<PeerLink> link;
    std::unique_ptr<Step> step;
    bool is_waiting = false;  // For `timer` or a turn.
    Timer timer;
    CallbackScope scope;
  };

  [[nodiscard]] bool needs_comparison(const pb::HeldSnapshot& snapshot, const Job* job) const;
  // The first snapshot from `first_id` on that needs one, or else an earlier one. Null if none
  // does.
  [[nodiscard]] const pb::HeldSnapshot* find_next_snapshot(PairId id, SnapshotId first_id,
                                                           const Job* job) const;
  [[nodiscard]] bool has_work(const Replica& replica, const Job* job) const;
  // Null unless the replica is still in the pairing of the job's step.
  Replica* find_step_replica(PairId id, const Job& job);
  // Ends the present step, and starts the next one in a turn after `delay`.
  void schedule_step(PairId id, Job& job, Duration delay);
  void start_step(PairId id, Job& job);
  void start_page(Replica& replica, Job& job);
  void advance_page(PairId id, Job& job);
  void send_request(PairId id, Job& job, const pb::ChecksumRequest& request);
  void finish_page(Replica& replica, Job& job);
  void finish_snapshot(PairId id, Job& job);
  // Returns false if no conflict of the head is left after `job.resolution_offset`.
  bool start_resolution(Replica& replica, Job& job);
  void write_chosen_blocks(PairId id, Job& job, Buffer data);
  // Passes the data of `range` up to its first bad block.
  void read_intact_prefix(PairId id, ByteRange range, absl::AnyInvocable<void(Buffer)> completion);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  Replicator& replicator_;
  PeerLinks& links_;
  InboundPeers& inbound_;
  ChecksumReader& reader_;
  ComparisonPacer& pacer_;
  bool is_enabled_ = false;
  std::map<PairId, Job> jobs_;
  CallbackScope scope_;
};

}  // namespace bulkhead
