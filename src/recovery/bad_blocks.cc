#include "recovery/bad_blocks.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>

#include "common/check.h"
#include "storage/engine/format.h"

namespace bulkhead {

std::optional<BlockOrigin> find_block_origin(const Store& store, PairId id, std::uint64_t offset) {
  const std::vector<BadBlock> blocks = store.list_bad_blocks(id, {offset, kBlockSize}, 1);
  if (blocks.empty()) return std::nullopt;
  return blocks.front().origin;
}

BlockOrigin derive_block_origin(const Store& store, const Replica& member, std::uint64_t offset) {
  BULKHEAD_CHECK(member.is_member() && member.contains({offset, kBlockSize}),
                 "pair {:016x}: offset={}", member.get_id(), offset);
  // Both members hold every write before their cutover, which its source commits only on pairing.
  const auto& cutovers = member.get_record().history().cutovers();
  const Sequence cutover_sequence(cutovers.empty() ? 0 : cutovers.rbegin()->last_sequence());
  // A cutover completes an uncommitted revert, and nobody repeats it. Unlike a write, it must
  // therefore not be undone for one block by a former member that lacks it.
  const Sequence committed_sequence =
      std::clamp(std::max(cutover_sequence, member.get_stored().revert_sequence),
                 member.get_stored().committed_sequence, member.get_stored().last_sequence);
  // A chunk without data has no version, although it may have been trimmed.
  const Sequence version = store.get_block_version(member.get_id(), offset);
  return {.cutover_epoch = Epoch(member.get_record().cutover_epoch()),
          .sequence = version == 0 ? committed_sequence : std::min(version, committed_sequence),
          .has_uncommitted_write =
              member.find_uncommitted_write({offset, kBlockSize}) > committed_sequence};
}

BlockOrigin mark_bad_block(Store& store, ReplicaTable& replicas, const Replica& member,
                           std::uint64_t offset) {
  if (const auto origin = find_block_origin(store, member.get_id(), offset)) return *origin;
  const BlockOrigin origin = derive_block_origin(store, member, offset);
  if (member.get_record().pending_cutover().has_copied_all_marks() && member.is_sealed())
    return origin;
  store.mark_bad_blocks(member.get_id(), {&offset, 1}, origin);
  replicas.notify_change(member.get_id());
  return origin;
}

bool is_from_earlier_pair(const Replica& replica, const BlockOrigin& origin) {
  return origin.cutover_epoch < replica.get_record().cutover_epoch();
}

std::vector<std::uint64_t> list_inherited_blocks(const Store& store, const Replica& member,
                                                 ByteRange range) {
  std::vector<std::uint64_t> offsets;
  if (member.get_stored().bad_block_counts.empty()) return offsets;
  for (const BadBlock& block :
       store.list_bad_blocks(member.get_id(), range, range.length / kBlockSize)) {
    if (is_from_earlier_pair(member, block.origin)) offsets.push_back(block.offset);
  }
  return offsets;
}

std::optional<std::uint64_t> find_conflict(const Store& store, const Replica& member,
                                           ByteRange range) {
  constexpr std::size_t kPageSize = 256;
  while (member.get_conflict_count() > 0 && range.length > 0) {
    const std::vector<BadBlock> blocks = store.list_bad_blocks(member.get_id(), range, kPageSize);
    const auto found = std::ranges::find(blocks, kConflictOrigin, &BadBlock::origin);
    if (found != blocks.end()) return found->offset;
    if (blocks.size() < kPageSize) break;
    const std::uint64_t offset = blocks.back().offset + kBlockSize;
    range = {offset, range.get_end() - offset};
  }
  return std::nullopt;
}

// The last cutover's source and candidate are the members, which can be asked.
bool may_have_been_read(const Replica& member, const BlockOrigin& origin) {
  const PairHistory history = member.get_history().include_ancestry();
  return std::ranges::any_of(history.get_list().cutovers(), [&](const pb::Cutover& cutover) {
    return cutover.epoch() > origin.cutover_epoch &&
           cutover.epoch() < history.get_cutover_epoch() && !cutover.has_copied_all_marks();
  });
}

bool is_lost_content(const Buffer& block, std::span<const std::uint32_t> lost_checksums) {
  return block.size() == kBlockSize &&
         absl::c_linear_search(lost_checksums,
                               storage::compute_block_checksum(block.as_string_view()));
}

bool is_lost_content(const Buffer& block, std::uint32_t lost_checksum) {
  return is_lost_content(block, {&lost_checksum, 1});
}

namespace {

using ContentMatcher = bool (*)(const Buffer&, std::span<const std::uint32_t>);

bool is_possible_content(const Buffer& block, std::span<const std::uint32_t> checksums) {
  return std::ranges::any_of(checksums, [&](std::uint32_t checksum) {
    return storage::verify_block(block.as_string_view(), checksum);
  });
}

void find_content(Store& store, std::vector<ImageId> images, std::uint64_t offset,
                  std::vector<std::uint32_t> checksums, ContentMatcher matches,
                  absl::AnyInvocable<void(Buffer)> completion) {
  const ByteRange range{offset, kBlockSize};
  std::erase_if(checksums, std::not_fn(storage::has_data));
  // Zeros have no checksum, and so need no image that has not written the block.
  absl::flat_hash_set<std::uint32_t> rows;
  std::erase_if(images, [&](ImageId image) {
    const StoredReplica* stored = store.find_replica(image.pair_id);
    if (stored == nullptr || !is_block_range(range, stored->size) ||
        (image.snapshot_id != 0 && store.find_snapshot(image) == nullptr)) {
      return true;
    }
    const std::optional<std::uint32_t> row = store.find_block_row(image, offset);
    return !row || !rows.insert(*row).second;
  });
  if (images.empty() || checksums.empty()) return completion({});
  const ImageId image = images.front();
  images.erase(images.begin());
  store.read(image, range,
             [&store, images = std::move(images), offset, checksums = std::move(checksums), matches,
              completion = std::move(completion)](ReadResult content) mutable {
               if (matches(content.data, checksums)) return completion(std::move(content.data));
               find_content(store, std::move(images), offset, std::move(checksums), matches,
                            std::move(completion));
             });
}

}  // namespace

void find_lost_content(Store& store, std::vector<ImageId> images, std::uint64_t offset,
                       std::vector<std::uint32_t> checksums,
                       absl::AnyInvocable<void(Buffer)> completion) {
  find_content(store, std::move(images), offset, std::move(checksums), is_lost_content,
               std::move(completion));
}

void find_possible_content(Store& store, std::vector<ImageId> images, std::uint64_t offset,
                           std::vector<std::uint32_t> checksums,
                           absl::AnyInvocable<void(Buffer)> completion) {
  find_content(store, std::move(images), offset, std::move(checksums), is_possible_content,
               std::move(completion));
}

std::vector<ImageId> list_images(const Store& store, const ReplicaTable& replicas, PairId id) {
  std::vector<ImageId> images;
  const auto add_lineage = [&](PairId store_id) {
    if (store.find_replica(store_id) == nullptr) return;
    images.emplace_back(store_id);
    for (const StoredSnapshot& snapshot : store.list_snapshots(store_id))
      images.emplace_back(store_id, snapshot.id);
    images.emplace_back(store_id, kOriginSnapshotId);
  };
  add_lineage(id);
  for (const PairId store_id : replicas.get_images().list_store_ids(id)) add_lineage(store_id);
  return images;
}

std::vector<ImageId> list_other_images(const Store& store, const ReplicaTable& replicas,
                                       PairId id) {
  std::vector<ImageId> images = list_images(store, replicas, id);
  std::erase(images, ImageId(id));
  return images;
}

BlockMatch match_block(const Replica& former, const PairHistory& history, std::uint64_t offset,
                       const BlockOrigin& origin) {
  const pb::ReplicaRecord& record = former.get_record();
  const StoredReplica& stored = former.get_stored();
  const auto descent = history.find_block_descent(former.get_history());
  if (!former.is_former_member() || record.is_stale() || record.is_suspect() || !descent ||
      stored.last_sequence < origin.sequence) {
    return BlockMatch::kNone;
  }
  // It was a member when the block was found bad, or later.
  const bool has_acknowledged_writes = record.cutover_epoch() >= origin.cutover_epoch;
  const Sequence shared_sequence = descent->shared_sequence.value_or(stored.committed_sequence);
  // Unlike an unacknowledged write, a revert that the pair lacks cannot take effect for one block.
  if (former.may_have_reverted_after(shared_sequence)) return BlockMatch::kNone;
  const bool has_members_writes = origin.has_uncommitted_write
                                      ? has_acknowledged_writes && descent->shared_sequence &&
                                            stored.last_sequence >= shared_sequence
                                      : origin.sequence <= shared_sequence;
  const bool has_own_write = stored.committed_sequence > shared_sequence ||
                             former.find_uncommitted_write({offset, kBlockSize}) > shared_sequence;
  if (has_members_writes && !has_own_write) return BlockMatch::kExact;
  return has_acknowledged_writes ? BlockMatch::kAcknowledged : BlockMatch::kNone;
}

BlockMatch match_kept_block(const Store& store, const Replica& copy, NodeId member_id,
                            const PairHistory& history, std::uint64_t offset,
                            const BlockOrigin& origin) {
  const PairId id = copy.get_store_id();
  const pb::KeptBlocks& kept = copy.get_record().kept_blocks();
  const std::uint64_t index = offset / kChunkSize;
  const auto descent = history.find_block_descent(copy.get_history());
  // A block that is not written may have been cleared by a copy that stopped inside its chunk.
  if (!copy.get_record().has_kept_blocks() || !copy.can_supply_blocks() || !descent ||
      kept.has_own_revert() || kept.last_sequence() < origin.sequence ||
      (store.get_written_blocks(id, index) & compute_block_mask(index, {offset, kBlockSize})) ==
          0) {
    return BlockMatch::kNone;
  }
  const Sequence shared_sequence = std::min(Sequence(kept.shared_sequence()),
                                            descent->shared_sequence.value_or(kUnknownVersion));
  const bool has_acknowledged_writes = kept.cutover_epoch() >= origin.cutover_epoch;
  const bool has_members_writes = origin.has_uncommitted_write
                                      ? has_acknowledged_writes && shared_sequence != 0 &&
                                            kept.last_sequence() >= shared_sequence
                                      : origin.sequence <= shared_sequence;
  const BlockMatch inexact_match =
      has_acknowledged_writes ? BlockMatch::kAcknowledged : BlockMatch::kNone;
  // Another source may have sent a write that this member lacks.
  const bool is_unchanged =
      kept.source_node_id() == member_id ||
      store.get_block_version(id, offset) <=
          std::max(shared_sequence, copy.get_watermarks().find_span(index).sequence);
  // The removed member keeps even its own write under a source's mark.
  const std::optional<BlockOrigin> mark = find_block_origin(store, id, offset);
  const bool may_have_own_write =
      mark && (mark->sequence == kUnknownVersion ||
               is_removed_from_pair(store.get_node_id(), Epoch(kept.cutover_epoch()),
                                    history.get_list(), origin.cutover_epoch));
  return has_members_writes && is_unchanged && !may_have_own_write ? BlockMatch::kExact
                                                                   : inexact_match;
}

// A source may have missed the commit of its own cutover, so its `cutover_epoch` may be the earlier
// one.
bool is_removed_from_pair(NodeId node_id, Epoch cutover_epoch, const pb::CutoverList& cutovers,
                          Epoch origin_epoch) {
  bool was_member = cutover_epoch == origin_epoch;
  const PairHistory history = PairHistory(cutovers).include_ancestry();
  for (const pb::Cutover& cutover : history.get_list().cutovers()) {
    const bool is_source = cutover.source_node_id() == node_id;
    if (cutover.epoch() > origin_epoch) return was_member && !is_source;
    was_member |= is_source && cutover.epoch() == origin_epoch && cutover_epoch < origin_epoch;
  }
  return was_member;
}

pb::BlockOrigin encode_origin(const BlockOrigin& origin) {
  pb::BlockOrigin message;
  message.set_cutover_epoch(origin.cutover_epoch);
  message.set_sequence(origin.sequence);
  message.set_has_uncommitted_write(origin.has_uncommitted_write);
  return message;
}

BlockOrigin decode_origin(const pb::BlockOrigin& origin) {
  return {Epoch(origin.cutover_epoch()), Sequence(origin.sequence()),
          origin.has_uncommitted_write()};
}

}  // namespace bulkhead
