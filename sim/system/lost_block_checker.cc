#include "sim/system/lost_block_checker.h"

#include <deque>
#include <set>

#include "protocol/segment_layout.h"
#include "storage/engine/format.h"

namespace bulkhead::sim {
namespace {

struct ShardDisk {
  ShardDisk(World& world, ServerHost& host, std::size_t shard_index)
      : server(host), disk(world, host, shard_index) {}

  const ServerHost& server;
  RecoveredDisk disk;
};

bool is_member(const pb::VolumeRecord& pair, const Store& store) {
  return std::ranges::count(get_member_ids(pair), store.get_node_id()) > 0;
}

// The offsets in `range`, which counts from the start of the pair.
std::set<std::uint64_t> list_unreadable_blocks(RecoveredDisk& disk, PairId id, ByteRange range) {
  const std::vector<std::uint64_t> bad_blocks = disk.read(id, range).bad_blocks;
  std::set<std::uint64_t> offsets(bad_blocks.begin(), bad_blocks.end());
  for (const BadBlock& mark :
       disk.find_store()->list_bad_blocks(id, range, range.length / kBlockSize)) {
    if (mark.origin.cutover_epoch < disk.read_record(id)->cutover_epoch())
      offsets.insert(mark.offset);
  }
  return offsets;
}

std::optional<std::uint64_t> find_lost_offset(std::deque<ShardDisk>& disks,
                                              const pb::VolumeRecord& pair,
                                              const VolumeModel& model) {
  const PairId id(pair.volume_id());
  const std::uint64_t start = get_segment_offset(pair);
  for (const ByteRange range : model.list_checked_ranges({start, pair.size_bytes()})) {
    std::optional<std::set<std::uint64_t>> lost_offsets;
    for (auto& [server, disk] : disks) {
      const auto record = disk.read_record(id);
      if (!record || record->is_stale() || !is_member(pair, *disk.find_store())) continue;
      std::set<std::uint64_t> offsets =
          list_unreadable_blocks(disk, id, {range.offset - start, range.length});
      if (lost_offsets)
        std::erase_if(offsets,
                      [&](std::uint64_t offset) { return !lost_offsets->contains(offset); });
      lost_offsets = std::move(offsets);
    }
    if (lost_offsets && !lost_offsets->empty()) return *lost_offsets->begin();
  }
  return std::nullopt;
}

std::string describe_mark(const Store& store, PairId id, ByteRange block) {
  const std::vector<BadBlock> marks = store.list_bad_blocks(id, block, 1);
  if (marks.empty()) return "none";
  const BlockOrigin& origin = marks.front().origin;
  return fmt::format("(cutover_epoch={} sequence={} has_uncommitted_write={})",
                     origin.cutover_epoch, origin.sequence, origin.has_uncommitted_write);
}

// Logs the block of each of the pair's images. Returns whether one has acknowledged content.
bool has_intact_copy(ShardDisk& shard, const pb::VolumeRecord& pair, const VolumeModel& model,
                     ByteRange block) {
  const Store* store = shard.disk.find_store();
  if (store == nullptr) return false;
  bool is_found = false;
  for (const PairId id : store->list_replicas()) {
    pb::ReplicaRecord record = *shard.disk.read_record(id);
    const StoredReplica& stored = *store->find_replica(id);
    if (record.config().volume_id() != pair.volume_id() || stored.size < block.get_end()) continue;
    record.clear_config();
    spdlog::debug("LOST {} replica {:016x} is_member={} last={} committed={} mark={} {}",
                  shard.server.get_name(), id, is_member(pair, *store), stored.last_sequence,
                  stored.committed_sequence, describe_mark(*store, id, block),
                  record.ShortDebugString());
    std::vector<ImageId> images{id};
    for (const StoredSnapshot& snapshot : store->list_snapshots(id))
      images.emplace_back(id, snapshot.id);
    for (const ImageId image : images) {
      const ReadResult content = shard.disk.read_image(image, block);
      const bool is_bad = !content.bad_blocks.empty();
      const bool is_current =
          !is_bad && !model.check_content({get_segment_offset(pair) + block.offset, kBlockSize},
                                          content.data.as_span());
      is_found |= is_current;
      spdlog::debug("LOST   snapshot {} is_bad={} is_current={} checksum={:08x} version={}",
                    image.snapshot_id, is_bad, is_current,
                    is_bad ? content.lost_checksums.front()
                           : storage::compute_block_checksum(content.data.as_string_view()),
                    store->get_chunk_version(image, block.offset / kChunkSize));
    }
  }
  return is_found;
}

}  // namespace

std::optional<Violation> find_lost_block(World& world, const Zone& zone,
                                         DurabilityChecker& durability) {
  std::deque<ShardDisk> disks;
  for (const auto& server : zone.get_servers()) {
    for (std::size_t index = 0; index < server->get_layout().get_shard_count(); ++index)
      disks.emplace_back(world, *server, index);
  }
  for (const auto& [id, history] : zone.get_volumes()) {
    const pb::VolumeRecord& pair = history.back();
    if (pair.is_deleted() || !durability.has_model(get_owner_id(pair))) continue;
    const VolumeModel& model = durability.get_model(get_owner_id(pair));
    const std::optional<std::uint64_t> offset = find_lost_offset(disks, pair, model);
    if (!offset) continue;
    std::set<std::string> holder_names;
    for (ShardDisk& shard : disks) {
      if (has_intact_copy(shard, pair, model, {*offset, kBlockSize}))
        holder_names.insert(shard.server.get_name());
    }
    return Violation{"lost_block",
                     fmt::format("volume {} offset {}: {}", id, *offset,
                                 holder_names.empty()
                                     ? "no disk has an intact copy"
                                     : fmt::format("intact on {}", fmt::join(holder_names, ", ")))};
  }
  return std::nullopt;
}

std::optional<Violation> find_marked_block(const Zone& zone) {
  for (const Shard* shard : zone.list_shards()) {
    for (const auto& [id, replica] : shard->get_node()->get_replicas().get_replicas()) {
      if (!replica.is_member() || replica.get_bad_block_count() == 0) continue;
      return Violation{"lost_block", fmt::format("volume {}: node {:016x} has {} unrepaired blocks",
                                                 id, shard->get_store()->get_node_id(),
                                                 replica.get_bad_block_count())};
    }
  }
  return std::nullopt;
}

}  // namespace bulkhead::sim
