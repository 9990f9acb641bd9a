#include "sim/system/snapshot_checker.h"

namespace bulkhead::sim {

void SnapshotChecker::begin_snapshot(VolumeId id, const VolumeModel& model, std::uint64_t size) {
  pending_ = {id, &model, model, model.list_checked_ranges({0, size})};
}

void SnapshotChecker::complete_snapshot(std::uint64_t cut_id) {
  pending_.content.add_concurrent_writes(*pending_.model);
  snapshots_.try_emplace(cut_id, std::exchange(pending_, {}));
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
  for (const auto& server : zone_.get_servers()) {
    Node* node = server->get_node();
    if (node == nullptr) continue;
    for (const auto& [cut_id, snapshot] : snapshots_) {
      const std::optional<ImageId> image = node->get_replicas().get_snapshots().find_cut(cut_id);
      if (!image) continue;
      for (const ByteRange range : snapshot.ranges) {
        server->get_store()->read(
            *image, range, [this, node, image, id = cut_id, range](const ReadResult& content) {
              if (node->get_replicas().get_snapshots().holds_cut(*image, id))
                check_content(id, range, content);
            });
      }
    }
  }
}

void SnapshotChecker::check_content(std::uint64_t cut_id, ByteRange range,
                                    const ReadResult& content) {
  Snapshot& snapshot = snapshots_.at(cut_id);
  if (snapshot.model->may_be_outdated()) snapshot.content.expect_outdated_reads();
  for (std::uint64_t start = 0; start < range.length; start += kBlockSize) {
    const std::uint64_t offset = range.offset + start;
    if (std::ranges::binary_search(content.bad_blocks, offset)) continue;
    const std::string_view block = content.data.as_string_view().substr(start, kBlockSize);
    if (const auto violation = snapshot.content.check_content(
            {offset, kBlockSize}, content.data.as_span().subspan(start, kBlockSize))) {
      return verdict_.report("wrong_snapshot", "cut {:016x}: {}: {}", cut_id, violation->check,
                             violation->details);
    }
    const std::size_t hash = std::hash<std::string_view>()(block);
    if (snapshot.block_hashes.try_emplace(offset, hash).first->second != hash) {
      return verdict_.report("wrong_snapshot",
                             "volume {}: the copies of cut {:016x} differ at offset {}",
                             snapshot.volume_id, cut_id, offset);
    }
  }
}

std::optional<Violation> SnapshotChecker::find_missing_copy() const {
  for (const auto& [cut_id, snapshot] : snapshots_) {
    const pb::VolumeRecord& record = zone_.get_volumes().at(snapshot.volume_id).back();
    const auto holds_cut = [id = cut_id](const auto& server) {
      return server->get_node() != nullptr &&
             server->get_node()->get_replicas().get_snapshots().find_cut(id);
    };
    if (snapshot.is_deleted || record.is_deleted() ||
        std::ranges::none_of(zone_.get_servers(), holds_cut))
      continue;
    if (std::ranges::count(record.snapshots().entries(), cut_id,
                           &pb::SnapshotPlan::Entry::cut_id) == 0 ||
        !std::ranges::all_of(zone_.get_members(record), holds_cut)) {
      return Violation{"degraded_snapshot",
                       fmt::format("volume {}: its record or a member lacks cut {:016x}",
                                   snapshot.volume_id, cut_id)};
    }
  }
  return std::nullopt;
}

}  // namespace bulkhead::sim
