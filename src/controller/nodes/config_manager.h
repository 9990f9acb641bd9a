#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <vector>

#include "controller/nodes/node_service.h"
#include "controller/state/deferred_writer.h"
#include "controller/state/takeover_history.h"
#include "controller/volumes/tombstone_collector.h"

namespace bulkhead {

// Makes every change to a volume's record: commit, withhold, publish. A volume has one change under
// way at a time, so a check of its published record and the commit are one compare-and-swap.
class ConfigManager {
 public:
  struct Counters {
    std::uint64_t failover_count = 0;
    std::uint64_t cutover_count = 0;
  };

  using Observer = absl::AnyInvocable<void(const pb::VolumeRecord&)>;

  ConfigManager(Runtime& runtime, ZoneState& zone, NodeService& nodes);

  [[nodiscard]] bool is_changing(VolumeId id) const { return changes_.contains(id); }
  // Runs `callback` at a moment when the volume is not changing: now, or after waiting failovers.
  void run_when_idle(VolumeId id, Callback callback);
  // Replaces the record of a volume that is not changing, and assigns its version. A new volume
  // must not have kReconfiguration.
  void commit_record(pb::VolumeRecord record, RecordWriter::Priority priority,
                     Callback on_published);

  // `observer` sees each record once it is published, and must not start a change.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

  void check_failover(VolumeId id);
  // The proposal is handled in this turn of the event loop, in a batch.
  void receive_proposal(NodeId sender_id, const pb::Proposal& proposal);
  // Drops the node's waiting proposals, and calls back once its accepted cutovers are published.
  void settle_proposals(NodeId sender_id, Callback on_settled);

  [[nodiscard]] const TombstoneCollector& get_tombstones() const { return tombstones_; }
  [[nodiscard]] const Counters& get_counters() const { return counters_; }
  // Calls back once each member of the volume's segments has the published record or no lease.
  void fence_segments(VolumeId id, Callback on_done);

 private:
  struct Change {
    pb::VolumeRecord record;
    Callback on_published;
    bool is_reconfiguration = false;
    NodeId cutover_source_id;
    std::vector<std::pair<NodeId, pb::Proposal>> proposals;
    std::vector<Callback> waiters;
  };

  void schedule_postponed_failovers();
  void rewrite_record(VolumeId id, Callback on_written);
  void handle_committed(std::span<const VolumeId> ids);
  void publish_after_fence(Change& change);
  void publish_record(Change& change);
  void handle_received_proposals();
  void handle_proposal(NodeId sender_id, const pb::Proposal& proposal);
  void finish_change(VolumeId id);
  void commit_next_epoch(pb::VolumeRecord record, Callback on_published = {});
  // Without `cause`, the state of the members tells it.
  void commit_swap(const pb::VolumeRecord& current, std::optional<pb::Event::Cause> cause = {});
  void handle_takeover(const pb::VolumeRecord& current, NodeId sender_id);
  void commit_cutover(const pb::VolumeRecord& current, NodeId source_id,
                      const pb::Proposal& proposal);
  void push_config(NodeId node_id, VolumeId id);

  Runtime& runtime_;
  ZoneState& zone_;
  NodeService& nodes_;
  DeferredWriter deferred_writer_;
  absl::node_hash_map<VolumeId, Change> changes_;
  std::vector<std::pair<NodeId, pb::Proposal>> received_proposals_;
  Timer proposal_timer_{runtime_};
  TombstoneCollector tombstones_;
  TakeoverHistory takeovers_;
  TakeoverHistory slow_primary_swaps_;
  std::vector<Observer> observers_;
  Counters counters_;
  std::size_t uncommitted_count_ = 0;  // Of reconfigurations.
  absl::btree_set<VolumeId> postponed_failover_ids_;
  Timer failover_timer_;
};

}  // namespace bulkhead
