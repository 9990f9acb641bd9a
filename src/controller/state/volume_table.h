#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "common/types.h"
#include "protocol/controller_record.pb.h"
#include "protocol/membership.pb.h"
#include "protocol/volume_attributes.h"

namespace bulkhead {

// The part of a node's capacity that a replica takes: whole extents of its store.
constexpr std::uint64_t get_allocated_size(std::uint64_t size_bytes) {
  return round_up(size_bytes, 256 * kKiB);
}

// What `size_bytes` of the volume count against its tenant's quota.
inline std::uint64_t get_charged_size(const pb::VolumeRecord& record, std::uint64_t size_bytes) {
  return size_bytes * (record.placement_rules().standby() == pb::PlacementRules::RESERVED ? 2 : 1);
}

inline bool is_purgeable(const pb::VolumeRecord& record) {
  return is_soft_deleted(record) && !record.is_unconfirmed();
}

inline bool is_member(const pb::VolumeRecord& record, NodeId node_id) {
  return !record.is_deleted() &&
         (node_id == record.primary_node_id() || node_id == record.mirror_node_id());
}

inline NodeId get_peer_id(const pb::VolumeRecord& record, NodeId member_id) {
  return NodeId(member_id == record.primary_node_id() ? record.mirror_node_id()
                                                      : record.primary_node_id());
}

// The published record of every pair, and its indexes. A committed record that is still withheld
// is visible only through find_for_node(), so no other outlet can leak it.
class VolumeTable {
 public:
  // By the time of the soft deletion.
  using DeletionOrder = absl::btree_set<std::pair<std::int64_t, VolumeId>>;
  // Neither counts tombstones.
  struct NodeUsage {
    absl::btree_set<VolumeId> volume_ids;
    absl::btree_set<VolumeId> retained_ids;  // The volumes whose retained node it is.
    absl::btree_map<NodeId, std::uint32_t> volume_counts_by_peer;
    std::uint64_t version_digest = 0;  // A sum of hashes of the ids and versions.
    std::uint64_t primary_count = 0;
    std::uint64_t size_bytes = 0;
    std::uint64_t allocated_bytes = 0;  // See get_allocated_size().
    DeletionOrder soft_deleted_pairs;
    std::uint64_t soft_deleted_bytes = 0;  // Part of `allocated_bytes`.
  };
  struct TenantUsage {
    DeletionOrder soft_deleted_volumes;  // The other fields leave them out.
    // A name can occur twice while a follower or a rebuild is part of the way through.
    absl::btree_set<std::pair<std::string, VolumeId>> names_and_ids;
    // Those of them that have a `listing_name`, by that.
    absl::btree_set<std::pair<std::string, VolumeId>> renamed_volumes;
    std::uint64_t size_bytes = 0;  // See get_charged_size().
    std::uint64_t provisioned_bytes = 0;
    std::uint64_t pair_count = 0;
  };

  // Replaces the volume's published and withheld records. The reference lasts until erase().
  const pb::VolumeRecord& publish(pb::VolumeRecord record);
  // For a deferred record, which a later change or an erasure may have superseded.
  void publish_if_later(pb::VolumeRecord record);
  // Shows `record` to the published record's primary only.
  void withhold(pb::VolumeRecord record);
  void erase(VolumeId id);
  // For a follower, which publishes nothing to anyone.
  void release_withheld_records();

  // These return null if there is no such record. Only find_by_name() skips tombstones, and only
  // find_for_node() skips unconfirmed records.
  [[nodiscard]] const pb::VolumeRecord* find(VolumeId id) const;
  [[nodiscard]] const pb::VolumeRecord* find_for_node(VolumeId id, NodeId node_id) const;
  [[nodiscard]] const pb::VolumeRecord* find_by_name(const std::string& tenant,
                                                     const std::string& name) const;
  // Finds the volume that a request created, or that it changed and that has given up a name since:
  // the cases in which the request's name may lead elsewhere.
  [[nodiscard]] const pb::VolumeRecord* find_by_fingerprint(
      std::uint64_t fingerprint, absl::FunctionRef<bool(const pb::VolumeRecord&)> is_match) const;
  // Loads the records into the cache. See kPrefetchBatchSize.
  void prefetch_records(std::span<const VolumeId> ids) const;
  void prefetch_listed_records(const pb::Register& registration) const;
  // Counts a withheld record.
  [[nodiscard]] const pb::VolumeRecord* find_committed_record(VolumeId id) const;
  // True only if the node lists exactly its volumes, at their committed versions. It reads no
  // record, which is what lets a whole zone register at once.
  [[nodiscard]] bool has_current_versions(const pb::Register& registration) const;

  // The live records of a segmented volume in order, its own and any beyond its size included.
  [[nodiscard]] std::vector<const pb::VolumeRecord*> list_segments(VolumeId id) const;
  [[nodiscard]] std::size_t count_segment_records(VolumeId id) const;
  // The volume that a live pair belongs to. It reads no record.
  [[nodiscard]] VolumeId get_owner_id(VolumeId pair_id) const;
  // The volumes that have a live segment.
  [[nodiscard]] std::vector<VolumeId> list_segmented_ids() const;
  // The volumes that lack the record of a segment, which only a rebuild can cause.
  [[nodiscard]] std::vector<VolumeId> list_incomplete_volumes() const;

  // The live clones of the cut that have the node as a member.
  [[nodiscard]] std::size_t count_clones(std::uint64_t cut_id, NodeId node_id) const {
    const auto found = clone_counts_.find({cut_id, node_id});
    return found != clone_counts_.end() ? found->second : 0;
  }
  [[nodiscard]] const NodeUsage& get_node_usage(NodeId id) const;
  [[nodiscard]] const TenantUsage& get_tenant_usage(const std::string& tenant) const;
  [[nodiscard]] const std::map<std::string, TenantUsage>& get_tenants() const { return tenants_; }
  [[nodiscard]] const absl::btree_set<VolumeId>& get_tombstone_ids() const {
    return tombstone_ids_;
  }
  [[nodiscard]] const absl::btree_set<VolumeId>& get_unconfirmed_ids() const {
    return unconfirmed_ids_;
  }
  [[nodiscard]] const DeletionOrder& get_soft_deleted_volumes() const {
    return soft_deleted_volumes_;
  }
  // The pairs that list a snapshot.
  [[nodiscard]] const absl::btree_set<VolumeId>& get_snapshotted_ids() const {
    return snapshotted_ids_;
  }
  [[nodiscard]] const absl::btree_set<VolumeId>& get_unfinished_clone_ids() const {
    return unfinished_clone_ids_;
  }
  // The volumes that have a pending operation.
  [[nodiscard]] const absl::btree_set<VolumeId>& get_operation_ids() const {
    return operation_ids_;
  }
  [[nodiscard]] std::size_t get_volume_count() const {
    return records_.size() - tombstone_ids_.size() - later_segment_count_ -
           soft_deleted_volumes_.size();
  }
  [[nodiscard]] std::size_t get_record_count() const { return records_.size(); }
  [[nodiscard]] std::size_t get_withheld_count() const { return withheld_records_.size(); }

 private:
  struct Segments {
    absl::btree_set<std::uint16_t> indexes;  // Of the live records.
    std::size_t expected_count = 0;
  };

  void add_to_members(const pb::VolumeRecord& record);
  void remove_from_members(const pb::VolumeRecord& record);
  void add_to_indexes(const pb::VolumeRecord& record);
  void remove_from_indexes(const pb::VolumeRecord& record);

  absl::node_hash_map<VolumeId, pb::VolumeRecord> records_;
  absl::node_hash_map<VolumeId, pb::VolumeRecord> withheld_records_;
  // One idempotency key may be used for several volumes.
  absl::btree_set<std::pair<std::uint64_t, VolumeId>> ids_by_fingerprint_;
  absl::node_hash_map<NodeId, NodeUsage> nodes_;
  absl::flat_hash_map<std::pair<std::uint64_t, NodeId>, std::size_t> clone_counts_;
  std::map<std::string, TenantUsage> tenants_;
  absl::btree_set<VolumeId> tombstone_ids_;
  DeletionOrder soft_deleted_volumes_;
  absl::btree_set<VolumeId> unconfirmed_ids_;
  absl::btree_set<VolumeId> operation_ids_;
  absl::btree_set<VolumeId> unfinished_clone_ids_;
  absl::btree_set<VolumeId> snapshotted_ids_;
  absl::btree_map<VolumeId, Segments> segments_;
  std::size_t later_segment_count_ = 0;  // The live records that are not a volume's.
};

}  // namespace bulkhead
