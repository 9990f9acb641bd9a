#include "sim/system/convergence.h"

namespace bulkhead::sim {
namespace {

std::optional<Violation> check_member(const Zone& zone, const pb::VolumeRecord& record,
                                      NodeId node_id) {
  const ServerHost& server = zone.get_server(node_id);
  Node* node = server.get_node();
  const Replica* replica = node != nullptr && node->get_replicas().get_node_id() == node_id
                               ? node->get_replicas().find_replica(PairId(record.volume_id()))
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

std::optional<Violation> check_space(const Zone& zone, const ServerHost& server) {
  Node* node = server.get_node();
  if (node == nullptr) return std::nullopt;
  const Store& store = *server.get_store();
  std::uint64_t expected_bytes = 0;
  // What no replica accounts for. Only the origins of clones may be left.
  std::uint64_t origin_bytes = store.get_pinned_bytes();
  std::uint64_t evictable_data_bytes = 0;
  bool has_clone = false;  // That cannot be evicted.
  bool has_evictable_clone = false;
  for (const PairId id : store.list_replicas()) {
    const Replica* replica = node->get_replicas().find_replica(id);
    if (!zone.get_volumes().contains(get_volume_id(id))) {
      return Violation{"leaked_space",
                       fmt::format("{} holds the unused origin {:016x}", server.get_name(), id)};
    }
    origin_bytes -= store.get_pinned_bytes(id);
    const pb::VolumeRecord& record = zone.get_volumes().at(get_volume_id(id)).back();
    const bool is_cached = replica != nullptr && replica->is_cached();
    const bool is_needed = is_cached || record.primary_node_id() == store.get_node_id() ||
                           record.mirror_node_id() == store.get_node_id() ||
                           (replica != nullptr && replica->get_record().is_standby());
    // A rebuild writes no tombstone, so it leaves a former member's replica of a deleted volume.
    if ((record.is_deleted() || !is_needed) &&
        !zone.was_deleted_before_restore(get_volume_id(id))) {
      return Violation{"leaked_space",
                       fmt::format("{} holds volume {}", server.get_name(), record.volume_id())};
    }
    const bool is_clone = node->get_replicas().get_snapshots().get_origin_cut_id(id) != 0;
    if (is_cached || (replica != nullptr && replica->is_evictable_standby())) {
      evictable_data_bytes += store.get_stored_bytes(id) + store.get_pinned_bytes(id);
      has_evictable_clone |= is_clone;
    } else {
      expected_bytes +=
          round_up(store.find_replica(id)->size, kChunkSize) + store.get_pinned_bytes(id);
      has_clone |= is_clone;
    }
  }
  // An origin is reserved, also in an evictable replica, while a clone that cannot be evicted has
  // it.
  const std::uint64_t min_bytes =
      expected_bytes + (has_clone && !has_evictable_clone ? origin_bytes : 0);
  const std::uint64_t max_bytes =
      expected_bytes + (has_clone ? origin_bytes + evictable_data_bytes : 0);
  const std::uint64_t reserved_bytes = node->get_replicas().compute_reserved_bytes();
  if (reserved_bytes >= min_bytes && reserved_bytes <= max_bytes) return std::nullopt;
  return Violation{"leaked_space",
                   fmt::format("{} has {} reserved bytes; expected {} to {}", server.get_name(),
                               reserved_bytes, min_bytes, max_bytes)};
}

}  // namespace

std::optional<Violation> find_unconverged_state(const Zone& zone) {
  for (const auto& [id, history] : zone.get_volumes()) {
    const pb::VolumeRecord& record = history.back();
    if (record.is_deleted()) continue;
    for (const NodeId node_id :
         {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())}) {
      if (auto violation = check_member(zone, record, node_id)) return violation;
    }
  }
  for (const auto& server : zone.get_servers()) {
    if (auto violation = check_space(zone, *server)) return violation;
  }
  return std::nullopt;
}

}  // namespace bulkhead::sim
