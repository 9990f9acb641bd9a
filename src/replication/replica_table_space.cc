// ReplicaTable's account of its space, and its evictions ("Accounting" in docs/disks.md).
#include <spdlog/spdlog.h>

#include "common/volume_id.h"
#include "replication/replica_table.h"

namespace bulkhead {
namespace {

// Longer than the interval at which a source begins an interrupted copy again.
constexpr Duration kPromotionTimeout = std::chrono::seconds(5);
// An eviction frees blocks only once it is logged, which a full file system prevents. The first
// limit leaves room for the writes that are pending, and standbys stop growing at the second.
constexpr std::uint64_t kFileSystemEvictionBytes = 128 * kMiB;
constexpr std::uint64_t kFileSystemStandbyBytes = 2 * kFileSystemEvictionBytes;

}  // namespace

std::vector<PairId> ReplicaTable::list_evictable_ids() const {
  std::vector<PairId> ids(cached_ids_.begin(), cached_ids_.end());
  ids.insert(ids.end(), standby_ids_.begin(), standby_ids_.end());
  return ids;
}

std::uint64_t ReplicaTable::compute_reserved_bytes() const {
  return store_.get_provisioned_bytes() + store_.get_pinned_bytes() -
         store_.compute_releasable_bytes(list_evictable_ids());
}

std::uint64_t ReplicaTable::compute_unreserved_bytes() const {
  const DiskSpace disk = store_.get_disk_space();
  return disk.capacity_bytes -
         std::min(disk.capacity_bytes, disk.other_reserved_bytes + compute_reserved_bytes());
}

std::uint64_t ReplicaTable::compute_unwritten_bytes() const {
  std::uint64_t bytes = compute_reserved_bytes() + store_.get_unused_bytes();
  for (const PairId id : list_evictable_ids()) {
    // What clones pin of it is in the reserved bytes already.
    const std::uint64_t stored_bytes = store_.get_stored_bytes(id);
    bytes += store_.find_replica(id)->is_reserved
                 ? std::min(stored_bytes, store_.compute_releasable_bytes({&id, 1}))
                 : stored_bytes;
  }
  return bytes - std::min(bytes, store_.get_capacity());
}

bool ReplicaTable::make_room(std::uint64_t byte_count, PairId spared_id) {
  if (store_.request_free_bytes(byte_count)) return false;
  while (store_.get_free_bytes() < byte_count) {
    if (!evict_for_allocation(byte_count, Eviction::kStandbys, spared_id)) return false;
  }
  return true;
}

bool ReplicaTable::make_room_for_write(const Replica& replica, ByteRange range) {
  const PairId id = replica.get_id();
  if (make_room(store_.compute_newly_pinned_bytes(id, range), id)) return true;
  // A partial snapshot shares chunks with the head that the peer's does not, so nobody has set
  // space aside for them.
  return snapshots_.delete_partial_snapshots(id) && make_room_for_write(replica, range);
}

// A message may take several installs into one chunk, and each asks for room for a new one.
bool ReplicaTable::make_room_for_standby() {
  if (file_system_free_bytes_ < kFileSystemStandbyBytes) return false;
  while (store_.get_unused_bytes() < 2 * kChunkSize) {
    if (!evict_one_candidate(Eviction::kCaches)) return false;
  }
  return true;
}

void ReplicaTable::set_file_system_free_bytes(std::uint64_t byte_count) {
  file_system_free_bytes_ = byte_count;
  if (byte_count >= kFileSystemEvictionBytes) return;
  for (const auto& [rank, id] : list_victims(Eviction::kStandbys, PairId())) {
    if (!is_volume_available(id)) continue;
    spdlog::info("volume {}: evicting its copy, because the file system has {} bytes free",
                 format_volume_id(id), byte_count);
    try_delete_replica(*find_replica(id), DisposalFacts::Cause::kEviction);
  }
}

bool ReplicaTable::try_reserve_replica(PairId id, Eviction eviction) {
  const StoredReplica& stored = *store_.find_replica(id);
  if (stored.is_reserved) return true;
  const std::uint64_t added_bytes =
      get_provisioned_size(stored.size, true) - get_provisioned_size(stored.size, false);
  promotion_times_[id] = runtime_.get_time();
  while (true) {
    const Status status = store_.set_replica_reserved(id, true);
    if (status.ok()) break;
    // Unreserved standbys free little, so none is evicted in vain.
    if (absl::IsUnavailable(status) ||
        (eviction < Eviction::kAllCandidates && compute_unreserved_bytes() < added_bytes) ||
        !evict_for_allocation(added_bytes, eviction, id)) {
      return false;
    }
  }
  promotion_times_.erase(id);
  return true;
}

// A copy of an unavailable volume may be all that is left of it.
std::optional<ReplicaTable::EvictionRank> ReplicaTable::rank_victim(const Replica& replica) const {
  if (!is_incomplete_candidate(replica) || replica.is_needed_candidate()) return std::nullopt;
  const auto promotion = promotion_times_.find(replica.get_id());
  const bool is_promoted = promotion != promotion_times_.end() &&
                           runtime_.get_time() - promotion->second < kPromotionTimeout;
  Eviction kind = Eviction::kAllCandidates;
  if (!is_promoted && replica.is_evictable_standby()) kind = Eviction::kStandbys;
  if (!is_promoted && replica.is_cached()) kind = Eviction::kCaches;
  return EvictionRank(!is_volume_available(replica.get_id()), kind);
}

// The next to be evicted comes first.
std::vector<std::pair<ReplicaTable::EvictionRank, PairId>> ReplicaTable::list_victims(
    Eviction eviction, PairId spared_id) const {
  std::vector<std::pair<EvictionRank, PairId>> victims;
  const auto consider_replica = [&](const Replica& replica) {
    const std::optional<EvictionRank> rank = rank_victim(replica);
    if (rank && rank->second <= eviction && replica.get_id() != spared_id)
      victims.emplace_back(*rank, replica.get_id());
  };
  if (eviction == Eviction::kAllCandidates) {
    for (const auto& [id, replica] : replicas_) consider_replica(replica);
  } else {
    for (const PairId id : list_evictable_ids()) consider_replica(*replica_index_.at(id));
  }
  if (!victims.empty()) std::swap(victims.front(), *std::ranges::min_element(victims));
  return victims;
}

EvictableSpace ReplicaTable::describe_evictable_space() const {
  const auto victims = list_victims(Eviction::kStandbys, PairId());
  if (victims.empty()) return {};
  const auto [is_unavailable, kind] = victims.front().first;
  return {.byte_count = store_.compute_releasable_bytes(list_evictable_ids()),
          .rank = (is_unavailable ? 2U : 0U) + (kind == Eviction::kCaches ? 0U : 1U)};
}

bool ReplicaTable::evict_one_candidate(Eviction eviction, PairId spared_id) {
  const auto victims = list_victims(eviction, spared_id);
  return !victims.empty() &&
         try_delete_replica(*find_replica(victims.front().second), DisposalFacts::Cause::kEviction);
}

bool ReplicaTable::evict_for_allocation(std::uint64_t byte_count, Eviction eviction,
                                        PairId spared_id) {
  const auto victims = list_victims(eviction, spared_id);
  if (!victims.empty() && !is_volume_available(victims.front().second)) {
    std::vector<PairId> ids;
    ids.reserve(victims.size());
    for (const auto& [rank, id] : victims) ids.push_back(id);
    // The disk's unreserved bytes include this shard's caches and standbys already.
    if (compute_unreserved_bytes() + store_.compute_releasable_bytes(ids) <
        byte_count + store_.compute_releasable_bytes(list_evictable_ids())) {
      return false;
    }
  }
  return evict_one_candidate(eviction, spared_id);
}

}  // namespace bulkhead
