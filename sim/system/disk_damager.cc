#include "sim/system/disk_damager.h"

#include "common/check.h"
#include "protocol/membership.pb.h"
#include "protocol/node_state.pb.h"
#include "sim/system/volume_model.h"
#include "storage/engine/format.h"

namespace bulkhead::sim {
namespace {

storage::Geometry compute_geometry(const Zone& zone) {
  return storage::Geometry::compute(zone.get_options().server_capacity, kLogSizeLimit);
}

// The blocks of the log batch with the highest number, or an empty range.
ByteRange find_last_batch(const Medium& medium, std::uint64_t log_end_offset) {
  const Buffer area = Buffer::allocate(storage::kSuperblockAreaSize);
  if (!medium.read(0, {area.data(), area.size()})) return {};
  const auto superblock = storage::decode_superblock(area.as_string_view());
  if (!superblock.ok()) return {};
  ByteRange range;
  std::uint64_t number = 0;
  for (const auto& [offset, block] : medium.get_image()) {
    if (offset >= log_end_offset) break;
    const auto header = storage::decode_batch_header(
        {reinterpret_cast<const char*>(block->data()), block->size()}, superblock->log_salt);
    if (!header || header->number < number) continue;
    number = header->number;
    range = {offset, storage::compute_batch_size(header->records_size, header->block_count)};
  }
  return range;
}

}  // namespace

DiskDamager::DiskDamager(World& world, Zone& zone)
    : random_(world.get_random().draw()),
      zone_(zone),
      victim_(*random_.draw_element(zone.get_servers())),
      log_end_offset_(compute_geometry(zone).get_manifest_offset(0)),
      data_offset_(compute_geometry(zone).get_extent_offset(0)) {}

void DiskDamager::take_image() {
  const Store* store = victim_.get_store();
  if (store == nullptr) return;
  pb::NodeState state;
  BULKHEAD_CHECK(state.ParseFromString(store->get_node_metadata()));
  Image image{
      store->get_node_id(), victim_.get_rollback_count(), {}, victim_.get_medium().get_image()};
  image.mark.set_incarnation(state.incarnation());
  // A batch in flight may be on the disk already.
  image.mark.set_position(store->get_pending_bytes() == 0 ? store->get_durable_position()
                                                          : UINT64_MAX);
  images_.push_back(std::move(image));
}

void DiskDamager::install_empty_disk() {
  victim_.mark_damaged();
  victim_.power_off();
  victim_.get_medium().restore({});
}

void DiskDamager::install_old_disk() {
  victim_.power_off();
  const Image* image = draw_witnessed_image();
  if (image == nullptr) return;
  spdlog::debug("OLD DISK of node {} at {}", image->node_id, image->mark.ShortDebugString());
  victim_.roll_back(image->blocks);
}

void DiskDamager::install_recent_disk() {
  victim_.power_off();
  if (images_.empty()) return;
  const Image& image = random_.draw_chance(0.7) ? images_.back() : random_.draw_element(images_);
  spdlog::debug("OLD DISK of node {} at {}", image.node_id, image.mark.ShortDebugString());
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

void DiskDamager::damage_share(ServerHost& server, double block_probability) {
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

void DiskDamager::damage_last_batch() {
  take_image();  // It may come back with a write whose sequence number has been reused.
  victim_.power_off();
  const ByteRange batch = find_last_batch(victim_.get_medium(), log_end_offset_);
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
  const Store* store = victim_.get_store();
  if (store == nullptr) return nullptr;
  const auto found = std::find_if(images_.rbegin(), images_.rend(), [&](const Image& image) {
    return image.node_id == store->get_node_id() &&
           image.rollback_count == victim_.get_rollback_count() &&
           image.mark.position() < store->get_durable_position();
  });
  return found == images_.rend() ? nullptr : &*found;
}

const DiskDamager::Image* DiskDamager::draw_witnessed_image() {
  std::vector<const Image*> candidates;
  for (const Image& image : images_) {
    const pb::NodeRecord* record = zone_.find_node_record(image.node_id);
    if (record != nullptr &&
        std::pair(image.mark.incarnation(), image.mark.position()) <
            std::pair(record->mark().incarnation(), record->mark().position())) {
      candidates.push_back(&image);
    }
  }
  if (candidates.empty()) return nullptr;
  return random_.draw_chance(0.5) ? candidates.back() : random_.draw_element(candidates);
}

}  // namespace bulkhead::sim
