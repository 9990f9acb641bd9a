#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/membership.pb.h"
#include "recovery/snapshot_fetch.h"

namespace bulkhead {

// Makes the node's snapshots follow the controller's plans: it deletes and labels them, and fetches
// those that a member lacks or has found damaged. It also fetches the origins of new clones.
class SnapshotManager {
 public:
  SnapshotManager(Runtime& runtime, Store& store, ReplicaTable& replicas, SnapshotSpace& space,
                  PeerLinks& links, IoScheduler& scheduler, absl::AnyInvocable<bool()> has_lease);

  void apply_update(const pb::ConfigUpdate& update);
  void update_replica(PairId id);
  // Ends the backoff of the pair's fetches.
  void retry_fetches(PairId id);
  void handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  void handle_link_change(const PeerLink& link);

 private:
  // What the node should hold of one pair, or of one requested origin.
  struct Goal {
    explicit Goal(Runtime& runtime) : retry_timer(runtime), expiry_timer(runtime) {}

    std::vector<pb::HeldSnapshot> snapshots;  // Newest first.
    std::optional<pb::OriginRequest> origin;
    std::set<SnapshotId> deferred_deletion_ids;  // See Replica::may_hold_reverted_block().
    std::uint64_t instance = 0;                  // Of the replica during the fetch.
    // Failures rotate through the holders, and then through the missing snapshots.
    std::size_t attempt_number = 0;
    std::size_t failure_count = 0;  // Since the last success or news.
    std::vector<NodeId> holder_ids;
    std::uint64_t fetch_space_bytes = 0;  // The unreserved space at the start of the last fetch.
    bool is_queued = false;
    Timer retry_timer;
    Timer expiry_timer;
  };

  void apply_plan(const pb::SnapshotPlan& plan);
  void stage_origin(const pb::OriginRequest& request);
  void restart_origin_expiry(PairId id);
  void drop_origin(PairId id);
  [[nodiscard]] std::vector<pb::Member> list_holders(PairId id, const Goal& goal) const;
  [[nodiscard]] std::vector<const pb::HeldSnapshot*> list_missing(PairId id,
                                                                  const Goal& goal) const;
  void queue_goal(PairId id, Goal& goal);
  void start_fetches();
  void finish_fetch(PairId id, SnapshotFetch::Outcome outcome);
  // Retries once the node has more space than the failed fetch had, or at `deadline`.
  void wait_for_space(PairId id, Time deadline);

  FetchContext context_;
  ReplicaTable& replicas_;
  PeerLinks& links_;
  absl::AnyInvocable<bool()> has_lease_;
  std::map<PairId, Goal> goals_;
  std::map<PairId, Timer> staging_timers_;  // Of the origins that wait for the space pool.
  std::deque<PairId> queued_ids_;
  std::map<PairId, SnapshotFetch> fetches_;
};

}  // namespace bulkhead
