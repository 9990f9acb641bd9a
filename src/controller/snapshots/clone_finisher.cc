#include "controller/snapshots/clone_finisher.h"

#include <spdlog/spdlog.h>

#include "common/volume_id.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/volumes/segment_rules.h"

namespace bulkhead {
namespace {

constexpr Duration kCloneScanInterval = std::chrono::milliseconds(50);
constexpr std::size_t kMaxScannedCloneCount = 256;

// A tenant can find a volume in a listing before its create has returned.
bool has_been_used(const pb::VolumeRecord& clone) {
  return clone.attachment_number() != 0 || !clone.snapshots().entries().empty() ||
         is_soft_deleted(clone);
}

bool has_retained_member(const VolumeTable& table, const pb::VolumeRecord& clone) {
  return std::ranges::any_of(list_pairs(table, clone), [](const pb::VolumeRecord* pair) {
    return pair->retained_node_id() != 0;
  });
}

}  // namespace

CloneFinisher::CloneFinisher(Runtime& runtime, ZoneState& zone, ConfigManager& configs,
                             const VolumePurger& purger)
    : zone_(zone), configs_(configs), purger_(purger), timer_(runtime) {
  timer_.start(kCloneScanInterval, [this] { scan_volumes(); });
}

void CloneFinisher::scan_volumes() {
  timer_.start(kCloneScanInterval, [this] { scan_volumes(); });
  std::erase_if(refusals_, [this](const auto& entry) {
    const pb::VolumeRecord* volume = zone_.volumes.find(entry.first);
    return volume == nullptr || volume->is_deleted() ||
           find_clone_outcome(zone_, *volume).value_or(Status()).ok();
  });
  const auto& ids = zone_.volumes.get_unfinished_clone_ids();
  for (std::size_t count = std::min(ids.size(), kMaxScannedCloneCount); count > 0 && !ids.empty();
       --count) {
    const auto next = ids.upper_bound(last_scanned_id_);
    last_scanned_id_ = next != ids.end() ? *next : *ids.begin();
    check_volume(last_scanned_id_);
  }
}

void CloneFinisher::check_volume(VolumeId id) {
  const pb::VolumeRecord& current = *zone_.volumes.find(id);
  if (current.clone_state() != pb::VolumeRecord::CLONE_UNFINISHED || current.is_deleted() ||
      configs_.is_changing(id) || find_unconfirmed_pair(zone_.volumes, current) != nullptr) {
    return;
  }
  const std::optional<Status> outcome = find_final_outcome(current);
  if (!outcome) return;
  pb::VolumeRecord record = current;
  if (outcome->ok()) {
    record.set_clone_state(pb::VolumeRecord::CLONE_FINISHED);
  } else if (has_been_used(record)) {
    record.clear_clone_state();
  } else {
    spdlog::warn("purging volume {}, whose create has failed: {}", format_volume_id(id),
                 get_message(*outcome));
    record.set_clone_state(pb::VolumeRecord::CLONE_FAILED);
    record.set_is_deleted(true);
    record.clear_operations();
  }
  configs_.commit_record(std::move(record), RecordWriter::Priority::kRequest, {});
}

std::optional<Status> CloneFinisher::find_final_outcome(const pb::VolumeRecord& volume) const {
  std::optional<Status> outcome = find_clone_outcome(zone_, volume);
  if (!outcome || outcome->ok() || has_retained_member(zone_.volumes, volume)) return outcome;
  std::vector<NodeId> refusing_ids;
  for (const pb::VolumeRecord* pair : list_pairs(zone_.volumes, volume)) {
    for (const NodeId id : {NodeId(pair->primary_node_id()), NodeId(pair->mirror_node_id())}) {
      const NodeState* node = zone_.nodes.find(id);
      if (node != nullptr && node->is_up() &&
          node->get_condition(VolumeId(pair->volume_id())) == pb::ReplicaCondition::UNUSABLE) {
        refusing_ids.push_back(id);
      }
    }
  }
  if (!purger_.is_refusal_final(refusals_[VolumeId(volume.volume_id())], refusing_ids))
    return std::nullopt;
  return outcome;
}

std::optional<Status> CloneFinisher::find_outcome(const pb::VolumeRecord& volume) const {
  switch (volume.clone_state()) {
    case pb::VolumeRecord::CLONE_UNFINISHED:
      return std::nullopt;
    case pb::VolumeRecord::CLONE_FINISHED:
      return Status();
    case pb::VolumeRecord::CLONE_FAILED:
      return make_error(
          StatusCode::kAborted,
          "clone {} was not created, because {}: create it again with a new "
          "idempotency key",
          volume.name(),
          has_retained_member(zone_.volumes, volume)
              ? "one of its servers has failed, and the other has a bad block in the snapshot"
              : "neither of its servers still had the snapshot and the space for it");
    default:
      return find_final_outcome(volume);
  }
}

}  // namespace bulkhead
