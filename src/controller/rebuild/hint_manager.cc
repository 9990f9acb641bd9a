#include "controller/rebuild/hint_manager.h"

#include "controller/snapshots/snapshot_summary.h"
#include "controller/state/completion_counter.h"
#include "controller/volumes/segment_rules.h"
#include "protocol/error.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

constexpr std::size_t kRequiredCopyCount = 2;
constexpr Duration kHintRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kHintScanInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxScannedHintCount = 1000;
constexpr std::size_t kMaxScannedPurgeCount = 4000;

// A record that a rebuild has made for a volume's segments may have no members.
std::set<NodeId> collect_member_ids(const pb::VolumeRecord& record) {
  std::set<NodeId> ids{NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())};
  ids.erase(NodeId());
  return ids;
}

Status make_unstored_error(const ZoneState& zone, const pb::VolumeRecord& record,
                           const char* action) {
  return add_reason(
      make_error(StatusCode::kUnavailable,
                 "the {} of volume {} is recorded, and could be lost with etcd until {} and {} "
                 "have stored it, or one of them and another server: start them, or force the "
                 "removal of one that is lost",
                 action, record.name(),
                 zone.nodes.get_server_name(NodeId(record.primary_node_id())),
                 zone.nodes.get_server_name(NodeId(record.mirror_node_id()))),
      pb::Error::OPERATION_PENDING);
}

}  // namespace

HintManager::HintManager(Runtime& runtime, ZoneState& zone, NodeService& nodes,
                         ConfigManager& configs)
    : runtime_(runtime), zone_(zone), nodes_(nodes), scan_timer_(runtime) {
  configs.add_observer(scope_.wrap([this](const pb::VolumeRecord& record) {
    if (!record.is_deleted()) return;
    purge_times_[VolumeId(record.volume_id())] = runtime_.get_time();
    if (get_segment_index(record) == 0) spread_tombstone(record);
  }));
  for (const VolumeId id : zone_.volumes.get_tombstone_ids())
    purge_times_.emplace(id, runtime_.get_time());
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    if (node.record.is_replaced()) retired_node_ids_.insert(id);
  }
  scan_timer_.start(kHintScanInterval, [this] { scan_hints(); });
}

void HintManager::store_record(VolumeId id, const char* action, Time deadline,
                               const Completion& completion) {
  store_pair(id, action, /*needs_member=*/false, deadline, completion);
}

void HintManager::store_new_volume(VolumeId id, Time deadline, const Completion& completion) {
  const auto outcome = std::make_shared<Status>();
  CompletionCounter counter([outcome, completion] { completion(*outcome); });
  for (const pb::VolumeRecord* pair : list_pairs(zone_.volumes, *zone_.volumes.find(id))) {
    store_pair(VolumeId(pair->volume_id()), "create", /*needs_member=*/true, deadline,
               [outcome, count_down = std::make_shared<Callback>(counter.add_callback())](
                   const Status& status) {
                 outcome->Update(status);
                 (*count_down)();
               });
  }
  counter.finish();
}

void HintManager::store_pair(VolumeId id, const char* action, bool needs_member, Time deadline,
                             const Completion& completion) {
  push_to_members(id, [=, this](const MemberAnswers& answers) {
    const pb::VolumeRecord* record = zone_.volumes.find(id);
    if (record == nullptr || answers.stored_ids.size() == kRequiredCopyCount) return completion({});
    // A node forgets its oldest tombstones unless they are hints.
    const NodeSet copy_ids = record->is_deleted() ? NodeSet() : answers.stored_ids;
    const NodeSet holder_ids =
        choose_holders(*record, kRequiredCopyCount - copy_ids.size(), copy_ids);
    auto on_stored = [=, this, record = *record](const NodeSet& stored_ids) {
      const NodeSet member_ids = collect_member_ids(record);
      // A rebuild takes a volume for deleted if neither member has a replica. The members of a
      // clone have already reported theirs.
      const bool lacks_member =
          needs_member &&
          (record.has_origin() ? answers.acknowledged_ids : answers.stored_ids).empty();
      if (!lacks_member && is_durable(member_ids, answers, copy_ids.size() + stored_ids.size())) {
        return completion({});
      }
      // A blocked call fails at once, so that it does not occupy one of the API's slots.
      const bool may_progress =
          stored_ids != holder_ids || std::ranges::any_of(member_ids, [&](NodeId member_id) {
            const NodeState& member = zone_.nodes.get_node(member_id);
            return member.liveness != Liveness::kDown &&
                   (!answers.acknowledged_ids.contains(member_id) ||
                    (lacks_member && member.is_awaiting_space));
          });
      if (!may_progress || runtime_.get_time() >= deadline) {
        unstored_ids_.insert(id);
        return completion(make_unstored_error(zone_, record, action));
      }
      runtime_.schedule(kHintRetryDelay, scope_.wrap([=, this] {
        store_pair(id, action, needs_member, deadline, completion);
      }));
    };
    store_hints(id, holder_ids, std::move(on_stored));
  });
}

bool HintManager::is_durable(const NodeSet& member_ids, const MemberAnswers& answers,
                             std::size_t copy_count) const {
  // Two members that are only cut off would confirm their config to a rebuild that the holders of
  // the hints are late for. One that has restarted confirms nothing until all have reported.
  if (answers.acknowledged_ids.empty() && !member_ids.empty() &&
      std::ranges::none_of(member_ids, [this](NodeId id) { return zone_.has_stopped(id); })) {
    return false;
  }
  return copy_count >= kRequiredCopyCount || std::ranges::all_of(member_ids, [&](NodeId id) {
           return answers.stored_ids.contains(id) || is_out_of_service(id);
         });
}

void HintManager::store_second_copy(VolumeId id, NodeId member_id,
                                    absl::AnyInvocable<void(bool)> on_done) {
  store_hints(id, choose_holders(*zone_.volumes.find(id), 1, {member_id}),
              [on_done = std::move(on_done)](const NodeSet& stored_ids) mutable {
                on_done(!stored_ids.empty());
              });
}

void HintManager::push_config(VolumeId id, const NodeSet& node_ids, std::uint64_t version,
                              NodesCallback on_done) {
  const auto acknowledged_ids = std::make_shared<NodeSet>();
  CompletionCounter counter(scope_.wrap([acknowledged_ids, on_done = std::move(on_done)]() mutable {
    on_done(std::move(*acknowledged_ids));
  }));
  for (const NodeId node_id : node_ids) {
    auto on_fenced = [acknowledged_ids, node_id,
                      count_down = counter.add_callback()](bool is_acknowledged) mutable {
      if (is_acknowledged) acknowledged_ids->insert(node_id);
      count_down();
    };
    NodeChannel& channel = nodes_.get_channel(node_id);
    version != 0 ? channel.confirm_version(id, version, std::move(on_fenced))
                 : channel.fence(id, std::move(on_fenced));
  }
  counter.finish();
}

void HintManager::push_to_members(VolumeId id, absl::AnyInvocable<void(MemberAnswers)> on_done) {
  const pb::VolumeRecord* record = zone_.volumes.find(id);
  if (record == nullptr) return on_done({});
  // A channel remembers a version until it sends a later one, which a tombstone never has.
  push_config(id, collect_member_ids(*record), record->is_deleted() ? 0 : record->version(),
              [this, id, is_deleted = record->is_deleted(),
               on_done = std::move(on_done)](const NodeSet& acknowledged_ids) mutable {
                MemberAnswers answers{acknowledged_ids, acknowledged_ids};
                // A node without the replica acknowledges a config that it has not stored.
                std::erase_if(answers.stored_ids, [&](NodeId node_id) {
                  return !is_deleted && zone_.nodes.get_node(node_id).get_condition(id) ==
                                            pb::ReplicaCondition::UNUSABLE;
                });
                on_done(std::move(answers));
              });
}

void HintManager::store_hints(VolumeId id, const NodeSet& node_ids, NodesCallback on_done) {
  const pb::VolumeConfig hint = make_hint(*zone_.volumes.find(id));
  for (const NodeId node_id : node_ids) {
    zone_.hints.add_hint(node_id, hint);
    nodes_.get_channel(node_id).push_hint(hint);
  }
  push_config(id, node_ids, /*version=*/0, std::move(on_done));
}

// The search starts at the volume's random id, so a later change finds the same holders.
HintManager::NodeSet HintManager::choose_holders(const pb::VolumeRecord& record, std::size_t count,
                                                 const NodeSet& excluded_ids) const {
  NodeSet holder_ids;
  const pb::VolumeConfig hint = make_hint(record);
  std::set<std::string> server_names;
  for (const NodeId id : excluded_ids) server_names.insert(zone_.nodes.get_server_name(id));
  const auto& nodes = zone_.nodes.get_nodes();
  auto entry = nodes.lower_bound(NodeId(record.volume_id()));
  for (std::size_t index = 0; index < nodes.size() && holder_ids.size() < count; ++index, ++entry) {
    if (entry == nodes.end()) entry = nodes.begin();
    const auto& [id, node] = *entry;
    if (node.is_up() && zone_.hints.has_room(id, hint) &&
        server_names.insert(node.get_member().server_name()).second) {
      holder_ids.insert(id);
    }
  }
  return holder_ids;
}

pb::VolumeConfig HintManager::make_hint(const pb::VolumeRecord& record) const {
  pb::VolumeConfig hint;
  if (!record.is_deleted()) {
    fill_stored_config(zone_, record, hint);
    return hint;
  }
  hint.set_volume_id(record.volume_id());
  hint.set_version(record.version());
  hint.set_is_deleted(true);
  return hint;
}

bool HintManager::is_out_of_service(NodeId id) const { return !zone_.nodes.is_in_service(id); }

// A backup of etcd may still list the volume when both of its members have new disks.
void HintManager::spread_tombstone(const pb::VolumeRecord& record) {
  for (const NodeId id : choose_holders(record, kRequiredCopyCount, collect_member_ids(record)))
    nodes_.get_channel(id).push_config(VolumeId(record.volume_id()));
}

void HintManager::Contact::merge(const Contact& other) {
  synchronized_at = std::min(synchronized_at, other.synchronized_at);
  down_node_synchronized_at = std::min(down_node_synchronized_at, other.down_node_synchronized_at);
}

HintManager::Contact HintManager::get_contact(NodeId id) const {
  if (is_out_of_service(id)) return {};
  const Time time = nodes_.get_channel(id).get_synchronized_at();
  return {time, zone_.nodes.get_node(id).liveness == Liveness::kDown ? time : Time::max()};
}

// No record names the former members of a pair that has moved, so any node may be one.
HintManager::Contact HintManager::get_holder_contact(const pb::VolumeRecord& tombstone,
                                                     const Contact& zone_contact) const {
  if (tombstone.were_replicas_created()) return zone_contact;
  Contact contact;
  for (const NodeId id : collect_member_ids(tombstone)) contact.merge(get_contact(id));
  return contact;
}

void HintManager::scan_tombstones() {
  if (purge_times_.empty()) return;
  Contact zone_contact;
  for (const auto& [id, node] : zone_.nodes.get_nodes()) zone_contact.merge(get_contact(id));
  for (std::size_t count = std::min(purge_times_.size(), kMaxScannedPurgeCount); count > 0;
       --count) {
    auto entry = purge_times_.upper_bound(last_purged_id_);
    if (entry == purge_times_.end()) entry = purge_times_.begin();
    const auto [id, purged_at] = *entry;
    last_purged_id_ = id;
    const pb::VolumeRecord* record = zone_.volumes.find(id);
    const Contact contact =
        record != nullptr ? get_holder_contact(*record, zone_contact) : Contact();
    if (contact.synchronized_at > purged_at) {
      purge_times_.erase(entry);
    } else if (contact.down_node_synchronized_at <= purged_at) {
      add_missing_hints(*record);
    }
  }
}

void HintManager::add_missing_hints(const pb::VolumeRecord& tombstone) {
  const VolumeId id(tombstone.volume_id());
  NodeSet holder_ids;
  if (const auto hints = zone_.hints.get_hints().find(id); hints != zone_.hints.get_hints().end()) {
    for (const auto& [node_id, size] : hints->second) {
      // Otherwise it may be a config from before the purge.
      if (size == make_hint(tombstone).ByteSizeLong()) holder_ids.insert(node_id);
    }
  }
  if (holder_ids.size() >= kRequiredCopyCount) return;
  store_hints(id, choose_holders(tombstone, kRequiredCopyCount - holder_ids.size(), holder_ids),
              [](const NodeSet&) {});
}

// A node that leaves the zone without having registered in this term may have held the hint of any
// volume with a member that is away.
void HintManager::replace_unknown_hints() {
  bool may_have_lost_hints = false;
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    may_have_lost_hints |= node.record.is_replaced() && retired_node_ids_.insert(id).second &&
                           nodes_.get_channel(id).get_synchronized_at() == Time::min();
  }
  if (!may_have_lost_hints) return;
  for (const auto& [node_id, node] : zone_.nodes.get_nodes()) {
    if (node.is_up()) continue;
    for (const VolumeId id : zone_.volumes.get_node_usage(node_id).volume_ids) {
      const pb::VolumeRecord& record = *zone_.volumes.find(id);
      if (get_segment_index(record) == 0 && !record.is_unconfirmed()) unstored_ids_.insert(id);
    }
  }
}

// A caller that repeats a pending deletion by name finds no volume, so the zone completes it.
void HintManager::retry_unstored_records() {
  for (std::size_t count = std::min(unstored_ids_.size(), kMaxScannedHintCount);
       count > 0 && !unstored_ids_.empty(); --count) {
    const auto next = unstored_ids_.upper_bound(last_retried_id_);
    last_retried_id_ = next != unstored_ids_.end() ? *next : *unstored_ids_.begin();
    unstored_ids_.erase(last_retried_id_);
    store_record(last_retried_id_, "change", Time::min(), [](const Status&) {});
  }
}

void HintManager::scan_hints() {
  scan_timer_.start(kHintScanInterval, [this] { scan_hints(); });
  replace_unknown_hints();
  retry_unstored_records();
  scan_tombstones();
  const auto& hints = zone_.hints.get_hints();
  for (std::size_t count = std::min(hints.size(), kMaxScannedHintCount);
       count > 0 && !hints.empty(); --count) {
    const auto next = hints.upper_bound(last_scanned_id_);
    last_scanned_id_ = (next != hints.end() ? next : hints.begin())->first;
    replace_lost_hints(last_scanned_id_);
    release_if_stored(last_scanned_id_);
  }
}

// A holder that is down may be removed. If it returns instead, it reports its hint again.
void HintManager::replace_lost_hints(VolumeId id) {
  const pb::VolumeRecord* record = zone_.volumes.find(id);
  if (record == nullptr || record->is_unconfirmed()) return;
  const HintTable::Sizes sizes = zone_.hints.get_hints().at(id);
  for (const auto& [node_id, size] : sizes) {
    if (zone_.nodes.get_node(node_id).liveness != Liveness::kDown) continue;
    zone_.hints.erase_hint(node_id, id);
    unstored_ids_.insert(id);
  }
}

void HintManager::release_if_stored(VolumeId id) {
  const pb::VolumeRecord* record = zone_.volumes.find(id);
  if (record == nullptr) {
    if (!zone_.may_lack_volumes()) release_hints(id);
    return;
  }
  NodeSet member_ids = collect_member_ids(*record);
  if (record->is_deleted()) {
    // A rebuilt tombstone may not name the last members.
    if (zone_.may_lack_volumes() || purge_times_.contains(id)) return;
    std::erase_if(member_ids, [this](NodeId node_id) { return is_out_of_service(node_id); });
  }
  const auto can_store = [&](NodeId node_id) {
    const NodeState& member = zone_.nodes.get_node(node_id);
    return member.is_up() &&
           (record->is_deleted() || member.get_condition(id) != pb::ReplicaCondition::UNUSABLE);
  };
  if (record->is_unconfirmed() || !std::ranges::all_of(member_ids, can_store)) return;
  push_to_members(
      id, [this, id, member_ids, version = record->version()](const MemberAnswers& answers) {
        const pb::VolumeRecord* current = zone_.volumes.find(id);
        if (current != nullptr && current->version() == version && answers.stored_ids == member_ids)
          release_hints(id);
      });
}

// A holder that misses the release reports its hint again.
void HintManager::release_hints(VolumeId id) {
  for (const auto& [node_id, size] : zone_.hints.extract_hints(id))
    nodes_.get_channel(node_id).push_hint_release(id);
}

}  // namespace bulkhead
