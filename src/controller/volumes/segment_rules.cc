#include "controller/volumes/segment_rules.h"

#include <algorithm>

#include "common/injected_bug.h"
#include "controller/snapshots/snapshot_operations.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

// Every field that this does not name is volume-wide.
void keep_pair_fields(const pb::VolumeRecord& pair, pb::VolumeRecord& record) {
  record.set_volume_id(pair.volume_id());
  record.set_version(pair.version());
  record.set_epoch(pair.epoch());
  record.set_history_id(pair.history_id());
  record.set_min_witness_number(pair.min_witness_number());
  record.set_primary_node_id(pair.primary_node_id());
  record.set_mirror_node_id(pair.mirror_node_id());
  record.set_retained_node_id(pair.retained_node_id());
  record.set_size_bytes(pair.size_bytes());
  record.set_were_replicas_created(pair.were_replicas_created());
  record.set_is_unconfirmed(pair.is_unconfirmed());
  *record.mutable_operations() = pair.operations();
  record.clear_lifted_seals();
  if (pair.has_lifted_seals()) *record.mutable_lifted_seals() = pair.lifted_seals();
  record.clear_origin();
  if (pair.has_origin()) *record.mutable_origin() = pair.origin();

  // Only the volume's own record has these.
  record.set_created_size_bytes(pair.created_size_bytes());
  record.set_create_fingerprint(pair.create_fingerprint());
  *record.mutable_request_fingerprints() = pair.request_fingerprints();
  *record.mutable_applied_requests() = pair.applied_requests();
  *record.mutable_planned_segments() = pair.planned_segments();
  if (pair.attributes().has_labels() && !record.attributes().has_labels() &&
      get_segment_index(pair) == 0)
    *record.mutable_attributes()->mutable_labels() = pair.attributes().labels();
}

}  // namespace

bool is_up_to_date(const pb::VolumeRecord& segment, const pb::VolumeRecord& volume) {
  if (segment.is_deleted() || volume.is_deleted()) return segment.is_deleted();
  return segment.change_count() == volume.change_count() &&
         segment.snapshots().volume_version() == volume.snapshots().volume_version() &&
         segment.layout().volume_size_bytes() == volume.layout().volume_size_bytes() &&
         segment.layout().pending_size_bytes() == volume.layout().pending_size_bytes();
}

bool is_propagated(const VolumeTable& table, const pb::VolumeRecord& volume) {
  if (!volume.has_layout()) return true;
  return volume.planned_segments().empty() &&
         std::ranges::all_of(table.list_segments(get_owner_id(volume)), [&](const auto* segment) {
           return segment->is_unconfirmed() || is_up_to_date(*segment, volume);
         });
}

pb::VolumeRecord update_segment(const pb::VolumeRecord& segment, const pb::VolumeRecord& source) {
  pb::VolumeRecord record = source;
  keep_pair_fields(segment, record);
  if (record.is_deleted()) {
    record.clear_operations();
    return record;
  }
  // After a rebuild, `source` may have completed a fence that this segment has never seen.
  if (!segment.attachment_secret().empty() &&
      segment.attachment_number() != source.attachment_number()) {
    start_operation(record, pb::VolumeOperation::kFence)
        .mutable_fence()
        ->set_host(segment.attached_host());
  }
  for (const pb::VolumeOperation& operation : source.operations()) {
    if (!operation.has_fence() || operation.number() <= segment.change_count()) continue;
    start_operation(record, operation.kind_case()) = operation;
  }
  for (const pb::PlannedSegment& plan : source.planned_segments()) {
    if (plan.is_promotion() && plan.index() == get_segment_index(segment)) {
      start_history(record, NodeId(plan.primary_node_id()));
    }
  }
  copy_snapshot_state(source, segment, record);
  apply_layout(record);
  return record;
}

pb::VolumeRecord make_segment_source(pb::VolumeRecord volume) {
  auto& plans = *volume.mutable_planned_segments();
  plans.erase(
      std::remove_if(plans.begin(), plans.end(), std::not_fn(&pb::PlannedSegment::is_promotion)),
      plans.end());
  volume.clear_applied_requests();
  if (volume.attributes().has_labels()) volume.mutable_attributes()->clear_labels();
  return volume;
}

// A segment that a resize adds has one block until the resize is committed, so that a rollback
// frees its space. It cannot be deleted instead, because a later resize needs its id.
pb::VolumeRecord make_segment(const pb::VolumeRecord& volume, const pb::PlannedSegment& plan) {
  pb::VolumeRecord segment;
  segment.set_volume_id(volume.volume_id() + plan.index());
  segment.set_epoch(1);
  segment.set_primary_node_id(plan.primary_node_id());
  segment.set_mirror_node_id(plan.mirror_node_id());
  segment.set_size_bytes(kBlockSize);
  if (plan.has_origin()) *segment.mutable_origin() = plan.origin();
  segment.set_change_count(volume.change_count());
  return update_segment(segment, volume);
}

void apply_layout(pb::VolumeRecord& segment) {
  const pb::SegmentLayout& layout = segment.layout();
  const std::uint64_t index = get_segment_index(segment);
  segment.set_size_bytes(
      std::max(segment.size_bytes(), get_segment_size(layout, index, layout.volume_size_bytes())));
  const std::uint64_t target_size = get_segment_size(layout, index, get_target_size(layout));
  if (layout.pending_size_bytes() == 0 || index + 1 != count_segments(layout) ||
      target_size > segment.size_bytes()) {
    return plan_growth(segment, target_size);
  }
  // Clients learn of a resize from the last segment, so its members confirm one that leaves it as
  // it is too.
  if (find_operation(segment, pb::VolumeOperation::kResize) == nullptr) {
    start_operation(segment, pb::VolumeOperation::kResize)
        .mutable_resize()
        ->set_size_bytes(segment.size_bytes());
  }
}

std::vector<const pb::VolumeRecord*> list_pairs(const VolumeTable& table,
                                                const pb::VolumeRecord& volume) {
  if (!volume.has_layout()) return {&volume};
  std::vector<const pb::VolumeRecord*> pairs;
  for (std::uint64_t index = 0; index < count_segments(volume.layout()); ++index) {
    if (const auto* pair = table.find(get_owner_id(volume) + index)) pairs.push_back(pair);
  }
  return pairs;
}

bool has_pending_operation(const VolumeTable& table, const pb::VolumeRecord& volume,
                           pb::VolumeOperation::KindCase kind) {
  if (kind == pb::VolumeOperation::kResize && volume.has_layout()) {
    return volume.layout().pending_size_bytes() != 0;
  }
  if (kind == pb::VolumeOperation::kFence && is_bug_injected("fence_first_segment"))
    return find_operation(volume, kind) != nullptr;
  return std::ranges::any_of(list_pairs(table, volume), [&](const pb::VolumeRecord* pair) {
    return find_operation(*pair, kind) != nullptr;
  });
}

const pb::VolumeRecord* find_unconfirmed_pair(const VolumeTable& table,
                                              const pb::VolumeRecord& volume) {
  if (volume.has_layout() && !volume.is_deleted()) {
    for (const pb::VolumeRecord* segment : table.list_segments(get_owner_id(volume))) {
      if (segment != &volume && segment->is_unconfirmed()) return segment;
    }
  }
  return volume.is_unconfirmed() ? &volume : nullptr;
}

}  // namespace bulkhead
