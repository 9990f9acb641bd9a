#include "recovery/snapshot_prober.h"

#include "recovery/bad_blocks.h"

namespace bulkhead {

void SnapshotProber::probe_block(PairId id, std::uint64_t offset) {
  if (index_.get_snapshots(id).empty()) return;
  queued_blocks_.insert({id, offset});
  if (!current_block_) read_next_block();
}

void SnapshotProber::read_next_block() {
  while (current_block_ || !queued_blocks_.empty()) {
    if (!current_block_) current_block_ = queued_blocks_.extract(queued_blocks_.begin()).value();
    auto& [image, offset] = *current_block_;
    const SnapshotIndex::Snapshots& snapshots = index_.get_snapshots(image.pair_id);
    const auto next = snapshots.upper_bound(image.snapshot_id);
    if (next == snapshots.end()) {
      current_block_.reset();
      continue;
    }
    image.snapshot_id = next->first;
    const pb::HeldSnapshot& held = next->second;
    if (held.is_partial() || offset >= store_.find_snapshot(image)->size) continue;
    auto on_content = [this, image = image, cut_id = held.cut_id()](const ReadResult& content) {
      content.bad_blocks.empty() ? read_next_block() : repair_block(image, cut_id, content);
    };
    return store_.read(image, {offset, kBlockSize}, scope_.wrap(std::move(on_content)));
  }
}

void SnapshotProber::repair_block(ImageId image, std::uint64_t cut_id, const ReadResult& content) {
  const std::uint64_t offset = content.bad_blocks.front();
  auto on_found = [this, image, cut_id, offset](Buffer data) {
    if (index_.holds_cut(image, cut_id)) {
      data.empty() ? index_.mark_damaged(image, {offset})
                   : store_.repair_blocks(image, offset, {.data = std::move(data)});
    }
    read_next_block();
  };
  find_lost_content(store_, list_images(store_, replicas_, image.pair_id), offset,
                    content.lost_checksums, scope_.wrap(std::move(on_found)));
}

}  // namespace bulkhead
