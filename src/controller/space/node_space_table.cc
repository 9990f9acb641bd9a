#include "controller/space/node_space_table.h"

#include "protocol/credit_limits.h"

namespace bulkhead {
namespace {

std::uint64_t add_signed_bytes(std::uint64_t byte_count, std::int64_t added_bytes) {
  return std::max<std::int64_t>(static_cast<std::int64_t>(byte_count) + added_bytes, 0);
}

}  // namespace

void NodeSpaceTable::apply_heartbeat(NodeId node_id, const pb::Heartbeat& heartbeat,
                                     bool is_first) {
  if (is_first) {
    for (const VolumeId id : std::exchange(nodes_[node_id], {}).member_ids)
      members_.erase({id, node_id});
  }
  if (!heartbeat.has_space()) return;
  nodes_[node_id].report.emplace(heartbeat.space()).clear_changed_members();
  for (const pb::SpaceReport::Member& usage : heartbeat.space().changed_members()) {
    const VolumeId id(usage.volume_id());
    set_member(id, node_id, members_[{id, node_id}], usage.extra_releasable_bytes(),
               usage.has_physical_bytes() ? std::optional(usage.physical_bytes()) : std::nullopt);
    if (usage.extra_releasable_bytes() != 0 || usage.has_physical_bytes()) {
      nodes_[node_id].member_ids.insert(id);
    } else {
      nodes_[node_id].member_ids.erase(id);
      members_.erase({id, node_id});
    }
  }
}

void NodeSpaceTable::update_pair(VolumeId id) {
  for (auto entry = members_.lower_bound({id, NodeId()});
       entry != members_.end() && entry->first.first == id; ++entry) {
    set_member(id, entry->first.second, entry->second, entry->second.extra_bytes,
               entry->second.physical_bytes);
  }
}

void NodeSpaceTable::set_member(VolumeId id, NodeId node_id, Member& member,
                                std::int64_t extra_bytes,
                                std::optional<std::uint64_t> physical_bytes) {
  Node& node = nodes_[node_id];
  const auto add_to_sums = [&](int sign) {
    if (member.state == PairState::kSoftDeleted) {
      node.soft_deleted_bytes += sign * member.extra_bytes;
      node.extra_physical_bytes += sign * member.extra_physical_bytes;
    } else if (member.state == PairState::kPurged) {
      node.purged_bytes += sign * member.extra_bytes;
      node.purged_physical_bytes +=
          sign * static_cast<std::int64_t>(member.physical_bytes.value_or(0));
    }
  };
  add_to_sums(-1);
  const pb::VolumeRecord* pair = volumes_.find(id);
  member = {extra_bytes, physical_bytes, extra_bytes};
  if (pair != nullptr && physical_bytes) {
    member.extra_physical_bytes =
        static_cast<std::int64_t>(*physical_bytes - get_allocated_size(pair->size_bytes()));
  }
  if (pair != nullptr && pair->is_deleted()) {
    member.state = PairState::kPurged;
  } else if (pair != nullptr && is_soft_deleted(*pair) && is_member(*pair, node_id)) {
    member.state = PairState::kSoftDeleted;
  }
  add_to_sums(1);
}

NodeSpaceTable::NodeSpace NodeSpaceTable::get_node_space(NodeId node_id) const {
  const auto entry = nodes_.find(node_id);
  if (entry == nodes_.end() || !entry->second.report) return {};
  const Node& node = entry->second;
  const pb::SpaceReport& report = *node.report;
  return {
      .unrecorded_bytes = add_signed_bytes(report.unrecorded_bytes(), -node.purged_bytes),
      .extra_purgeable_bytes =
          node.soft_deleted_bytes + static_cast<std::int64_t>(report.shared_purgeable_bytes()),
      .shared_purgeable_bytes = report.shared_purgeable_bytes(),
      .lacking_bytes = report.lacking_bytes(),
      .committed_bytes = add_signed_bytes(report.committed_bytes(), -node.purged_physical_bytes),
      .overcommit_ratio = to_overcommit_ratio(report.overcommit_ratio()),
      .is_physically_limited = report.has_is_physically_limited()
                                   ? std::optional(report.is_physically_limited())
                                   : std::nullopt,
      .extra_physical_bytes =
          node.extra_physical_bytes + static_cast<std::int64_t>(report.shared_purgeable_bytes())};
}

std::vector<VolumeId> NodeSpaceTable::list_blocked_fetches(NodeId node_id) const {
  std::vector<VolumeId> ids;
  const auto entry = nodes_.find(node_id);
  if (entry == nodes_.end() || !entry->second.report) return ids;
  for (const std::uint64_t id : entry->second.report->blocked_fetch_ids()) ids.emplace_back(id);
  return ids;
}

std::uint64_t NodeSpaceTable::get_releasable_bytes(const pb::VolumeRecord& pair,
                                                   NodeId node_id) const {
  const auto entry = members_.find({VolumeId(pair.volume_id()), node_id});
  return add_signed_bytes(get_allocated_size(pair.size_bytes()),
                          entry != members_.end() ? entry->second.extra_bytes : 0);
}

std::uint64_t NodeSpaceTable::get_physical_bytes(const pb::VolumeRecord& pair,
                                                 NodeId node_id) const {
  const auto entry = members_.find({VolumeId(pair.volume_id()), node_id});
  return add_signed_bytes(get_allocated_size(pair.size_bytes()),
                          entry != members_.end() ? entry->second.extra_physical_bytes : 0);
}

}  // namespace bulkhead
