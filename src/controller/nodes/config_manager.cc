#include "controller/nodes/config_manager.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/injected_bug.h"
#include "common/prefetch.h"
#include "controller/nodes/removed_members.h"
#include "controller/state/completion_counter.h"
#include "controller/state/etcd_keys.h"
#include "controller/status/event_recording.h"
#include "controller/volumes/promotion_rules.h"
#include "controller/volumes/volume_policy.h"
#include "protocol/segment_layout.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

using Priority = RecordWriter::Priority;

// Senders repeat their proposals, so the rest can be dropped.
constexpr std::size_t kMaxWaitingProposalCount = 4;
// Beyond this many uncommitted reconfigurations, failovers wait and cutovers do not. A cutover from
// the mirror makes that the primary too, so most failovers of a storm then need no commit.
constexpr std::size_t kFailoverWindow = 1024;

}  // namespace

ConfigManager::ConfigManager(Runtime& runtime, ZoneState& zone, NodeService& nodes)
    : runtime_(runtime),
      zone_(zone),
      nodes_(nodes),
      deferred_writer_(runtime, zone,
                       {.on_committed = std::bind_front(&ConfigManager::handle_committed, this),
                        .rewrite_record = std::bind_front(&ConfigManager::rewrite_record, this)}),
      tombstones_(runtime, zone, nodes),
      failover_timer_(runtime) {}

void ConfigManager::run_when_idle(VolumeId id, Callback callback) {
  // `callback` may act on a member's acknowledgement, which must not overtake that member's earlier
  // proposal: a cutover adds a member that the acknowledgement does not cover.
  const auto is_for_volume = [id](const auto& entry) { return entry.second.volume_id() == id; };
  while (true) {
    const auto found = std::ranges::find_if(received_proposals_, is_for_volume);
    if (found == received_proposals_.end()) break;
    const auto [sender_id, proposal] = std::move(*found);
    received_proposals_.erase(found);
    handle_proposal(sender_id, proposal);
  }
  const auto iterator = changes_.find(id);
  if (iterator == changes_.end()) return callback();
  iterator->second.waiters.push_back(std::move(callback));
}

void ConfigManager::commit_record(pb::VolumeRecord record, Priority priority,
                                  Callback on_published) {
  const VolumeId id(record.volume_id());
  const auto [entry, was_idle] = changes_.try_emplace(id);
  BULKHEAD_CHECK(was_idle, "volume {:016x} is already changing", id);
  BULKHEAD_CHECK(!record.is_unconfirmed(), "volume {:016x} is unconfirmed", id);
  // Every succession of a new pair's writers is recorded, so its first writer is a witness.
  if (zone_.volumes.find(id) == nullptr) record.set_min_witness_number(1);
  record.set_version(record.version() + 1);
  Change& change = entry->second;
  change.record = std::move(record);
  change.on_published = std::move(on_published);
  change.is_reconfiguration = priority == Priority::kReconfiguration;
  if (change.is_reconfiguration && uncommitted_count_++ >= zone_.backlog_queue_size)
    return deferred_writer_.write(change.record);
  zone_.writer.write(priority, {get_volume_key(id), change.record.SerializeAsString()}, [this, id] {
    handle_committed({&id, 1});
  });
}

// It counts as a change, so that it cannot overwrite a later one.
void ConfigManager::rewrite_record(VolumeId id, Callback on_written) {
  run_when_idle(id, [this, id, on_written = std::move(on_written)]() mutable {
    const pb::VolumeRecord* record = zone_.volumes.find(id);
    if (record == nullptr || record->is_deleted()) return on_written();
    changes_.try_emplace(id).first->second.waiters.push_back(std::move(on_written));
    zone_.writer.write(Priority::kBulk, {get_volume_key(id), record->SerializeAsString()},
                       [this, id] { finish_change(id); });
  });
}

void ConfigManager::handle_committed(std::span<const VolumeId> ids) {
  while (!ids.empty()) {
    const std::span batch = ids.first(std::min(ids.size(), kPrefetchBatchSize));
    ids = ids.subspan(batch.size());
    zone_.volumes.prefetch_records(batch);
    for (const VolumeId id : batch) prefetch_object(&changes_.at(id));
    for (const VolumeId id : batch) {
      Change& change = changes_.at(id);
      if (change.is_reconfiguration) {
        --uncommitted_count_;
        schedule_postponed_failovers();
      }
      publish_after_fence(change);
    }
  }
}

void ConfigManager::publish_after_fence(Change& change) {
  const VolumeId id(change.record.volume_id());
  const pb::VolumeRecord* previous = zone_.volumes.find(id);
  if (previous == nullptr || previous->primary_node_id() == change.record.primary_node_id() ||
      is_bug_injected("skip_lease_wait")) {
    return publish_record(change);
  }
  // The old primary may still be answering reads under its lease.
  NodeChannel& channel = nodes_.get_channel(NodeId(previous->primary_node_id()));
  if (channel.get_lease_expiry() <= runtime_.get_time()) return publish_record(change);
  zone_.volumes.withhold(change.record);
  channel.fence(id, [this, &change](bool) { publish_record(change); });
}

void ConfigManager::publish_record(Change& change) {
  pb::VolumeRecord& record = change.record;
  const VolumeId id(record.volume_id());
  if (const pb::VolumeRecord* previous = zone_.volumes.find(id)) {
    for (const NodeId node_id :
         {NodeId(previous->primary_node_id()), NodeId(previous->mirror_node_id())}) {
      push_config(node_id, id);
      if (!is_member(record, node_id)) zone_.nodes.get_node(node_id).conditions.erase(id);
    }
    push_config(NodeId(previous->retained_node_id()), id);
  }
  push_config(NodeId(record.primary_node_id()), id);
  push_config(NodeId(record.mirror_node_id()), id);
  if (record.is_deleted()) tombstones_.add_tombstone(record);
  zone_.activity.update_pair(record);
  const pb::VolumeRecord& published = zone_.volumes.publish(std::move(record));
  for (Observer& observer : observers_) observer(published);
  if (change.on_published) change.on_published();
  finish_change(id);
}

// Any of these may start the next change; the rest then wait again.
void ConfigManager::finish_change(VolumeId id) {
  const auto entry = changes_.extract(id);
  Change& change = entry.mapped();
  for (const auto& [sender_id, proposal] : change.proposals) handle_proposal(sender_id, proposal);
  check_failover(id);
  for (Callback& waiter : change.waiters) run_when_idle(id, std::move(waiter));
}

void ConfigManager::push_config(NodeId node_id, VolumeId id) {
  if (zone_.nodes.find(node_id) != nullptr) nodes_.get_channel(node_id).push_config(id);
}

void ConfigManager::fence_segments(VolumeId id, Callback on_done) {
  CompletionCounter fences(std::move(on_done));
  // Unlike VolumeTable::list_segments(), this includes tombstones.
  const pb::VolumeRecord* volume = zone_.volumes.find(id);
  const std::uint64_t segment_count =
      volume != nullptr && volume->has_layout() ? count_segments(volume->layout()) : 0;
  for (std::uint64_t index = 0; index < segment_count; ++index) {
    const pb::VolumeRecord* segment = zone_.volumes.find(id + index);
    if (segment == nullptr) continue;
    for (const NodeId node_id :
         {NodeId(segment->primary_node_id()), NodeId(segment->mirror_node_id())}) {
      if (zone_.nodes.find(node_id) == nullptr) continue;
      nodes_.get_channel(node_id).fence(
          VolumeId(segment->volume_id()),
          [count_down = fences.add_callback()](bool) mutable { count_down(); });
    }
  }
  fences.finish();
}

void ConfigManager::check_failover(VolumeId id) {
  const pb::VolumeRecord* record = zone_.volumes.find(id);
  if (record == nullptr || record->is_deleted() || record->is_unconfirmed() || is_changing(id))
    return;
  const Failover failover =
      decide_failover(id, zone_.nodes.get_node(NodeId(record->primary_node_id())),
                      zone_.nodes.get_node(NodeId(record->mirror_node_id())));
  if (failover == Failover::kNone) return;
  if (uncommitted_count_ >= kFailoverWindow) {
    postponed_failover_ids_.insert(id);
    return;
  }
  if (failover == Failover::kPreferred) {
    // The role's own load may be what makes either member slow, and a client may reach only one.
    const Time now = runtime_.get_time();
    if (takeovers_.is_held_down(id, now) || slow_primary_swaps_.is_held_down(id, now)) return;
    slow_primary_swaps_.record_takeover(id, now);
  }
  commit_swap(*record);
}

void ConfigManager::schedule_postponed_failovers() {
  if (postponed_failover_ids_.empty() || failover_timer_.is_pending()) return;
  // Not a zero delay, so that the proposals that have arrived come first.
  failover_timer_.start(Duration(1), [this] {
    for (std::size_t count = 0; count < kFailoverWindow; ++count) {
      if (postponed_failover_ids_.empty() || uncommitted_count_ >= kFailoverWindow) return;
      check_failover(postponed_failover_ids_.extract(postponed_failover_ids_.begin()).value());
    }
    schedule_postponed_failovers();
  });
}

void ConfigManager::receive_proposal(NodeId sender_id, const pb::Proposal& proposal) {
  received_proposals_.emplace_back(sender_id, proposal);
  if (received_proposals_.size() >= kPrefetchBatchSize) return handle_received_proposals();
  if (!proposal_timer_.is_pending())
    proposal_timer_.start(Duration::zero(), [this] { handle_received_proposals(); });
}

void ConfigManager::handle_received_proposals() {
  std::vector<VolumeId> ids;
  ids.reserve(received_proposals_.size());
  for (const auto& [sender_id, proposal] : received_proposals_)
    changes_.prefetch(ids.emplace_back(proposal.volume_id()));
  zone_.volumes.prefetch_records(ids);
  for (const auto& [sender_id, proposal] : std::exchange(received_proposals_, {}))
    handle_proposal(sender_id, proposal);
}

void ConfigManager::handle_proposal(NodeId sender_id, const pb::Proposal& proposal) {
  const VolumeId id(proposal.volume_id());
  const pb::VolumeRecord* record = zone_.volumes.find(id);
  if (record == nullptr || record->is_unconfirmed()) return;
  if (const auto iterator = changes_.find(id); iterator != changes_.end()) {
    // The publication answers a repeated cutover.
    if (proposal.kind() == pb::Proposal::CUTOVER && iterator->second.cutover_source_id == sender_id)
      return;
    auto& proposals = iterator->second.proposals;
    if (proposals.size() < kMaxWaitingProposalCount) proposals.emplace_back(sender_id, proposal);
    return;
  }
  // A complete candidate whose source has gone asks for a later epoch too.
  const bool is_current =
      proposal.epoch() == record->epoch() &&
      (is_member(*record, sender_id) || proposal.kind() == pb::Proposal::UNSEAL);
  if (record->is_deleted() || !(is_current || is_bug_injected("rebase_proposal"))) {
    push_config(sender_id, id);
    push_config(NodeId(proposal.candidate_node_id()), id);
    return;
  }
  switch (proposal.kind()) {
    case pb::Proposal::CUTOVER:
      return commit_cutover(*record, sender_id, proposal);
    case pb::Proposal::UNSEAL:
      return commit_next_epoch(*record);
    case pb::Proposal::RELEASE_RETAINED: {
      pb::VolumeRecord released = *record;
      released.clear_retained_node_id();
      return commit_next_epoch(std::move(released));
    }
    case pb::Proposal::TAKE_OVER:
      return handle_takeover(*record, sender_id);
    case pb::Proposal::SUPERSEDE_WRITER: {
      if (proposal.writer_number() <= record->min_witness_number())
        return push_config(sender_id, id);
      pb::VolumeRecord raised = *record;
      raised.set_min_witness_number(proposal.writer_number());
      return commit_record(std::move(raised), Priority::kRequest, {});
    }
    case pb::Proposal::SWAP_ROLES:
      if (sender_id == record->primary_node_id() &&
          !takeovers_.is_held_down(id, runtime_.get_time()) &&
          can_accept_planned_swap(id, zone_.nodes.get_node(NodeId(record->mirror_node_id())))) {
        commit_swap(*record);
      }
      return;
    default:
      return;
  }
}

void ConfigManager::settle_proposals(NodeId sender_id, Callback on_settled) {
  handle_received_proposals();
  CompletionCounter cutovers(std::move(on_settled));
  for (const VolumeId id : zone_.volumes.get_node_usage(sender_id).volume_ids) {
    const auto found = changes_.find(id);
    if (found == changes_.end()) continue;
    Change& change = found->second;
    std::erase_if(change.proposals, [&](const auto& entry) { return entry.first == sender_id; });
    if (change.cutover_source_id == sender_id) change.waiters.push_back(cutovers.add_callback());
  }
  cutovers.finish();
}

void ConfigManager::commit_next_epoch(pb::VolumeRecord record, Callback on_published) {
  record.set_epoch(record.epoch() + 1);
  commit_record(std::move(record), Priority::kReconfiguration, std::move(on_published));
}

void ConfigManager::commit_swap(const pb::VolumeRecord& current,
                                std::optional<pb::Event::Cause> cause) {
  // The mirror has another history, and the primary applies a promotion only in its own epoch.
  if (is_in_promotion_epoch(current)) return;
  pb::Event event =
      make_replacement_event(zone_, pb::Event::FAILOVER, current, NodeId(current.mirror_node_id()),
                             NodeId(current.primary_node_id()));
  if (cause) event.set_cause(*cause);
  pb::VolumeRecord record = current;
  record.set_primary_node_id(current.mirror_node_id());
  record.set_mirror_node_id(current.primary_node_id());
  commit_next_epoch(std::move(record), [this, event] {
    ++counters_.failover_count;
    record_pair_event(zone_, event);
  });
}

// A primary that is silent here too is left to the failure detector, which paces a mass failover.
void ConfigManager::handle_takeover(const pb::VolumeRecord& current, NodeId sender_id) {
  const VolumeId id(current.volume_id());
  const NodeState& primary = zone_.nodes.get_node(NodeId(current.primary_node_id()));
  if (sender_id != current.mirror_node_id() || !primary.is_up() ||
      !can_take_over(id, primary, zone_.nodes.get_node(sender_id))) {
    return;
  }
  takeovers_.record_takeover(id, runtime_.get_time());
  // A client may notice a crash before the failure detector's verdict.
  const bool is_connected = nodes_.get_channel(NodeId(current.primary_node_id())).is_open();
  commit_swap(current, is_connected ? pb::Event::CLIENT_CUT_OFF : pb::Event::MEMBER_DOWN);
}

void ConfigManager::commit_cutover(const pb::VolumeRecord& current, NodeId source_id,
                                   const pb::Proposal& proposal) {
  const NodeId candidate_id(proposal.candidate_node_id());
  if (candidate_id == source_id || !zone_.nodes.is_in_service(candidate_id)) {
    // Only a later epoch lifts the source's seal.
    return commit_next_epoch(current, [this, candidate_id, id = current.volume_id()] {
      push_config(candidate_id, VolumeId(id));
    });
  }
  pb::VolumeRecord record = current;
  record.set_primary_node_id(source_id);
  record.set_mirror_node_id(candidate_id);
  record.set_were_replicas_created(true);
  // An earlier retained replica has the blocks behind the earlier markers, so it stays.
  if (!proposal.retains_removed_member() || is_member(record, NodeId(record.retained_node_id()))) {
    record.clear_retained_node_id();
  }
  const NodeId removed_id = get_peer_id(current, source_id);
  if (proposal.retains_removed_member() && record.retained_node_id() == 0 &&
      removed_id != candidate_id) {
    record.set_retained_node_id(removed_id);
  }
  record_removed_member(zone_, removed_id, record);
  if (proposal.lacks_proof()) record_unproven_member(removed_id, record);
  pb::Event event =
      make_replacement_event(zone_, pb::Event::COPY, current, candidate_id, removed_id);
  // A short copy can end before the failure detector's verdict, and before any failover.
  if (event.cause() == pb::Event::OUT_OF_SYNC && !nodes_.get_channel(removed_id).is_open())
    event.set_cause(pb::Event::MEMBER_DOWN);
  const bool is_failover = source_id != current.primary_node_id();
  commit_next_epoch(std::move(record), [this, event, is_failover, source_id] {
    if (is_failover) {
      pb::Event failover = event;
      failover.set_kind(pb::Event::FAILOVER);
      failover.set_node_id(source_id);
      record_pair_event(zone_, std::move(failover));
    }
    ++counters_.cutover_count;
    record_pair_event(zone_, event);
  });
  changes_.at(VolumeId(current.volume_id())).cutover_source_id = source_id;
}

}  // namespace bulkhead
