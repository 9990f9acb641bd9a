#include "sim/system/convergence.h"

#include <map>
#include <set>

#include "common/check.h"
#include "sim/sim_disk.h"
#include "storage/engine/recovery.h"

namespace bulkhead::sim {
namespace {

std::optional<Violation> check_member(const Zone& zone, const pb::VolumeRecord& record,
                                      NodeId node_id) {
  const ServerHost& server = zone.get_server(node_id);
  const Shard* shard = server.find_shard(node_id);
  const Replica* replica =
      shard != nullptr ? shard->get_node()->get_replicas().find_replica(PairId(record.volume_id()))
                       : nullptr;
  if (replica != nullptr && replica->is_paired() &&
      replica->get_config().version() == record.version()) {
    return std::nullopt;
  }
  return Violation{
      "unhealthy_volume",
      fmt::format("volume {} version {} is {} on {}", record.volume_id(), record.version(),
                  replica != nullptr ? "not paired" : "missing", server.get_name())};
}

// The sizes of `reserved_ids`, and each row beyond those that their images or origins see. The
// product instead subtracts what the other replicas would release.
std::uint64_t compute_reachable_bytes(const storage::Catalog& catalog,
                                      const std::set<PairId>& reserved_ids) {
  std::uint64_t byte_count = 0;
  std::map<const storage::Lineage*, std::set<storage::ImageSlot>> reachable_images;
  for (const auto& [id, replica] : catalog.get_replicas()) {
    if (!reserved_ids.contains(id)) continue;
    byte_count += get_provisioned_size(replica.stored.size, !replica.stored.is_retained);
    for (const auto& [slot, image] : replica.lineage->get_images()) {
      if (!image.is_deleted) reachable_images[replica.lineage].insert(slot);
    }
    for (storage::ImageView origin = replica.lineage->get_origin(); origin.lineage != nullptr;
         origin = origin.lineage->get_origin()) {
      reachable_images[origin.lineage].insert(origin.slot);
    }
  }
  for (const auto& [lineage, images] : reachable_images) {
    std::set<std::uint32_t> head_chunks;  // The replica's size covers one row of each.
    for (const auto& [key, row_index] : lineage->get_rows()) {
      auto viewer = images.begin();
      while (viewer != images.end() && !lineage->is_viewer(*viewer, key.layer_number)) ++viewer;
      if (viewer == images.end()) continue;
      byte_count += kChunkSize;
      if (*viewer == storage::kHeadSlot) head_chunks.insert(key.chunk_index);
    }
    byte_count -= head_chunks.size() * kChunkSize;
  }
  return byte_count;
}

// A Store does not tell which rows its replicas share, so this recovers a copy of the disk, in a
// separate world.
Result<std::uint64_t> read_reserved_bytes(ServerHost& server, std::size_t shard_index,
                                          const std::set<PairId>& reserved_ids) {
  World world;
  Process process(world, {Role::kServer, server.get_options().zone, "audit"});
  Medium medium = server.get_medium();
  medium.set_observer(nullptr);
  medium.get_options() = {};
  const std::unique_ptr<Disk> disk =
      server.get_layout().open_shard_disk(process, medium, shard_index);
  const StoreOptions options{.is_read_only = true};
  Result<std::unique_ptr<storage::StoreState>> state;
  bool is_complete = false;
  storage::recover_state(process, *disk, options,
                         [&](Result<std::unique_ptr<storage::StoreState>> result) {
                           state = std::move(result);
                           is_complete = true;
                         });
  BULKHEAD_CHECK(world.run_until([&] { return is_complete; }));
  if (!state.ok()) return state.status();
  return compute_reachable_bytes((*state)->catalog, reserved_ids);
}

std::optional<Violation> check_space(const Zone& zone, const DurabilityChecker& durability,
                                     ServerHost& server, std::size_t shard_index) {
  const Shard& shard = *server.list_shards()[shard_index];
  Node* node = shard.get_node();
  const Store& store = *shard.get_store();
  std::uint64_t expected_bytes = 0;
  // What no replica accounts for. Only the origins of clones may be left.
  std::uint64_t origin_bytes = store.get_pinned_bytes();
  bool has_clone = false;
  std::set<PairId> reserved_ids;
  const auto awaits_operator = [&](const Replica& replica) {
    const Disposal disposal = replica.decide_release();
    return disposal >= Disposal::kKeepLaterWrites &&
           durability.may_keep_copy(store.get_node_id(), replica.get_record(),
                                    disposal == Disposal::kKeepLaterWrites);
  };
  for (const auto& [id, images] : node->get_replicas().get_images().get_images()) {
    for (const Replica& image : images) {
      const bool is_needed =
          !zone.get_volumes().at(get_volume_id(id)).back().is_deleted() && awaits_operator(image);
      if (!is_needed && !zone.was_deleted_before_restore(get_volume_id(id))) {
        return Violation{"leaked_space",
                         fmt::format("{} retains an image of volume {}", server.get_name(), id)};
      }
      has_clone = true;
      reserved_ids.insert(image.get_store_id());
      expected_bytes += get_provisioned_size(image.get_stored().size, /*is_reserved=*/false);
    }
  }
  for (const PairId id : store.list_replicas()) {
    if (reserved_ids.contains(id)) continue;
    const Replica* replica = node->get_replicas().find_replica(id);
    if (!zone.get_volumes().contains(get_volume_id(id))) {
      return Violation{"leaked_space",
                       fmt::format("{} holds the unused origin {:016x}", server.get_name(), id)};
    }
    origin_bytes -= store.get_pinned_bytes(id);
    has_clone |= node->get_replicas().get_snapshots().get_origin_cut_id(id) != 0;
    const pb::VolumeRecord& record = zone.get_volumes().at(get_volume_id(id)).back();
    const bool is_cached = replica != nullptr && replica->is_cached();
    const bool is_kept = replica != nullptr && awaits_operator(*replica);
    const bool is_needed = is_cached || is_kept ||
                           record.primary_node_id() == store.get_node_id() ||
                           record.mirror_node_id() == store.get_node_id() ||
                           (replica != nullptr && replica->is_standby());
    // A rebuild writes no tombstone, so it leaves a former member's replica of a deleted volume.
    if ((record.is_deleted() || !is_needed) &&
        !zone.was_deleted_before_restore(get_volume_id(id))) {
      return Violation{"leaked_space",
                       fmt::format("{} holds volume {}", server.get_name(), record.volume_id())};
    }
    if (is_cached || (replica != nullptr && replica->is_evictable_standby())) continue;
    reserved_ids.insert(id);
    expected_bytes +=
        round_up(store.find_replica(id)->size, kChunkSize) + store.get_pinned_bytes(id);
  }
  if (has_clone) expected_bytes += origin_bytes;
  // Reserved and evictable replicas may then share rows.
  if (has_clone && reserved_ids.size() < store.list_replicas().size()) {
    const Result<std::uint64_t> byte_count = read_reserved_bytes(server, shard_index, reserved_ids);
    if (!byte_count.ok()) {
      return Violation{"unrecoverable_disk",
                       fmt::format("{}: {}", server.get_name(), get_message(byte_count.status()))};
    }
    expected_bytes = *byte_count;
  }
  const std::uint64_t reserved_bytes = node->get_replicas().get_space().compute_reported_bytes();
  if (reserved_bytes == expected_bytes) return std::nullopt;
  return Violation{"leaked_space", fmt::format("{} has {} reserved bytes; expected {}",
                                               server.get_name(), reserved_bytes, expected_bytes)};
}

}  // namespace

std::optional<Violation> find_unconverged_state(const Zone& zone,
                                                const DurabilityChecker& durability) {
  for (const auto& [id, history] : zone.get_volumes()) {
    const pb::VolumeRecord& record = history.back();
    if (record.is_deleted()) continue;
    for (const NodeId node_id :
         {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())}) {
      if (auto violation = check_member(zone, record, node_id)) return violation;
    }
  }
  for (const auto& server : zone.get_servers()) {
    if (!server->are_all_shards_open()) continue;
    for (std::size_t index = 0; index < server->get_layout().get_shard_count(); ++index) {
      if (auto violation = check_space(zone, durability, *server, index)) return violation;
    }
  }
  return std::nullopt;
}

}  // namespace bulkhead::sim
