#include "sim/system/snapshot_checker.h"

#include <cstring>

#include "controller/snapshots/snapshot_rules.h"
#include "protocol/segment_layout.h"

namespace bulkhead::sim {
namespace {

// 0 if no record has listed it. A loss of etcd may have removed it from the last one.
std::uint64_t find_committed_cut_id(const Zone::RecordHistory& history, std::uint64_t snapshot_id) {
  for (auto record = history.rbegin(); record != history.rend(); ++record) {
    const pb::SnapshotPlan::Entry* entry = find_snapshot(*record, snapshot_id);
    if (entry != nullptr && entry->cut_id() != 0) return entry->cut_id();
  }
  return 0;
}

}  // namespace

void SnapshotChecker::begin_snapshot(VolumeId id, const VolumeModel& model) {
  pending_ = {id, &model, model};
}

void SnapshotChecker::complete_snapshot(const pb::SnapshotList::Snapshot& created,
                                        const std::shared_ptr<Group>& group) {
  pending_.content.add_concurrent_writes(*pending_.model);
  const pb::VolumeRecord& volume = zone_.get_volumes().at(pending_.volume_id).back();
  const std::uint64_t size = created.label().volume_size_bytes();
  const std::uint64_t pair_size = volume.has_layout() ? volume.layout().segment_size_bytes() : size;
  for (std::uint64_t offset = 0; offset < size; offset += pair_size) {
    const VolumeId pair_id = pending_.volume_id + offset / pair_size;
    const std::uint64_t cut_id =
        find_committed_cut_id(zone_.get_volumes().at(pair_id), created.snapshot_id());
    if (cut_id == 0) {
      verdict_.report("wrong_snapshot", "volume {} has no cut of the reported snapshot {}", pair_id,
                      created.snapshot_id());
    }
    pending_.cuts.push_back(
        {pair_id, cut_id, offset,
         pending_.content.list_checked_ranges({offset, std::min(pair_size, size - offset)})});
  }
  pending_.group = group;
  group->push_back(
      &snapshots_.try_emplace(created.cut_id(), std::exchange(pending_, {})).first->second);
  audit_copies();
}

void SnapshotChecker::expect_deletion(std::uint64_t cut_id) {
  audit_copies();
  if (const auto found = snapshots_.find(cut_id); found != snapshots_.end())
    found->second.is_deleted = true;
}

const VolumeModel* SnapshotChecker::find_content(std::uint64_t cut_id) const {
  const auto found = snapshots_.find(cut_id);
  return found == snapshots_.end() || found->second.is_deleted ? nullptr : &found->second.content;
}

void SnapshotChecker::audit_copies() {
  for (auto& [cut_id, snapshot] : snapshots_) snapshot.readable_offsets.clear();
  for (const Shard* shard : zone_.list_shards()) {
    for (auto& [cut_id, snapshot] : snapshots_) {
      for (const Cut& cut : snapshot.cuts) audit_copy(*shard, snapshot, cut);
    }
  }
}

void SnapshotChecker::audit_copy(const Shard& shard, Snapshot& snapshot, const Cut& cut) {
  Node* node = shard.get_node();
  const std::optional<ImageId> image = node->get_replicas().get_snapshots().find_cut(cut.cut_id);
  if (!image) return;
  for (const ByteRange range : cut.ranges) {
    shard.get_store()->read(
        *image, {range.offset - cut.pair_offset, range.length},
        [this, node, image, &snapshot, &cut, range](const ReadResult& content) {
          if (node->get_replicas().get_snapshots().holds_cut(*image, cut.cut_id))
            check_content(snapshot, cut, range, content);
        });
  }
}

void SnapshotChecker::check_content(Snapshot& snapshot, const Cut& cut, ByteRange range,
                                    const ReadResult& content) {
  const std::size_t word_count = snapshot.first_words.size();
  for (std::uint64_t start = 0; start < range.length; start += kBlockSize) {
    const std::uint64_t offset = range.offset + start;
    if (std::ranges::binary_search(content.bad_blocks, offset - cut.pair_offset)) continue;
    snapshot.readable_offsets.insert(offset);
    const std::string_view block = content.data.as_string_view().substr(start, kBlockSize);
    if (const auto violation = snapshot.content.check_content(
            {offset, kBlockSize}, content.data.as_span().subspan(start, kBlockSize))) {
      return verdict_.report("wrong_snapshot", "cut {:016x}: {}: {}", cut.cut_id, violation->check,
                             violation->details);
    }
    const std::size_t hash = std::hash<std::string_view>()(block);
    if (snapshot.block_hashes.try_emplace(offset, hash).first->second != hash) {
      return verdict_.report("wrong_snapshot",
                             "volume {}: the copies of cut {:016x} differ at offset {}",
                             cut.pair_id, cut.cut_id, offset);
    }
    std::memcpy(&snapshot.first_words[offset], block.data(), sizeof(std::uint64_t));
  }
  if (snapshot.first_words.size() == word_count) return;
  std::uint64_t group_event_index = 0;
  for (const Snapshot* member : *snapshot.group) {
    group_event_index =
        std::max(group_event_index, member->content.find_last_begin_event(member->first_words));
  }
  for (const Snapshot* member : *snapshot.group) {
    if (const auto violation =
            member->content.check_crash_consistency(member->first_words, group_event_index))
      verdict_.report(*violation);
  }
}

std::optional<Violation> SnapshotChecker::find_missing_copy() const {
  for (const auto& [first_cut_id, snapshot] : snapshots_) {
    for (const Cut& cut : snapshot.cuts) {
      const pb::VolumeRecord& record = zone_.get_volumes().at(cut.pair_id).back();
      const auto holds_cut = [&](const Shard* shard) {
        return shard != nullptr &&
               shard->get_node()->get_replicas().get_snapshots().find_cut(cut.cut_id);
      };
      const auto find_shard = [&](NodeId id) { return zone_.get_server(id).find_shard(id); };
      if (snapshot.is_deleted || record.is_deleted() ||
          std::ranges::none_of(zone_.list_shards(), holds_cut))
        continue;
      if (std::ranges::count(record.snapshots().entries(), cut.cut_id,
                             &pb::SnapshotPlan::Entry::cut_id) == 0 ||
          !std::ranges::all_of(get_member_ids(record), holds_cut, find_shard)) {
        return Violation{"degraded_snapshot",
                         fmt::format("volume {}: its record or a member lacks cut {:016x}",
                                     cut.pair_id, cut.cut_id)};
      }
    }
  }
  return std::nullopt;
}

std::optional<Violation> SnapshotChecker::find_lost_block() const {
  for (const auto& [first_cut_id, snapshot] : snapshots_) {
    if (snapshot.is_deleted || zone_.get_volumes().at(snapshot.volume_id).back().is_deleted())
      continue;
    for (const Cut& cut : snapshot.cuts) {
      for (const ByteRange range : cut.ranges) {
        for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kBlockSize) {
          if (snapshot.readable_offsets.contains(offset)) continue;
          return Violation{"lost_snapshot",
                           fmt::format("volume {}: no server can read offset {} of cut {:016x}",
                                       cut.pair_id, offset, cut.cut_id)};
        }
      }
    }
  }
  return std::nullopt;
}

}  // namespace bulkhead::sim
