#include "controller/space/space_ledger.h"

#include "common/check.h"
#include "common/units.h"
#include "protocol/credit_limits.h"

namespace bulkhead {

std::vector<NodeId> list_pool_ids(NodeId id, const pb::NodeDescription& description) {
  std::vector<NodeId> pool_ids = {id};
  for (const std::uint64_t other_id : description.pool_node_ids()) {
    if (NodeId(other_id) != id) pool_ids.emplace_back(other_id);
  }
  return pool_ids;
}

std::uint64_t compute_disk_limit(const NodeState& node, double overcommit_ratio) {
  const pb::NodeDescription& description = node.record.description();
  return get_provisioning_limit(
      list_pool_ids(node.get_id(), description).size() * description.capacity_bytes(),
      overcommit_ratio);
}

Result<SpaceLedger::Reservation> SpaceLedger::reserve(std::array<NodeId, 2> node_ids,
                                                      std::uint64_t previous_size_bytes,
                                                      std::uint64_t size_bytes) {
  const std::uint64_t growth =
      get_allocated_size(size_bytes) - get_allocated_size(previous_size_bytes);
  const Reservation reservation{node_ids, growth};
  for (const NodeId id : reservation.node_ids) {
    const NodeState* node = zone_.nodes.find(id);
    const pb::NodeDescription& description =
        node != nullptr ? node->record.description() : pb::NodeDescription::default_instance();
    const std::vector<NodeId> pool_ids = list_pool_ids(id, description);
    const std::uint64_t capacity =
        get_provisioning_limit(pool_ids.size() * description.capacity_bytes(), overcommit_ratio_);
    std::uint64_t used_bytes = 0;
    for (const NodeId pool_id : pool_ids) {
      used_bytes +=
          zone_.volumes.get_node_usage(pool_id).allocated_bytes + reserved_bytes_[pool_id];
    }
    const std::uint64_t free_bytes = capacity - std::min(capacity, used_bytes);
    if (growth <= free_bytes) continue;
    return make_error(StatusCode::kResourceExhausted,
                      "a server of the volume has {} free, less than the {} to add; choose a "
                      "smaller size or delete volumes",
                      format_size(free_bytes), format_size(growth));
  }
  for (const NodeId id : reservation.node_ids) reserved_bytes_[id] += growth;
  return reservation;
}

void SpaceLedger::release(const Reservation& reservation) {
  for (const NodeId id : reservation.node_ids) {
    std::uint64_t& reserved_bytes = reserved_bytes_[id];
    BULKHEAD_CHECK(reservation.size_bytes <= reserved_bytes,
                   "releasing {} of {} bytes on node {:016x}", reservation.size_bytes,
                   reserved_bytes, id);
    reserved_bytes -= reservation.size_bytes;
  }
}

}  // namespace bulkhead
