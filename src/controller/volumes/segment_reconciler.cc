#include "controller/volumes/segment_reconciler.h"

#include "common/units.h"
#include "controller/volumes/segment_rules.h"
#include "protocol/error.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

constexpr Duration kSegmentScanInterval = std::chrono::milliseconds(100);
constexpr std::size_t kMaxSegmentsPerTurn = 4096;
// Not zero, so that the loop sends and receives between turns.
constexpr Duration kSegmentTurnDelay = std::chrono::milliseconds(1);

}  // namespace

SegmentReconciler::SegmentReconciler(Runtime& runtime, ZoneState& zone, ConfigManager& configs,
                                     OperationReconciler& operations)
    : runtime_(runtime),
      zone_(zone),
      configs_(configs),
      operations_(operations),
      work_timer_(runtime),
      scan_timer_(runtime) {
  configs_.add_observer(std::bind_front(&SegmentReconciler::handle_published, this));
  for (const VolumeId id : zone_.volumes.list_segmented_ids()) schedule_volume(id);
  scan_timer_.start(kSegmentScanInterval, [this] { scan_volumes(); });
}

void SegmentReconciler::run_when_propagated(VolumeId id, Callback callback) {
  if (is_propagated(zone_.volumes, *zone_.volumes.find(id))) return callback();
  active_volumes_[id].waiters.push_back(
      {.deadline = Time::max(),
       .completion = [callback = std::move(callback)](const Status&) mutable { callback(); }});
  reconcile_volume(id);
}

void SegmentReconciler::wait_for_operation(VolumeId id, Kind kind, Duration timeout,
                                           Completion completion) {
  if (!zone_.volumes.find(id)->has_layout()) {
    return operations_.wait_for_operation(id, kind, timeout, std::move(completion));
  }
  active_volumes_[id].waiters.push_back(
      {kind, runtime_.get_time() + timeout, std::move(completion)});
  schedule_volume(id);
}

// The failover of a segment costs nothing here.
void SegmentReconciler::handle_published(const pb::VolumeRecord& record) {
  const VolumeId id = get_owner_id(record);
  if (record.has_layout() && (id == record.volume_id() || active_volumes_.contains(id))) {
    schedule_volume(id);
  }
}

void SegmentReconciler::schedule_volume(VolumeId id) {
  scheduled_ids_.insert(id);
  if (work_timer_.is_pending()) return;
  work_timer_.start(kSegmentTurnDelay, [this] {
    for (std::size_t count = 0; count < kMaxSegmentsPerTurn && !scheduled_ids_.empty();) {
      const VolumeId next_id = scheduled_ids_.extract(scheduled_ids_.begin()).value();
      count += 1 + zone_.volumes.count_segment_records(next_id);
      reconcile_volume(next_id);
    }
    if (!scheduled_ids_.empty()) schedule_volume(*scheduled_ids_.begin());
  });
}

// A timeout, a member's failure and the end of a rewrite publish no record.
void SegmentReconciler::scan_volumes() {
  scan_timer_.start(kSegmentScanInterval, [this] { scan_volumes(); });
  if (!scheduled_ids_.empty()) return;
  for (const auto& [id, volume] : active_volumes_) schedule_volume(id);
}

void SegmentReconciler::reconcile_volume(VolumeId id) {
  const pb::VolumeRecord* volume = zone_.volumes.find(id);
  if (volume == nullptr || volume->is_unconfirmed()) return;
  ActiveVolume& active = active_volumes_[id];
  const bool is_resizing = !volume->is_deleted() && volume->layout().pending_size_bytes() != 0;
  if (!is_propagated(zone_.volumes, *volume)) {
    propagate_record(*volume);
    return notify_waiters(id);
  }
  if (!volume->operations().empty()) operations_.reconcile_volume(id);
  if (is_resizing && !configs_.is_changing(id)) {
    if (std::optional<Status> outcome = decide_resize(*volume)) {
      pb::VolumeRecord record = *volume;
      if (outcome->ok()) {
        record.mutable_layout()->set_volume_size_bytes(record.layout().pending_size_bytes());
      }
      record.mutable_layout()->clear_pending_size_bytes();
      apply_layout(record);
      active.resize_outcome = *std::move(outcome);
      commit_record(std::move(record));
    }
  }
  if (active.waiters.empty() && !is_resizing) {
    active_volumes_.erase(id);
  } else {
    notify_waiters(id);
  }
}

void SegmentReconciler::propagate_record(const pb::VolumeRecord& volume) {
  const VolumeId id(volume.volume_id());
  const pb::VolumeRecord source = make_segment_source(volume);
  for (const pb::VolumeRecord* segment : zone_.volumes.list_segments(id)) {
    if (segment->is_unconfirmed() || is_up_to_date(*segment, volume)) continue;
    if (!configs_.is_changing(VolumeId(segment->volume_id()))) {
      commit_record(update_segment(*segment, source));
    }
  }
  bool is_plan_applied = true;
  for (const pb::PlannedSegment& plan : volume.planned_segments()) {
    const pb::VolumeRecord* segment = zone_.volumes.find(id + plan.index());
    is_plan_applied &= segment != nullptr && is_up_to_date(*segment, volume);
    if (segment == nullptr && !configs_.is_changing(id + plan.index())) {
      commit_record(make_segment(source, plan));
    }
  }
  if (volume.planned_segments().empty() || !is_plan_applied || configs_.is_changing(id)) return;
  pb::VolumeRecord record = volume;
  record.clear_planned_segments();
  commit_record(std::move(record));
}

void SegmentReconciler::commit_record(pb::VolumeRecord record) {
  const VolumeId id(record.volume_id());
  configs_.commit_record(std::move(record), RecordWriter::Priority::kRequest,
                         [this, id] { operations_.reconcile_volume(id); });
}

std::optional<Status> SegmentReconciler::decide_resize(const pb::VolumeRecord& volume) const {
  const pb::SegmentLayout& layout = volume.layout();
  const std::uint64_t new_size = layout.pending_size_bytes();
  std::optional<Status> outcome = Status();
  for (std::uint64_t index = count_segments(layout) - 1; index < count_segments(layout, new_size);
       ++index) {
    const pb::VolumeRecord* segment = zone_.volumes.find(get_owner_id(volume) + index);
    if (segment == nullptr) {
      return make_error(StatusCode::kAborted,
                        "segment {} of volume {} has no record, so the volume keeps {}", index,
                        volume.name(), format_size(layout.volume_size_bytes()));
    }
    const std::uint64_t segment_size = get_segment_size(layout, index, new_size);
    if (get_reserved_size(*segment) < segment_size) {
      return make_error(StatusCode::kResourceExhausted,
                        "a server of segment {} has no space to grow volume {} to {}, so it keeps "
                        "{}: choose a smaller size or delete volumes",
                        index, volume.name(), format_size(new_size),
                        format_size(layout.volume_size_bytes()));
    }
    if (find_operation(*segment, pb::VolumeOperation::kResize) != nullptr &&
        !is_growth_reserved(*segment)) {
      outcome.reset();
    }
  }
  return outcome;
}

std::optional<Status> SegmentReconciler::get_outcome(const pb::VolumeRecord& volume,
                                                     const Waiter& waiter) const {
  const VolumeId id(volume.volume_id());
  const bool is_expired = runtime_.get_time() >= waiter.deadline;
  if (is_propagated(zone_.volumes, volume)) {
    if (waiter.kind == Kind::KIND_NOT_SET ||
        !has_pending_operation(zone_.volumes, volume, waiter.kind)) {
      return waiter.kind == Kind::kResize ? active_volumes_.at(id).resize_outcome : Status();
    }
    for (const pb::VolumeRecord* segment : waiter.kind == Kind::kResize
                                               ? zone_.volumes.list_segments(id)
                                               : list_pairs(zone_.volumes, volume)) {
      if (find_operation(*segment, waiter.kind) != nullptr &&
          (is_expired || operations_.is_blocked(*segment, waiter.kind))) {
        return operations_.make_pending_error(*segment, waiter.kind);
      }
    }
  }
  if (!is_expired) return std::nullopt;
  return add_reason(
      make_error(StatusCode::kUnavailable,
                 "the change of volume {} is recorded, and has not reached all segments yet: retry",
                 volume.name()),
      pb::Error::OPERATION_PENDING);
}

// A completion may add waiters or start a change, so it runs last.
void SegmentReconciler::notify_waiters(VolumeId id) {
  std::vector<std::pair<Completion, Status>> results;
  active_volumes_.at(id).waiters.remove_if([&](Waiter& waiter) {
    std::optional<Status> outcome = get_outcome(*zone_.volumes.find(id), waiter);
    if (!outcome) return false;
    results.emplace_back(std::move(waiter.completion), *std::move(outcome));
    return true;
  });
  for (auto& [completion, status] : results) completion(status);
}

}  // namespace bulkhead
