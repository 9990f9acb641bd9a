#include "controller/state/volume_table.h"

#include <algorithm>
#include <tuple>

#include "common/mix_bits.h"
#include "common/prefetch.h"
#include "protocol/segment_layout.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

// Mixed, so that changes of several versions do not cancel in a sum.
std::uint64_t hash_version(VolumeId id, std::uint64_t version) {
  return mix_bits(mix_bits(id) + version);
}

bool has_released_name(const pb::VolumeRecord& record) {
  return record.is_deleted() ||
         std::ranges::any_of(record.applied_requests(), [](const pb::AppliedRequest& request) {
           return !request.released_name().empty();
         });
}

std::pair<std::int64_t, VolumeId> get_deletion_key(const pb::VolumeRecord& record) {
  return {record.attributes().deleted_unix_microseconds(), VolumeId(record.volume_id())};
}

// True for a failover and a cutover, which then touch only their members' indexes.
bool have_same_volume_keys(const pb::VolumeRecord& left, const pb::VolumeRecord& right) {
  const auto get_keys = [](const pb::VolumeRecord& record) {
    return std::tuple(std::string_view(record.tenant()), std::string_view(record.name()),
                      get_reserved_size(record), record.create_fingerprint(),
                      record.is_unconfirmed(), record.retained_node_id(),
                      record.operations().empty(), record.snapshots().entries().empty(),
                      record.clone_state(), std::string_view(record.listing_name()),
                      record.size_bytes(), record.placement_rules().standby(),
                      get_volume_size(record), record.planned_segments().empty(),
                      record.attributes().deleted_unix_microseconds(),
                      has_released_name(record) ? record.change_count() : 0);
  };
  return !left.is_deleted() && !right.is_deleted() && get_keys(left) == get_keys(right);
}

template <typename Map, typename Key>
const typename Map::mapped_type* find_value(const Map& map, const Key& key) {
  const auto iterator = map.find(key);
  return iterator == map.end() ? nullptr : &iterator->second;
}

template <typename Map, typename Key>
const typename Map::mapped_type& get_value_or_empty(const Map& map, const Key& key) {
  static const typename Map::mapped_type kEmpty;
  const auto* value = find_value(map, key);
  return value != nullptr ? *value : kEmpty;
}

}  // namespace

const pb::VolumeRecord& VolumeTable::publish(pb::VolumeRecord record) {
  withheld_records_.erase(VolumeId(record.volume_id()));
  const auto [iterator, is_new] = records_.try_emplace(VolumeId(record.volume_id()));
  pb::VolumeRecord& stored = iterator->second;
  const auto get_members = [](const pb::VolumeRecord& pair) {
    return std::minmax({pair.primary_node_id(), pair.mirror_node_id()});
  };
  const bool has_same_keys = !is_new && have_same_volume_keys(stored, record);
  if (has_same_keys && get_members(stored) != get_members(record)) {
    remove_from_members(stored);
    add_to_members(record);
    return stored = std::move(record);
  }
  if (has_same_keys) {
    for (const NodeId node_id :
         {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())}) {
      NodeUsage& node = nodes_.at(node_id);
      node.version_digest += hash_version(VolumeId(record.volume_id()), record.version()) -
                             hash_version(VolumeId(record.volume_id()), stored.version());
      node.primary_count += node_id == record.primary_node_id() ? 1 : 0;
      node.primary_count -= node_id == stored.primary_node_id() ? 1 : 0;
    }
    return stored = std::move(record);
  }
  if (!is_new) remove_from_indexes(stored);
  stored = std::move(record);
  add_to_indexes(stored);
  return stored;
}

void VolumeTable::publish_if_later(pb::VolumeRecord record) {
  const pb::VolumeRecord* known = find(VolumeId(record.volume_id()));
  if (known != nullptr && known->version() < record.version()) publish(std::move(record));
}

void VolumeTable::withhold(pb::VolumeRecord record) {
  const VolumeId id(record.volume_id());
  withheld_records_[id] = std::move(record);
}

void VolumeTable::erase(VolumeId id) {
  if (const auto node = records_.extract(id)) remove_from_indexes(node.mapped());
}

void VolumeTable::release_withheld_records() {
  for (auto& [id, record] : std::exchange(withheld_records_, {})) publish(std::move(record));
}

bool VolumeTable::has_current_versions(const pb::Register& registration) const {
  const NodeUsage& usage = get_node_usage(NodeId(registration.description().member().node_id()));
  if (!withheld_records_.empty() || registration.versions_size() != std::ssize(usage.volume_ids) ||
      registration.versions_size() != registration.volume_ids_size()) {
    return false;
  }
  std::uint64_t digest = 0;
  for (int index = 0; index < registration.versions_size(); ++index) {
    digest += hash_version(VolumeId(registration.volume_ids(index)), registration.versions(index));
  }
  return digest == usage.version_digest;
}

const pb::VolumeRecord* VolumeTable::find(VolumeId id) const { return find_value(records_, id); }

void VolumeTable::prefetch_records(std::span<const VolumeId> ids) const {
  for (const VolumeId id : ids) records_.prefetch(id);
  for (const VolumeId id : ids) prefetch_object(find(id));
}

void VolumeTable::prefetch_listed_records(const pb::Register& registration) const {
  const auto ids = convert_integers<VolumeId>(registration.volume_ids());
  prefetch_records(std::vector<VolumeId>(ids.begin(), ids.end()));
}

const pb::VolumeRecord* VolumeTable::find_for_node(VolumeId id, NodeId node_id) const {
  const pb::VolumeRecord* published = find(id);
  if (published == nullptr || published->is_unconfirmed()) return nullptr;
  if (published->primary_node_id() != node_id) return published;
  const pb::VolumeRecord* withheld = find_value(withheld_records_, id);
  return withheld != nullptr ? withheld : published;
}

const pb::VolumeRecord* VolumeTable::find_by_name(const std::string& tenant,
                                                  const std::string& name) const {
  const auto& entries = get_tenant_usage(tenant).names_and_ids;
  const auto entry = entries.lower_bound({name, VolumeId()});
  return entry != entries.end() && entry->first == name ? find(entry->second) : nullptr;
}

const pb::VolumeRecord* VolumeTable::find_by_fingerprint(
    std::uint64_t fingerprint, absl::FunctionRef<bool(const pb::VolumeRecord&)> is_match) const {
  for (auto entry = ids_by_fingerprint_.lower_bound({fingerprint, VolumeId()});
       entry != ids_by_fingerprint_.end() && entry->first == fingerprint; ++entry) {
    if (const pb::VolumeRecord* record = find(entry->second); is_match(*record)) return record;
  }
  return nullptr;
}

const pb::VolumeRecord* VolumeTable::find_committed_record(VolumeId id) const {
  const pb::VolumeRecord* record = find_value(withheld_records_, id);
  return record != nullptr ? record : find(id);
}

std::vector<const pb::VolumeRecord*> VolumeTable::list_segments(VolumeId id) const {
  std::vector<const pb::VolumeRecord*> segments;
  for (const std::uint16_t index : get_value_or_empty(segments_, id).indexes) {
    segments.push_back(find(id + index));
  }
  return segments;
}

std::size_t VolumeTable::count_segment_records(VolumeId id) const {
  return get_value_or_empty(segments_, id).indexes.size();
}

std::vector<VolumeId> VolumeTable::list_segmented_ids() const {
  std::vector<VolumeId> ids;
  ids.reserve(segments_.size());
  for (const auto& [id, segments] : segments_) ids.push_back(id);
  return ids;
}

std::vector<VolumeId> VolumeTable::list_incomplete_volumes() const {
  std::vector<VolumeId> ids;
  for (const auto& [id, segments] : segments_) {
    const auto& [indexes, expected_count] = segments;
    const auto spare_count = std::distance(indexes.lower_bound(expected_count), indexes.end());
    if (indexes.size() - spare_count < expected_count) ids.push_back(id);
  }
  return ids;
}

VolumeId VolumeTable::get_owner_id(VolumeId pair_id) const {
  const VolumeId id = get_segmented_volume_id(pair_id);
  return segments_.contains(id) ? id : pair_id;
}

const VolumeTable::NodeUsage& VolumeTable::get_node_usage(NodeId id) const {
  return get_value_or_empty(nodes_, id);
}

const VolumeTable::TenantUsage& VolumeTable::get_tenant_usage(const std::string& tenant) const {
  return get_value_or_empty(tenants_, tenant);
}

void VolumeTable::add_to_members(const pb::VolumeRecord& record) {
  const VolumeId id(record.volume_id());
  for (const NodeId node_id : {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())}) {
    NodeUsage& node = nodes_[node_id];
    node.volume_ids.insert(id);
    ++node.volume_counts_by_peer[get_peer_id(record, node_id)];
    node.version_digest += hash_version(id, record.version());
    node.primary_count += node_id == record.primary_node_id() ? 1 : 0;
    node.size_bytes += get_reserved_size(record);
    node.allocated_bytes += get_allocated_size(get_reserved_size(record));
    if (is_soft_deleted(record)) {
      node.soft_deleted_pairs.insert(get_deletion_key(record));
      node.soft_deleted_bytes += get_allocated_size(record.size_bytes());
    }
    if (record.has_origin()) ++clone_counts_[{record.origin().cut_id(), node_id}];
  }
}

void VolumeTable::remove_from_members(const pb::VolumeRecord& record) {
  for (const NodeId node_id : {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())}) {
    NodeUsage& node = nodes_[node_id];
    node.volume_ids.erase(VolumeId(record.volume_id()));
    const auto peer = node.volume_counts_by_peer.find(get_peer_id(record, node_id));
    if (--peer->second == 0) node.volume_counts_by_peer.erase(peer);
    node.version_digest -= hash_version(VolumeId(record.volume_id()), record.version());
    node.primary_count -= node_id == record.primary_node_id() ? 1 : 0;
    node.size_bytes -= get_reserved_size(record);
    node.allocated_bytes -= get_allocated_size(get_reserved_size(record));
    if (is_soft_deleted(record)) {
      node.soft_deleted_pairs.erase(get_deletion_key(record));
      node.soft_deleted_bytes -= get_allocated_size(record.size_bytes());
    }
    if (const std::pair key(record.origin().cut_id(), node_id);
        record.has_origin() && --clone_counts_[key] == 0)
      clone_counts_.erase(key);
  }
}

void VolumeTable::add_to_indexes(const pb::VolumeRecord& record) {
  const VolumeId id(record.volume_id());
  if (record.create_fingerprint() != 0)
    ids_by_fingerprint_.emplace(record.create_fingerprint(), id);
  if (record.is_unconfirmed()) unconfirmed_ids_.insert(id);
  if (has_released_name(record)) {
    for (const std::uint64_t fingerprint : record.request_fingerprints()) {
      ids_by_fingerprint_.emplace(fingerprint, id);
    }
  }
  if (record.is_deleted()) {
    tombstone_ids_.insert(id);
    return;
  }
  if (record.clone_state() == pb::VolumeRecord::CLONE_UNFINISHED && get_segment_index(record) == 0)
    unfinished_clone_ids_.insert(id);
  const std::pair deletion = get_deletion_key(record);
  add_to_members(record);
  if (record.retained_node_id() != 0) {
    nodes_[NodeId(record.retained_node_id())].retained_ids.insert(id);
  }
  if (!record.operations().empty()) operation_ids_.insert(id);
  if (!record.snapshots().entries().empty()) snapshotted_ids_.insert(id);
  TenantUsage& tenant = tenants_[record.tenant()];
  if (!is_soft_deleted(record)) {
    tenant.size_bytes += get_charged_size(record, get_reserved_size(record));
    tenant.provisioned_bytes += record.size_bytes();
    ++tenant.pair_count;
  }
  const auto index = static_cast<std::uint16_t>(get_segment_index(record));
  if (record.has_layout()) {
    Segments& segments = segments_[id - index];
    segments.indexes.insert(index);
    if (index == 0 && record.planned_segments().empty())
      segments.expected_count = count_segments(record.layout());
  }
  if (index == 0 && is_soft_deleted(record)) {
    tenant.soft_deleted_volumes.insert(deletion);
    soft_deleted_volumes_.insert(deletion);
  } else if (index == 0) {
    tenant.names_and_ids.emplace(record.name(), id);
    if (!record.listing_name().empty()) tenant.renamed_volumes.emplace(record.listing_name(), id);
  } else {
    ++later_segment_count_;
  }
}

void VolumeTable::remove_from_indexes(const pb::VolumeRecord& record) {
  ids_by_fingerprint_.erase({record.create_fingerprint(), VolumeId(record.volume_id())});
  if (record.is_unconfirmed()) unconfirmed_ids_.erase(VolumeId(record.volume_id()));
  if (has_released_name(record)) {
    for (const std::uint64_t fingerprint : record.request_fingerprints()) {
      ids_by_fingerprint_.erase({fingerprint, VolumeId(record.volume_id())});
    }
  }
  if (record.is_deleted()) {
    tombstone_ids_.erase(VolumeId(record.volume_id()));
    return;
  }
  const std::pair deletion = get_deletion_key(record);
  remove_from_members(record);
  if (record.retained_node_id() != 0) {
    nodes_[NodeId(record.retained_node_id())].retained_ids.erase(VolumeId(record.volume_id()));
  }
  operation_ids_.erase(VolumeId(record.volume_id()));
  unfinished_clone_ids_.erase(VolumeId(record.volume_id()));
  snapshotted_ids_.erase(VolumeId(record.volume_id()));
  TenantUsage& tenant = tenants_[record.tenant()];
  tenant.names_and_ids.erase({record.name(), VolumeId(record.volume_id())});
  tenant.renamed_volumes.erase({record.listing_name(), VolumeId(record.volume_id())});
  if (!is_soft_deleted(record)) {
    tenant.size_bytes -= get_charged_size(record, get_reserved_size(record));
    tenant.provisioned_bytes -= record.size_bytes();
    --tenant.pair_count;
  }
  tenant.soft_deleted_volumes.erase(deletion);
  soft_deleted_volumes_.erase(deletion);
  if (tenant.names_and_ids.empty() && tenant.soft_deleted_volumes.empty() && tenant.size_bytes == 0)
    tenants_.erase(record.tenant());
  if (!record.has_layout()) return;
  const auto index = static_cast<std::uint16_t>(get_segment_index(record));
  const auto segments = segments_.find(get_segmented_volume_id(record.volume_id()));
  segments->second.indexes.erase(index);
  if (index == 0) segments->second.expected_count = 0;
  if (segments->second.indexes.empty()) segments_.erase(segments);
  later_segment_count_ -= index == 0 ? 0 : 1;
}

}  // namespace bulkhead
