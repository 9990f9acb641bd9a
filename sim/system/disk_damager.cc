#include "sim/system/disk_damager.h"

#include <set>

#include "common/check.h"
#include "protocol/membership.pb.h"
#include "protocol/node_state.pb.h"
#include "protocol/segment_layout.h"
#include "sim/system/recovered_disk.h"
#include "sim/system/volume_model.h"
#include "storage/engine/format.h"

namespace bulkhead::sim {
namespace {

// The blocks of the log batch with the highest number, or an empty range.
ByteRange find_last_batch(const Medium& medium, const DiskLayout& layout, std::size_t shard_index) {
  const ByteRange log = layout.get_log_range(shard_index);
  const auto superblock = layout.read_superblock(medium, shard_index);
  if (!superblock.ok()) return {};
  ByteRange range;
  std::uint64_t number = 0;
  for (const auto& [offset, block] : medium.get_image()) {
    if (offset < log.offset) continue;
    if (offset >= log.get_end()) break;
    const auto header = storage::decode_batch_header(
        {reinterpret_cast<const char*>(block->data()), block->size()}, superblock->log_salt);
    if (!header || header->number < number) continue;
    number = header->number;
    range = {offset, storage::compute_batch_size(header->records_size, header->block_count)};
  }
  return range;
}

// Adds the VolumeModel::hash_block_address() of each block that an uncommitted write has stored.
void hash_uncommitted_blocks(RecoveredDisk& disk, std::set<std::uint32_t>& hashes) {
  const Store* store = disk.find_store();
  if (store == nullptr) return;
  for (const PairId id : store->list_replicas()) {
    for (const UncommittedWrite& write : store->find_replica(id)->uncommitted_writes) {
      if (write.range.length == 0 || write.range.length > kMaxIoSize) continue;
      const Buffer data = disk.read(id, write.range).data;
      for (std::uint64_t position = 0; position < data.size(); position += kBlockSize) {
        if (const auto hash =
                VolumeModel::hash_block_address(data.as_span().subspan(position, kBlockSize))) {
          hashes.insert(*hash);
        }
      }
    }
  }
}

}  // namespace

DiskDamager::DiskDamager(World& world, Zone& zone)
    : world_(world),
      random_(world.get_random().draw()),
      zone_(zone),
      victim_(*random_.draw_element(zone.get_servers())),
      log_end_offset_(victim_.get_layout().get_log_end_offset()),
      data_offset_(victim_.get_layout().get_data_offset()) {}

void DiskDamager::take_image() {
  if (!victim_.are_all_shards_open()) return;
  Image image{victim_.get_rollback_count(), {}, victim_.get_medium().get_image()};
  for (const Shard* shard : victim_.list_shards()) {
    const Store& store = *shard->get_store();
    pb::NodeState state;
    BULKHEAD_CHECK(state.ParseFromString(store.get_node_metadata()));
    pb::DiskMark& mark = image.marks[store.get_node_id()];
    mark.set_incarnation(state.incarnation());
    // A batch in flight may be on the disk already.
    mark.set_position(store.get_pending_bytes() == 0 ? store.get_durable_position() : UINT64_MAX);
  }
  images_.push_back(std::move(image));
}

void DiskDamager::install_empty_disk() {
  victim_.mark_damaged();
  victim_.power_off();
  victim_.get_medium().restore({});
}

void DiskDamager::install_old_disk() {
  victim_.power_off();
  if (const Image* image = draw_witnessed_image()) install_image(*image);
}

void DiskDamager::install_recent_disk() {
  victim_.power_off();
  if (images_.empty()) return;
  install_image(random_.draw_chance(0.7) ? images_.back() : random_.draw_element(images_));
}

void DiskDamager::install_image(const Image& image) {
  for (const auto& [id, mark] : image.marks)
    spdlog::debug("OLD DISK of node {} at {}", id, mark.ShortDebugString());
  victim_.roll_back(image.blocks);
}

void DiskDamager::damage_blocks() {
  Medium& medium = victim_.get_medium();
  const Image* image = nullptr;
  if (random_.draw_chance(0.3)) {
    image = random_.draw_chance(0.5) ? draw_witnessed_image() : find_superseded_image();
  }
  std::vector<std::uint64_t> offsets;
  for (const auto& [offset, block] : medium.get_image()) {
    const bool is_old =
        image != nullptr && image->blocks.contains(offset) && image->blocks.at(offset) == block;
    if (offset >= log_end_offset_ || is_old) offsets.push_back(offset);
  }
  if (offsets.empty()) return;
  for (std::uint64_t count = 1U << random_.draw_below(5); count > 0; --count) {
    damage_block(random_.draw_element(offsets));
  }
}

void DiskDamager::damage_data_area(double block_probability) {
  for (const std::uint64_t offset : victim_.get_medium().list_written_offsets()) {
    if (offset >= data_offset_ && random_.draw_chance(block_probability)) damage_block(offset);
  }
}

void DiskDamager::damage_uncommitted_blocks() {
  Medium& medium = victim_.get_medium();
  std::set<std::uint32_t> hashes;
  std::vector<ByteRange> last_batches;
  for (std::size_t index = 0; index < victim_.get_layout().get_shard_count(); ++index) {
    RecoveredDisk disk(world_, victim_, index);
    hash_uncommitted_blocks(disk, hashes);
    last_batches.push_back(find_last_batch(medium, victim_.get_layout(), index));
  }
  for (const auto& [offset, block] : Medium::Image(medium.get_image())) {
    const std::optional<std::uint32_t> hash = VolumeModel::hash_block_address(*block);
    const ByteRange range{offset, kBlockSize};
    if (hash && hashes.contains(*hash) && !medium.is_cached(offset) &&
        std::ranges::none_of(last_batches,
                             [&](ByteRange batch) { return batch.overlaps(range); })) {
      damage_block(offset);
    }
  }
}

void DiskDamager::damage_share(ServerHost& server, double block_probability) {
  has_damaged_share_ = true;
  const std::uint64_t share_count = zone_.get_options().server_count;
  const auto& servers = zone_.get_servers();
  Medium& medium = server.get_medium();
  for (const auto& [offset, block] : Medium::Image(medium.get_image())) {
    if (offset < data_offset_ || medium.is_cached(offset)) continue;
    const std::optional<std::uint32_t> hash = VolumeModel::hash_block_address(*block);
    if (hash && servers[*hash % share_count].get() == &server &&
        random_.draw_chance(block_probability)) {
      spdlog::debug("DAMAGE {} offset {}", server.get_name(), offset);
      medium.corrupt_block(offset);
    }
  }
}

std::optional<DiskDamager::ThirdCopy> DiskDamager::damage_block_with_third_copy(
    DurabilityChecker& durability) {
  std::vector<std::pair<ThirdCopy, const pb::VolumeRecord*>> copies;
  for (const Shard* shard : zone_.list_shards()) {
    const NodeId node_id = shard->get_store()->get_node_id();
    // A repair does not wait for the standby of a server that the controller takes for down.
    if (zone_.find_node_record(node_id) == nullptr ||
        !shard->get_node()->get_lease().is_valid(
            zone_.get_server(node_id).get_process()->get_time()))
      continue;
    for (const auto& [id, replica] : shard->get_node()->get_replicas().get_replicas()) {
      const auto history = zone_.get_volumes().find(get_volume_id(id));
      if (history == zone_.get_volumes().end()) continue;
      const pb::VolumeRecord& pair = history->second.back();
      if (!pair.is_deleted() && durability.has_model(get_owner_id(pair)) &&
          std::ranges::count(zone_.get_members(pair), &zone_.get_server(node_id)) == 0) {
        copies.emplace_back(ThirdCopy{node_id, id, replica.get_instance()}, &pair);
      }
    }
  }
  if (copies.empty()) return std::nullopt;
  const auto [copy, pair] = random_.draw_element(copies);
  const VolumeModel& model = durability.get_model(get_owner_id(*pair));
  const std::uint64_t start = get_segment_offset(*pair);
  RecoveredDisk disk(world_, zone_.get_server(copy.node_id), zone_.get_shard_index(copy.node_id));
  for (const ByteRange range : model.list_checked_ranges({start, pair->size_bytes()})) {
    const ReadResult content = disk.read(copy.pair_id, {range.offset - start, range.length});
    for (std::uint64_t position = 0; position < range.length; position += kBlockSize) {
      const auto block = content.data.as_span().subspan(position, kBlockSize);
      if (content.bad_blocks.empty() && VolumeModel::hash_block_address(block) &&
          !model.check_content({range.offset + position, kBlockSize}, block)) {
        durability.expect_bad_blocks();
        for (ServerHost* member : zone_.get_members(*pair)) damage_content(*member, block);
        return copy;
      }
    }
  }
  return std::nullopt;
}

void DiskDamager::damage_content(ServerHost& server, std::span<const std::uint8_t> content) {
  Medium& medium = server.get_medium();
  for (const auto& [offset, block] : Medium::Image(medium.get_image())) {
    if (offset < server.get_layout().get_data_offset() || medium.is_cached(offset) ||
        !std::ranges::equal(*block, content)) {
      continue;
    }
    spdlog::debug("DAMAGE {} offset {}", server.get_name(), offset);
    medium.corrupt_block(offset);
  }
}

void DiskDamager::damage_last_batch() {
  take_image();  // It may come back with a write whose sequence number has been reused.
  victim_.power_off();
  const std::size_t shard_count = victim_.get_layout().get_shard_count();
  const ByteRange batch = find_last_batch(victim_.get_medium(), victim_.get_layout(),
                                          shard_count > 1 ? random_.draw_below(shard_count) : 0);
  if (batch.length == 0) return;
  // The store drops the batch, so the disk goes back.
  victim_.count_rollback();
  damage_block(batch.offset + random_.draw_below(batch.length / kBlockSize) * kBlockSize);
}

void DiskDamager::damage_block(std::uint64_t offset) {
  spdlog::debug("DAMAGE {} offset {}", victim_.get_name(), offset);
  victim_.mark_damaged();
  Medium& medium = victim_.get_medium();
  random_.draw_chance(0.7) ? medium.corrupt_block(offset) : medium.make_unreadable(offset);
}

void DiskDamager::set_misdirecting(bool is_misdirecting) {
  if (is_misdirecting) victim_.mark_damaged();
  Medium::Options& options = victim_.get_medium().get_options();
  options.min_misdirected_offset = log_end_offset_;
  options.misdirected_write_probability = is_misdirecting ? 0.1 : 0;
}

const DiskDamager::Image* DiskDamager::find_superseded_image() const {
  const auto is_continued = [&](const auto& entry) {
    const Shard* shard = victim_.find_shard(entry.first);
    return shard != nullptr && entry.second.position() < shard->get_store()->get_durable_position();
  };
  const auto found = std::find_if(images_.rbegin(), images_.rend(), [&](const Image& image) {
    return image.rollback_count == victim_.get_rollback_count() &&
           std::ranges::all_of(image.marks, is_continued);
  });
  return found == images_.rend() ? nullptr : &*found;
}

const DiskDamager::Image* DiskDamager::draw_witnessed_image() {
  const auto is_witnessed = [&](const auto& entry) {
    const auto& [id, mark] = entry;
    const pb::NodeRecord* record = zone_.find_node_record(id);
    return record != nullptr &&
           std::pair(mark.incarnation(), mark.position()) <
               std::pair(record->mark().incarnation(), record->mark().position());
  };
  std::vector<const Image*> candidates;
  for (const Image& image : images_) {
    if (std::ranges::all_of(image.marks, is_witnessed)) candidates.push_back(&image);
  }
  if (candidates.empty()) return nullptr;
  return random_.draw_chance(0.5) ? candidates.back() : random_.draw_element(candidates);
}

}  // namespace bulkhead::sim
