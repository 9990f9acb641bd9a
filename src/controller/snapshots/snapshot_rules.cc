#include "controller/snapshots/snapshot_rules.h"

#include "common/names.h"
#include "common/units.h"
#include "controller/snapshots/revert_rules.h"
#include "controller/snapshots/snapshot_operations.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/pending_snapshot.h"
#include "protocol/volume_operation.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

// The stores hold 255, which includes failed ones and those whose deletion has not arrived.
constexpr int kMaxListedSnapshotCount = 250;
// Of snapshots times segments. It bounds what a call to a volume reads and rewrites.
constexpr int kMaxCutCount = 16384;
constexpr std::uint32_t kMaxCloneChainLength = 16;  // The stores' kMaxCloneDepth.

int get_snapshot_limit(const pb::VolumeRecord& record) {
  if (!record.has_layout()) return kMaxListedSnapshotCount;
  return std::min(kMaxListedSnapshotCount,
                  kMaxCutCount / static_cast<int>(count_segments(record.layout())));
}

Status apply_snapshot_create(pb::VolumeRecord& record, const pb::ControllerRequest& request,
                             const std::string& secret) {
  const std::string& name = request.change_snapshot().name();
  if (find_snapshot(record, name) != nullptr) {
    return make_error(StatusCode::kAlreadyExists,
                      "volume {} already has a snapshot {}: choose another name", record.name(),
                      name);
  }
  if (record.snapshots().entries_size() >= get_snapshot_limit(record)) {
    return make_error(StatusCode::kOutOfRange,
                      "volume {} has its limit of {} snapshots: delete one", record.name(),
                      get_snapshot_limit(record));
  }
  if (get_pending_snapshot_id(record) != 0) {
    return make_error(StatusCode::kUnavailable,
                      "snapshot {} of volume {} is being created: wait, or delete it",
                      record.snapshots().pending_label().name(), record.name());
  }
  pb::SnapshotLabel& label = *record.mutable_snapshots()->mutable_pending_label();
  label.set_name(name);
  label.set_secret(secret);
  label.set_schedule_id(request.schedule_id());
  record.mutable_snapshots()->clear_last_snapshot_refusal();
  start_snapshot_attempt({&record, 1}, /*random=*/0);
  return {};
}

Status apply_snapshot_delete(pb::VolumeRecord& record, const std::string& name) {
  pb::SnapshotCatalog& catalog = *record.mutable_snapshots();
  if (catalog.pending_label().name() == name) {
    cancel_snapshot(record);
    return {};
  }
  const pb::SnapshotPlan::Entry* entry = find_snapshot(record, name);
  const bool cancels_revert = name == get_revert_snapshot_name(record);
  // A loss of etcd may have left this name without its snapshot.
  if (cancels_revert || record.attributes().partly_reverted_snapshot() == name) {
    if (cancels_revert) remove_operation(record, pb::VolumeOperation::kRevert);
    if (record.has_attributes()) record.mutable_attributes()->clear_partly_reverted_snapshot();
    if (entry == nullptr) return {};
  }
  if (entry == nullptr) return make_missing_snapshot_error(record, name);
  const std::uint64_t id = entry->snapshot_id();
  if (!is_snapshot_id_known(catalog, id)) catalog.add_deleted_ids(id);
  catalog.mutable_entries()->erase(
      std::ranges::find(catalog.entries(), id, &pb::SnapshotPlan::Entry::snapshot_id));
  return {};
}

// Null if there is none. The lists are in the order of their ids, except after a loss of etcd.
template <typename Element>
const Element* find_by_snapshot_id(const google::protobuf::RepeatedPtrField<Element>& elements,
                                   std::uint64_t id) {
  auto found = std::ranges::lower_bound(elements, id, {}, &Element::snapshot_id);
  if (found == elements.end() || found->snapshot_id() != id)
    found = std::ranges::find(elements, id, &Element::snapshot_id);
  return found != elements.end() ? &*found : nullptr;
}

std::uint32_t count_cut_copies(const ZoneState& zone, const pb::VolumeRecord& record,
                               const pb::SnapshotPlan::Entry& entry, bool includes_damaged) {
  std::uint32_t count = 0;
  for (const NodeId node_id : {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())}) {
    const pb::SnapshotReport& report =
        zone.snapshots.get_report(VolumeId(record.volume_id()), node_id);
    const NodeState* node = zone.nodes.find(node_id);
    if (node != nullptr && node->is_up() &&
        get_held_snapshot(report, entry.snapshot_id()).has_label() &&
        get_cut_quality(report, entry) >=
            (includes_damaged ? CutQuality::kDamaged : CutQuality::kIntact)) {
      ++count;
    }
  }
  return count;
}

// It visits each segment once, because the reports of a large volume exceed the processor's cache.
std::vector<std::uint32_t> count_copies_of_entries(
    const ZoneState& zone, const pb::VolumeRecord& volume,
    const std::vector<const pb::SnapshotPlan::Entry*>& entries, bool includes_damaged) {
  std::vector<std::uint32_t> counts;
  std::vector<std::uint64_t> segment_counts;
  for (const auto* entry : entries) {
    counts.push_back(
        volume.has_layout() ? 2 : count_cut_copies(zone, volume, *entry, includes_damaged));
    segment_counts.push_back(
        volume.has_layout() ? count_segments(volume.layout(), entry->label().volume_size_bytes())
                            : 0);
  }
  const std::uint64_t segment_count = entries.empty() ? 0 : std::ranges::max(segment_counts);
  for (std::uint64_t segment_index = 0; segment_index < segment_count; ++segment_index) {
    const pb::VolumeRecord* segment = zone.volumes.find(get_owner_id(volume) + segment_index);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      if (segment_index >= segment_counts[index] || counts[index] == 0) continue;
      const auto* part =
          segment != nullptr ? find_snapshot(*segment, entries[index]->snapshot_id()) : nullptr;
      counts[index] =
          part == nullptr
              ? 0
              : std::min(counts[index], count_cut_copies(zone, *segment, *part, includes_damaged));
    }
  }
  return counts;
}

// Of a clone of `source`.
std::uint32_t get_clone_depth(const pb::VolumeRecord& source) {
  return source.has_origin() ? source.origin().depth() + 1 : 0;
}

std::optional<Status> find_cloned_pair_outcome(const ZoneState& zone,
                                               const pb::VolumeRecord& record) {
  const auto has_origin = [&](const pb::SnapshotReport* report) {
    return report->origin_cut_id() == record.origin().cut_id();
  };
  const auto is_unusable = [&](std::uint64_t node_id) {
    const NodeState* node = zone.nodes.find(NodeId(node_id));
    const VolumeId id(record.volume_id());
    // A node whose pool is providing the space has not failed.
    return node != nullptr && node->is_up() &&
           node->get_condition(id) == pb::ReplicaCondition::UNUSABLE &&
           !(node->is_awaiting_space && node->undersized_ids.contains(id));
  };
  // The removed member may never have created its replica, and then cannot supply the bad blocks.
  if (record.retained_node_id() != 0 && record.attachment_number() == 0) {
    return make_error(StatusCode::kAborted,
                      "one server of clone {} has failed, and the other has a bad block in the "
                      "snapshot: delete the clone, and create it again",
                      record.name());
  }
  const auto reports = get_member_reports(zone.snapshots, record);
  // A member that could not clone is rebuilt in place, and that cutover need not reach etcd.
  const auto has_data = [&](const pb::SnapshotReport* report, std::uint64_t node_id) {
    const NodeState* node = zone.nodes.find(NodeId(node_id));
    return has_origin(report) || (report->member_epoch() == record.epoch() && node != nullptr &&
                                  !node->bad_block_counts.contains(VolumeId(record.volume_id())));
  };
  if (record.were_replicas_created() || (has_data(reports[0], record.primary_node_id()) &&
                                         has_data(reports[1], record.mirror_node_id()))) {
    return Status();
  }
  if (std::ranges::any_of(reports, has_origin) || !is_unusable(record.primary_node_id()) ||
      !is_unusable(record.mirror_node_id()))
    return std::nullopt;
  return make_error(StatusCode::kAborted,
                    "neither server of clone {} still had the snapshot and the space for it: "
                    "delete the clone, and create it again",
                    record.name());
}

}  // namespace

std::array<const pb::SnapshotReport*, 2> get_member_reports(const SnapshotTable& table,
                                                            const pb::VolumeRecord& record) {
  const VolumeId id(record.volume_id());
  return {&table.get_report(id, NodeId(record.primary_node_id())),
          &table.get_report(id, NodeId(record.mirror_node_id()))};
}

const pb::HeldSnapshot& get_held_snapshot(const pb::SnapshotReport& report, std::uint64_t id) {
  const pb::HeldSnapshot* found = find_by_snapshot_id(report.snapshots(), id);
  return found != nullptr ? *found : pb::HeldSnapshot::default_instance();
}

std::uint64_t get_pending_snapshot_id(const pb::VolumeRecord& record) {
  const auto* operation = find_operation(record, pb::VolumeOperation::kSnapshot);
  return operation != nullptr ? operation->snapshot().snapshot_id() : 0;
}

void mark_catalog_changed(pb::VolumeRecord& volume) {
  if (volume.has_layout()) volume.mutable_snapshots()->set_volume_version(volume.version() + 1);
}

bool is_snapshot_live(const pb::VolumeRecord& record, std::uint64_t id) {
  return id == get_pending_snapshot_id(record) ||
         std::ranges::count(record.snapshots().entries(), id,
                            &pb::SnapshotPlan::Entry::snapshot_id) > 0;
}

bool is_snapshot_id_known(const pb::SnapshotCatalog& catalog, std::uint64_t id) {
  return (catalog.first_known_id() != 0 && id >= catalog.first_known_id()) ||
         std::ranges::count(catalog.deleted_ids(), id) > 0 ||
         is_snapshot_id_summarized(catalog, id);
}

// The next version is the id, because a rebuild of etcd raises versions above all earlier ones.
pb::VolumeOperation::Snapshot& start_snapshot(pb::VolumeRecord& record) {
  const std::uint64_t id = record.version() + 1;
  if (record.snapshots().first_known_id() == 0) record.mutable_snapshots()->set_first_known_id(id);
  auto& snapshot = *start_operation(record, pb::VolumeOperation::kSnapshot).mutable_snapshot();
  snapshot.set_snapshot_id(id);
  return snapshot;
}

std::string format_recovered_name(std::uint64_t snapshot_id) {
  return fmt::format("recovered-{}", snapshot_id);
}

void add_snapshot_entry(pb::VolumeRecord& record, std::uint64_t id, std::uint64_t cut_id,
                        pb::SnapshotLabel label) {
  const auto rename_label = [](pb::SnapshotLabel& renamed, std::uint64_t snapshot_id) {
    renamed.set_name(format_recovered_name(snapshot_id));
  };
  if (label.name().empty() || label.name() == record.snapshots().pending_label().name())
    rename_label(label, id);
  // A name is reused only after a delete, so it belongs to the snapshot with the highest id.
  for (pb::SnapshotPlan::Entry& other : *record.mutable_snapshots()->mutable_entries()) {
    if (other.label().name() != label.name()) continue;
    if (other.snapshot_id() < id) {
      rename_label(*other.mutable_label(), other.snapshot_id());
    } else {
      rename_label(label, id);
    }
  }
  pb::SnapshotPlan::Entry& entry = *record.mutable_snapshots()->add_entries();
  entry.set_snapshot_id(id);
  entry.set_cut_id(cut_id);
  *entry.mutable_label() = std::move(label);
}

const pb::SnapshotPlan::Entry* find_snapshot(const pb::VolumeRecord& record, std::uint64_t id) {
  return find_by_snapshot_id(record.snapshots().entries(), id);
}

std::uint32_t count_snapshot_copies(const ZoneState& zone, const pb::VolumeRecord& volume,
                                    const pb::SnapshotPlan::Entry& entry, bool includes_damaged) {
  return count_copies_of_entries(zone, volume, {&entry}, includes_damaged).front();
}

const pb::SnapshotPlan::Entry* find_snapshot(const pb::VolumeRecord& record,
                                             const std::string& name) {
  for (const pb::SnapshotPlan::Entry& entry : record.snapshots().entries()) {
    if (entry.label().name() == name) return &entry;
  }
  return nullptr;
}

const pb::SnapshotLabel* find_group_label(const pb::VolumeRecord& record, std::uint64_t group_id) {
  const pb::SnapshotCatalog& catalog = record.snapshots();
  if (catalog.pending_label().group_id() == group_id) return &catalog.pending_label();
  for (const pb::SnapshotPlan::Entry& entry : catalog.entries()) {
    if (entry.label().group_id() == group_id) return &entry.label();
  }
  return nullptr;
}

Status make_missing_snapshot_error(const pb::VolumeRecord& record, const std::string& name) {
  if (record.snapshots().pending_label().name() == name) return make_pending_snapshot_error(name);
  return make_error(StatusCode::kNotFound, "volume {} has no snapshot {}", record.name(), name);
}

void cancel_snapshot(pb::VolumeRecord& record) {
  if (record.has_snapshots()) {
    record.mutable_snapshots()->clear_pending_label();
    record.mutable_snapshots()->clear_pending_group();
  }
  remove_operation(record, pb::VolumeOperation::kSnapshot);
}

Status apply_snapshot_change(pb::VolumeRecord& record, const pb::ControllerRequest& request,
                             const std::string& new_secret) {
  pb::ChangeSnapshot change = request.change_snapshot();
  if (change.group_id() != 0 && change.action() != pb::ChangeSnapshot::CREATE) {
    const pb::SnapshotLabel* label = find_group_label(record, change.group_id());
    if (change.action() == pb::ChangeSnapshot::DELETE) {
      record.mutable_snapshots()->set_deleted_group_id(change.group_id());
      if (label == nullptr) return {};
      change.set_name(label->name());
    } else if (label == nullptr || label->name() != change.name()) {
      return make_missing_snapshot_error(record, change.name());
    }
  }
  BULKHEAD_RETURN_IF_ERROR(check_name("snapshot name", change.name()));
  // A revert may wait for the space that another snapshot holds.
  if (change.action() != pb::ChangeSnapshot::DELETE ||
      (change.name() == get_revert_snapshot_name(record) && !is_revert_refused(record))) {
    BULKHEAD_RETURN_IF_ERROR(check_no_revert(record));
  }
  mark_catalog_changed(record);
  switch (change.action()) {
    case pb::ChangeSnapshot::CREATE:
      return apply_snapshot_create(record, request, new_secret);
    case pb::ChangeSnapshot::DELETE:
      return apply_snapshot_delete(record, change.name());
    case pb::ChangeSnapshot::REVERT:
      return start_revert(record, request);
    default:
      return absl::UnimplementedError("the controller does not know the snapshot action");
  }
}

pb::SnapshotPlan plan_snapshots(const pb::VolumeRecord& record, NodeId node_id,
                                const pb::SnapshotReport& report) {
  pb::SnapshotPlan plan;
  plan.set_volume_id(record.volume_id());
  for (const pb::SnapshotPlan::Entry& entry : record.snapshots().entries()) {
    if (entry.cut_id() != 0) *plan.add_snapshots() = entry;
  }
  // Ids are versions of the volume's record.
  const std::uint64_t version =
      record.has_layout() ? record.snapshots().volume_version() : record.version();
  for (const pb::HeldSnapshot& held : report.snapshots()) {
    const std::uint64_t id = held.snapshot_id();
    // A segment's cut without a label may be inconsistent, so a rebuild never lists it. If its
    // create has succeeded, the members of that time hold it with the label. An unreported id was
    // committed, and another segment's label may yet list it.
    const bool is_surplus = record.has_layout() && !held.has_label() &&
                            !is_member(record, node_id) &&
                            std::ranges::count(record.snapshots().unreported_ids(), id) == 0;
    // An id above the version shows that this record is outdated.
    if (id <= version && (is_surplus || is_snapshot_id_known(record.snapshots(), id)) &&
        !is_snapshot_live(record, id))
      plan.add_deleted_snapshot_ids(id);
  }
  return plan;
}

pb::SnapshotList list_snapshots(const ZoneState& zone, const pb::VolumeRecord& record, WallTime now,
                                std::uint64_t group_id) {
  const auto is_selected = [group_id](const pb::SnapshotLabel& label) {
    return group_id == 0 || label.group_id() == group_id;
  };
  std::vector<const pb::SnapshotPlan::Entry*> entries;
  for (const pb::SnapshotPlan::Entry& entry : record.snapshots().entries()) {
    if (is_selected(entry.label())) entries.push_back(&entry);
  }
  const std::vector<std::uint32_t> copy_counts =
      count_copies_of_entries(zone, record, entries, /*includes_damaged=*/false);
  pb::SnapshotList list;
  for (const pb::SnapshotPlan::Entry* entry : entries) {
    pb::SnapshotList::Snapshot& snapshot = *list.add_snapshots();
    snapshot.set_snapshot_id(entry->snapshot_id());
    snapshot.set_cut_id(entry->cut_id());
    *snapshot.mutable_label() = entry->label();
    snapshot.set_copy_count(copy_counts[list.snapshots_size() - 1]);
  }
  if (const std::uint64_t id = get_pending_snapshot_id(record);
      id != 0 && is_selected(record.snapshots().pending_label())) {
    pb::SnapshotList::Snapshot& snapshot = *list.add_snapshots();
    snapshot.set_snapshot_id(id);
    *snapshot.mutable_label() = record.snapshots().pending_label();
    snapshot.mutable_label()->set_volume_size_bytes(get_volume_size(record));
  }
  // A pending or recovered snapshot has no time yet. Retention by age must not take it for old.
  for (pb::SnapshotList::Snapshot& snapshot : *list.mutable_snapshots()) {
    if (snapshot.label().created_unix_seconds() == 0)
      snapshot.mutable_label()->set_created_unix_seconds(std::chrono::system_clock::to_time_t(now));
  }
  return list;
}

pb::VolumeConfig describe_members(const ZoneState& zone, const pb::VolumeRecord& pair) {
  pb::VolumeConfig config;
  zone.nodes.fill_config(pair, config);
  pb::VolumeConfig members;
  members.set_volume_id(config.volume_id());
  members.set_epoch(config.epoch());
  *members.mutable_primary() = config.primary();
  *members.mutable_mirror() = config.mirror();
  return members;
}

Result<pb::ControllerReply> locate_snapshot(const ZoneState& zone, const pb::VolumeRecord& record,
                                            const pb::LocateVolume& request) {
  const auto& entries = record.snapshots().entries();
  const auto entry =
      std::ranges::find(entries, request.snapshot_id(), &pb::SnapshotPlan::Entry::snapshot_id);
  // After a loss of etcd, a member may yet report it.
  if (!record.is_deleted() && entry == entries.end() &&
      (!is_snapshot_id_known(record.snapshots(), request.snapshot_id()) ||
       is_snapshot_live(record, request.snapshot_id()))) {
    return absl::UnavailableError("etcd has no record of this snapshot");
  }
  if (record.is_deleted() || entry == entries.end() ||
      !is_equal_in_constant_time(entry->label().secret(), request.attachment_secret())) {
    return absl::PermissionDeniedError("the snapshot was deleted");
  }
  pb::ControllerReply reply;
  *reply.mutable_volume()->mutable_config() = describe_members(zone, record);
  return reply;
}

Result<std::vector<CloneSource>> plan_clone(const VolumeTable& table,
                                            const pb::VolumeRecord& source,
                                            const pb::CreateVolume& create,
                                            pb::VolumeRecord& clone) {
  const std::string& name = create.source_snapshot_name();
  const pb::SnapshotPlan::Entry* entry = find_snapshot(source, name);
  if (entry == nullptr) return make_missing_snapshot_error(source, name);
  const std::uint64_t segment_size = source.layout().segment_size_bytes();
  if (create.has_segment_size_bytes() && create.segment_size_bytes() != segment_size) {
    return make_error(StatusCode::kInvalidArgument,
                      "segment_size_bytes is {}, and a clone has that of its source, {}: omit it",
                      create.segment_size_bytes(), segment_size);
  }
  const std::uint64_t snapshot_size = entry->label().volume_size_bytes();
  if (create.size_bytes() < snapshot_size) {
    return make_error(StatusCode::kInvalidArgument, "size_bytes is {}, and snapshot {} has {}",
                      format_size(create.size_bytes()), name, format_size(snapshot_size));
  }
  // The first pair has the longest chain.
  if (get_clone_depth(source) >= kMaxCloneChainLength) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume {} ends a chain of {} clones of clones, which is the limit: copy its "
                      "data into a new volume, and clone that",
                      source.name(), kMaxCloneChainLength);
  }
  BULKHEAD_RETURN_IF_ERROR(set_segment_size(clone, create.size_bytes(), segment_size));
  std::vector<CloneSource> sources(
      source.has_layout() ? count_segments(source.layout(), snapshot_size) : 1);
  for (std::size_t index = 0; index < sources.size(); ++index) {
    CloneSource& part = sources[index];
    part.pair_id = get_owner_id(source) + index;
    const pb::VolumeRecord* pair = table.find(part.pair_id);
    const auto* cut = pair != nullptr ? find_snapshot(*pair, entry->snapshot_id()) : nullptr;
    if (cut == nullptr || cut->cut_id() == 0) {
      return make_error(StatusCode::kUnavailable,
                        "segment {} of snapshot {} has not been reported yet: retry", index, name);
    }
    part.origin.set_cut_id(cut->cut_id());
    part.origin.set_depth(get_clone_depth(*pair));
    part.size_bytes = source.has_layout() ? get_segment_size(source.layout(), index, snapshot_size)
                                          : snapshot_size;
  }
  return sources;
}

std::optional<Status> find_clone_outcome(const ZoneState& zone, const pb::VolumeRecord& volume) {
  if (!is_propagated(zone.volumes, volume)) return std::nullopt;
  std::optional<Status> outcome = Status();
  for (const pb::VolumeRecord* pair : list_pairs(zone.volumes, volume)) {
    if (!pair->has_origin()) continue;
    std::optional<Status> pair_outcome = find_cloned_pair_outcome(zone, *pair);
    if (pair_outcome && !pair_outcome->ok()) return pair_outcome;
    if (!pair_outcome) outcome.reset();
  }
  return outcome;
}

std::uint64_t estimate_snapshot_charge(const ZoneState& zone, const pb::VolumeRecord& volume) {
  std::uint64_t bytes = 0;
  for (const pb::VolumeRecord* pair : list_pairs(zone.volumes, volume)) {
    const VolumeId id(pair->volume_id());
    // Only a pair that has had a snapshot or an origin reports a SnapshotUsage.
    bytes += zone.snapshots.get_reports(id).empty()
                 ? zone.activity.find_stored_bytes(id).value_or(0)
                 : zone.snapshot_usages.get_pair_usage(*pair).unshared_bytes();
  }
  return bytes;
}

}  // namespace bulkhead
