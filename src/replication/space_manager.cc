#include "replication/space_manager.h"

#include <spdlog/spdlog.h>

#include "common/volume_id.h"
#include "protocol/volume_operation.h"
#include "replication/replica_record.h"
#include "replication/replica_table.h"

namespace bulkhead {
namespace {

constexpr Duration kAllocationRetryInterval = std::chrono::seconds(1);
// Longer than the interval at which a source begins an interrupted copy again.
constexpr Duration kPromotionTimeout = std::chrono::seconds(5);
// An eviction frees blocks only once it is logged, which a full file system prevents. The first
// limit leaves room for the writes that are pending, and standbys stop growing at the second.
constexpr std::uint64_t kFileSystemEvictionBytes = 128 * kMiB;
constexpr std::uint64_t kFileSystemStandbyBytes = 2 * kFileSystemEvictionBytes;

bool is_evictable_copy(const pb::BeginCopy& begin) {
  return begin.is_standby() &&
         begin.config().placement_rules().standby() != pb::PlacementRules::RESERVED;
}

SpaceManager::Eviction get_eviction(const pb::BeginCopy& begin) {
  return is_evictable_copy(begin) ? SpaceManager::Eviction::kCaches
                                  : SpaceManager::Eviction::kStandbys;
}

}  // namespace

SpaceManager::SpaceManager(Runtime& runtime, Store& store, ReplicaTable& replicas)
    : runtime_(runtime), store_(store), replicas_(replicas) {
  store_.set_eviction_handler([this] { evict_for_row(); });
  store_.set_pool_handlers(
      {.describe_evictable_space = [this] { return describe_evictable_space(); },
       .evict_replica = [this] { return evict_one_candidate(Eviction::kStandbys); },
       .retry_allocations = [this] { retry_allocations(); }});
}

std::vector<PairId> SpaceManager::list_evictable_ids() const {
  std::vector<PairId> ids(cached_ids_.begin(), cached_ids_.end());
  ids.insert(ids.end(), standby_ids_.begin(), standby_ids_.end());
  return ids;
}

std::uint64_t SpaceManager::compute_reserved_bytes() const {
  return store_.get_provisioned_bytes() + store_.get_pinned_bytes() -
         store_.compute_releasable_bytes(list_evictable_ids());
}

std::uint64_t SpaceManager::compute_unreserved_bytes() const {
  const DiskSpace disk = store_.get_disk_space();
  return disk.capacity_bytes -
         std::min(disk.capacity_bytes, disk.other_reserved_bytes + compute_reserved_bytes());
}

std::uint64_t SpaceManager::compute_unwritten_bytes() const {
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

bool SpaceManager::make_room(std::uint64_t byte_count, PairId spared_id) {
  if (store_.request_free_bytes(byte_count)) return false;
  while (store_.get_free_bytes() < byte_count) {
    if (!evict_for_allocation(byte_count, Eviction::kStandbys, spared_id)) return false;
  }
  return true;
}

bool SpaceManager::make_room_for_write(const Replica& replica, ByteRange range) {
  const PairId id = replica.get_id();
  if (make_room(store_.compute_newly_pinned_bytes(id, range), id)) return true;
  // A partial snapshot shares chunks with the head that the peer's does not, so nobody has set
  // space aside for them.
  return replicas_.get_snapshots().delete_partial_snapshots(id) &&
         make_room_for_write(replica, range);
}

// A message may take several installs into one chunk, and each asks for room for a new one.
bool SpaceManager::make_room_for_standby() {
  if (file_system_free_bytes_ < kFileSystemStandbyBytes) return false;
  while (store_.get_unused_bytes() < 2 * kChunkSize) {
    if (!evict_one_candidate(Eviction::kCaches)) return false;
  }
  return true;
}

void SpaceManager::set_file_system_free_bytes(std::uint64_t byte_count) {
  file_system_free_bytes_ = byte_count;
  if (byte_count >= kFileSystemEvictionBytes) return;
  for (const auto& [rank, id] : list_victims(Eviction::kStandbys, PairId())) {
    if (!is_volume_available(id)) continue;
    spdlog::info("volume {}: evicting its copy, because the file system has {} bytes free",
                 format_volume_id(id), byte_count);
    try_evict_replica(id);
  }
}

bool SpaceManager::try_reserve_replica(PairId id, Eviction eviction) {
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
std::optional<SpaceManager::EvictionRank> SpaceManager::rank_victim(const Replica& replica) const {
  if (!replica.is_incomplete_candidate() || replica.is_needed_candidate()) return std::nullopt;
  const auto promotion = promotion_times_.find(replica.get_id());
  const bool is_promoted = promotion != promotion_times_.end() &&
                           runtime_.get_time() - promotion->second < kPromotionTimeout;
  Eviction kind = Eviction::kAllCandidates;
  if (!is_promoted && replica.is_evictable_standby()) kind = Eviction::kStandbys;
  if (!is_promoted && replica.is_cached()) kind = Eviction::kCaches;
  return EvictionRank(!is_volume_available(replica.get_id()), kind);
}

// The next to be evicted comes first.
std::vector<std::pair<SpaceManager::EvictionRank, PairId>> SpaceManager::list_victims(
    Eviction eviction, PairId spared_id) const {
  std::vector<std::pair<EvictionRank, PairId>> victims;
  const auto consider_replica = [&](const Replica& replica) {
    const std::optional<EvictionRank> rank = rank_victim(replica);
    if (rank && rank->second <= eviction && replica.get_id() != spared_id)
      victims.emplace_back(*rank, replica.get_id());
  };
  if (eviction == Eviction::kAllCandidates) {
    for (const auto& [id, replica] : replicas_.get_replicas()) consider_replica(replica);
  } else {
    for (const PairId id : list_evictable_ids()) consider_replica(*replicas_.find_replica(id));
  }
  if (!victims.empty()) std::swap(victims.front(), *std::ranges::min_element(victims));
  return victims;
}

EvictableSpace SpaceManager::describe_evictable_space() const {
  const auto victims = list_victims(Eviction::kStandbys, PairId());
  if (victims.empty()) return {};
  const auto [is_unavailable, kind] = victims.front().first;
  return {.byte_count = store_.compute_releasable_bytes(list_evictable_ids()),
          .rank = (is_unavailable ? 2U : 0U) + (kind == Eviction::kCaches ? 0U : 1U)};
}

bool SpaceManager::evict_one_candidate(Eviction eviction, PairId spared_id) {
  const auto victims = list_victims(eviction, spared_id);
  return !victims.empty() && try_evict_replica(victims.front().second);
}

bool SpaceManager::evict_for_allocation(std::uint64_t byte_count, Eviction eviction,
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

bool SpaceManager::try_evict_replica(PairId id) {
  return replicas_.try_delete_replica(*replicas_.find_replica(id), DisposalFacts::Cause::kEviction);
}

void SpaceManager::evict_for_row() {
  if (evict_one_candidate(Eviction::kStandbys)) return;
  // The rows of a candidate that only waits for its reservation belong to the members too.
  for (const auto& [rank, id] : list_victims(Eviction::kAllCandidates, PairId())) {
    if (!store_.find_replica(id)->is_reserved && try_evict_replica(id)) return;
  }
}

void SpaceManager::index_replica(const Replica& replica) {
  const PairId id = replica.get_id();
  cached_ids_.erase(id);
  standby_ids_.erase(id);
  if (replica.is_cached()) cached_ids_.insert(id);
  if (replica.is_evictable_standby()) standby_ids_.insert(id);
}

void SpaceManager::forget_replica(PairId id) {
  if (undersized_ids_.erase(id) != 0) store_.mark_request_abandoned();
  unavailable_ids_.erase(id);
  cached_ids_.erase(id);
  standby_ids_.erase(id);
  promotion_times_.erase(id);
}

void SpaceManager::add_missing_replica(const pb::VolumeConfig& config) {
  missing_replicas_[PairId(config.volume_id())] = config;
  if (!allocation_timer_.is_pending())
    allocation_timer_.start(kAllocationRetryInterval, [this] { retry_allocations(); });
  replicas_.notify_change(PairId(config.volume_id()));
}

void SpaceManager::remove_missing_replica(const pb::VolumeConfig& config) {
  const PairId id(config.volume_id());
  if (missing_replicas_.erase(id) == 0) return;
  if (!names_member(config, replicas_.get_node_id())) store_.mark_request_abandoned();
  replicas_.notify_change(id);
}

Status SpaceManager::allocate(std::uint64_t byte_count, Eviction eviction,
                              absl::FunctionRef<Status()> allocation) {
  Status status;
  do {
    status = allocation();
  } while (absl::IsResourceExhausted(status) && evict_for_allocation(byte_count, eviction));
  return status;
}

Status SpaceManager::admit_copy(const pb::BeginCopy& begin) {
  if (!is_evictable_copy(begin)) return {};
  if (replicas_.find_replica(PairId(begin.config().volume_id())) == nullptr)
    store_.request_cache_eviction(begin.config().size_bytes());
  if (!make_room_for_standby())
    return absl::ResourceExhaustedError("no unused space for a standby");
  return {};
}

Status SpaceManager::allocate_candidate(const pb::ReplicaRecord& record,
                                        const pb::BeginCopy& begin) {
  const PairId id(record.config().volume_id());
  const std::uint64_t size = record.config().size_bytes();
  if (store_.find_replica(id) == nullptr) {
    if (is_evictable_copy(begin)) return create_unreserved_replica(record);
    return allocate(size, get_eviction(begin),
                    [&] { return store_.create_replica(id, size, encode_record(record)); });
  }
  if (!is_evictable_copy(begin) && !try_reserve_replica(id, get_eviction(begin))) {
    return make_error(StatusCode::kResourceExhausted, "no space to reserve volume {}",
                      format_volume_id(id));
  }
  return {};
}

// It starts small, because the pool would evict other shards' standbys to reserve its whole size.
Status SpaceManager::create_unreserved_replica(const pb::ReplicaRecord& record) {
  const PairId id(record.config().volume_id());
  const std::uint64_t size = record.config().size_bytes();
  if (compute_unreserved_bytes() < size) {
    return make_error(StatusCode::kResourceExhausted, "no space to reserve volume {} later",
                      format_volume_id(id));
  }
  const std::uint64_t initial_size = std::min(size, get_provisioned_size(size, false));
  BULKHEAD_RETURN_IF_ERROR(allocate(initial_size, Eviction::kCaches, [&] {
    return store_.create_replica(id, initial_size, encode_record(record));
  }));
  store_.set_replica_reserved(id, false).IgnoreError();
  return {};
}

Status SpaceManager::fit_candidate(Replica& candidate, const pb::BeginCopy& begin) {
  const PairId id = candidate.get_id();
  // A former member's copy that still has snapshots keeps its reservation.
  if (is_evictable_copy(begin)) store_.set_replica_reserved(id, false).IgnoreError();
  resize_replica(candidate, get_eviction(begin));
  if (candidate.get_stored().size < get_reserved_size(begin.config())) {
    return make_error(StatusCode::kResourceExhausted, "no space to grow volume {}",
                      format_volume_id(id));
  }
  store_.request_free_bytes(begin.pinned_bytes() -
                            std::min(begin.pinned_bytes(), store_.get_pinned_bytes(id)));
  if (compute_reserved_bytes() - store_.get_pinned_bytes(id) + begin.pinned_bytes() >
      store_.get_capacity()) {
    return make_error(StatusCode::kResourceExhausted, "no space for the snapshots of volume {}",
                      format_volume_id(id));
  }
  return {};
}

void SpaceManager::follow_config(Replica& replica) {
  resize_replica(replica, replica.is_member() ? Eviction::kAllCandidates : Eviction::kCaches);
  // Nothing tells this shard when another one frees the space, so it has to poll.
  if (undersized_ids_.contains(replica.get_id())) schedule_allocations();
}

const pb::VolumeConfig* SpaceManager::find_missing_replica(PairId id) const {
  const auto found = missing_replicas_.find(id);
  return found == missing_replicas_.end() ? nullptr : &found->second;
}

std::vector<PairId> SpaceManager::list_undersized_ids() const {
  std::vector<PairId> ids(undersized_ids_.begin(), undersized_ids_.end());
  for (const auto& [id, config] : missing_replicas_) ids.push_back(id);
  return ids;
}

void SpaceManager::set_volume_available(PairId id, bool is_available) {
  if (is_available) {
    unavailable_ids_.erase(id);
  } else if (replicas_.find_replica(id) != nullptr) {
    unavailable_ids_.insert(id);
  }
}

void SpaceManager::resize_replica(Replica& replica, Eviction eviction) {
  const std::uint64_t size = get_reserved_size(replica.get_config());
  if (undersized_ids_.erase(replica.get_id()) != 0 &&
      (!replica.is_member() || replica.get_stored().size >= size)) {
    store_.mark_request_abandoned();
    replicas_.notify_change(replica.get_id());
  }
  if (replica.is_former_member() || replica.is_cached()) return;
  if (replica.get_stored().size >= size) {
    // Releases the reservation of a resize that has failed.
    const std::uint64_t old_size = replica.get_stored().size;
    store_.shrink_replica(replica.get_id(), size);
    if (replica.get_stored().size < old_size) schedule_allocations();
    return;
  }

  while (!store_.grow_replica(replica.get_id(), size).ok()) {
    if (!is_awaiting_space() &&
        evict_for_allocation(size - replica.get_stored().size, eviction, replica.get_id())) {
      continue;
    }
    if (replica.is_member()) undersized_ids_.insert(replica.get_id());
    return;
  }
  replicas_.notify_change(replica.get_id());
}

void SpaceManager::schedule_allocations() {
  if (missing_replicas_.empty() && undersized_ids_.empty()) return;
  allocation_timer_.start(Duration::zero(), [this] { retry_allocations(); });
}

void SpaceManager::retry_allocations() {
  for (const PairId id : std::exchange(undersized_ids_, {})) {
    Replica* replica = replicas_.find_replica(id);
    if (replica == nullptr || !replica->is_member()) continue;
    const bool was_undersized = replica->is_undersized();
    resize_replica(*replica, Eviction::kAllCandidates);
    // The next sync tells the peer.
    if (was_undersized && !replica->is_undersized()) replicas_.unpair_replica(*replica);
  }
  for (const auto& [id, config] : std::exchange(missing_replicas_, {}))
    replicas_.create_member(config);
  // Pinned bytes fall in the background, and other shards' replicas become evictable.
  if (!missing_replicas_.empty() || !undersized_ids_.empty())
    allocation_timer_.start(kAllocationRetryInterval, [this] { retry_allocations(); });
}

}  // namespace bulkhead
