#include "replication/space_manager.h"

#include <algorithm>

#include "common/injected_bug.h"
#include "common/saturating.h"
#include "common/volume_id.h"
#include "protocol/credit_limits.h"
#include "protocol/snapshot_space_limits.h"
#include "protocol/volume_operation.h"
#include "replication/replica_record.h"
#include "replication/replica_table.h"

namespace bulkhead {
namespace {

constexpr Duration kAllocationRetryInterval = std::chrono::seconds(1);
// A credit that no write needs yet takes at most this part of the room.
constexpr std::uint64_t kExtraCreditDivisor = 8;
// The members that a disk has admitted beyond its limit leave this much to the others.
constexpr std::uint64_t kEarlierMemberPercent = 1;
constexpr Duration kLackingCreditLifetime = std::chrono::milliseconds(500);

SpaceManager::Demand compute_demand(const Reservation& current, const Reservation& next) {
  // The provisioned bytes of an unreserved replica are exempt from the limit.
  return {subtract_saturating(next.is_reserved ? next.get_provisioned_bytes() : 0,
                              current.is_reserved ? current.get_provisioned_bytes() : 0),
          subtract_saturating(next.get_committed_bytes(), current.get_committed_bytes())};
}

bool is_evictable_copy(const pb::BeginCopy& begin) {
  return begin.is_standby() &&
         begin.config().placement_rules().standby() != pb::PlacementRules::RESERVED;
}

SpaceManager::Eviction get_eviction(const pb::BeginCopy& begin) {
  return is_evictable_copy(begin) ? SpaceManager::Eviction::kCaches
                                  : SpaceManager::Eviction::kStandbys;
}

// For an injected bug.
void delete_other_member(ReplicaTable& replicas, PairId spared_id) {
  for (auto& [id, replica] : replicas.get_replicas()) {
    if (id == spared_id || !replica.is_member()) continue;
    replicas.try_delete_replica(replica, DisposalFacts::Cause::kTombstone);
    return;
  }
}

}  // namespace

SpaceManager::SpaceManager(Runtime& runtime, Store& store, ReplicaTable& replicas)
    : runtime_(runtime), store_(store), replicas_(replicas) {
  store_.set_eviction_handler([this] { evict_for_row(); });
  store_.set_pool_handlers(
      {.describe_evictable_space = [this] { return describe_evictable_space(); },
       .evict_replica =
           [this] { return evict_first_victim(list_victims(Eviction::kStandbys, PairId())); },
       .retry_allocations = [this] { retry_allocations(); }});
}

std::uint64_t SpaceManager::compute_reserved_bytes() const {
  return store_.get_provisioned_bytes() + store_.get_pinned_bytes() -
         store_.compute_releasable_bytes(list_evictable_ids());
}

std::uint64_t SpaceManager::compute_reported_bytes() const {
  std::uint64_t byte_count = compute_reserved_bytes() + store_.get_overcommitted_bytes();
  for (const PairId id : overcommitted_ids_) {
    if (cached_ids_.contains(id) || standby_ids_.contains(id))
      byte_count -= store_.find_replica(id)->get_overcommitted_bytes();
  }
  return byte_count;
}

std::uint64_t SpaceManager::compute_releasable_physical_bytes(std::span<const PairId> ids) const {
  std::uint64_t byte_count = store_.compute_releasable_bytes(ids);
  std::uint64_t provisioned_bytes = 0;
  for (const PairId id : ids) {
    const StoredReplica& stored = *store_.find_replica(id);
    byte_count += stored.get_committed_bytes();
    provisioned_bytes += stored.get_provisioned_bytes();
  }
  return subtract_saturating(byte_count, provisioned_bytes);
}

std::uint64_t SpaceManager::compute_remaining_bytes(std::span<const PairId> ids) const {
  return store_.get_committed_bytes() - compute_releasable_physical_bytes(ids) +
         compute_last_copy_row_bytes();
}

std::uint64_t SpaceManager::get_uncommitted_row_bytes(PairId id) const {
  return subtract_saturating(store_.get_head_row_bytes(id),
                             store_.find_replica(id)->get_committed_bytes());
}

std::uint64_t SpaceManager::compute_unprovisioned_bytes() const {
  const DiskSpace disk = store_.get_disk_space();
  return subtract_saturating(
      get_provisioning_limit(disk.capacity_bytes, overcommit_ratio_),
      disk.other_reserved_bytes + compute_reserved_bytes() + store_.get_pin_credit());
}

std::uint64_t SpaceManager::compute_physical_room() const {
  const DiskSpace disk = store_.get_disk_space();
  return subtract_saturating(disk.capacity_bytes,
                             disk.other_committed_bytes + compute_committed_bytes());
}

std::uint64_t SpaceManager::compute_reported_room() const {
  return std::min(compute_physical_room() + trims_.get_disk_bytes(),
                  store_.get_disk_space().capacity_bytes);
}

std::uint64_t SpaceManager::compute_stored_bytes() const {
  return subtract_saturating(compute_committed_bytes(), trims_.get_shard_bytes());
}

// Without overcommitted replicas and last copies, the physical space is never the smaller one.
std::uint64_t SpaceManager::compute_unreserved_bytes() const {
  if (!is_provisioning_limited_) return compute_physical_room();
  const std::uint64_t byte_count = compute_unprovisioned_bytes();
  return store_.get_overcommitted_bytes() + store_.get_disk_space().other_overcommitted_bytes ==
                     0 &&
                 healths_.get_unavailable_ids().empty()
             ? byte_count
             : std::min(byte_count, compute_physical_room());
}

std::uint64_t SpaceManager::compute_disk_provisioned_bytes() const {
  const DiskSpace disk = store_.get_disk_space();
  return disk.other_reserved_bytes + disk.other_overcommitted_bytes + compute_reported_bytes();
}

std::uint64_t SpaceManager::compute_credit_room(bool is_overcommitted,
                                                std::uint64_t sufficient_bytes) const {
  const std::uint64_t capacity = store_.get_disk_space().capacity_bytes;
  // The exact figure takes a walk over the standbys.
  const std::uint64_t min_bytes =
      subtract_saturating(store_.get_physical_free_bytes(),
                          compute_last_copy_row_bytes() + capacity / 100 * kEarlierMemberPercent);
  if (min_bytes >= sufficient_bytes) return min_bytes;
  const bool yields = is_overcommitted && compute_disk_provisioned_bytes() > capacity;
  return subtract_saturating(compute_physical_room(),
                             yields ? capacity / 100 * kEarlierMemberPercent : 0);
}

std::uint64_t SpaceManager::compute_room_shortage(std::uint64_t percent) const {
  const std::uint64_t capacity = store_.get_disk_space().capacity_bytes;
  if (overcommit_ratio_ == 1 && compute_disk_provisioned_bytes() <= capacity) return 0;
  return subtract_saturating(capacity / 100 * percent, compute_physical_room());
}

std::uint64_t SpaceManager::compute_idle_bytes() const {
  return subtract_saturating(store_.get_physical_free_bytes(),
                             store_.get_set_aside_bytes() + store_.get_unreserved_row_bytes());
}

void SpaceManager::set_overcommit_ratio(double ratio) {
  overcommit_ratio_ = has_credits_ ? to_overcommit_ratio(ratio) : 1;
  update_provisioning_limit();
}

// The limit keeps the promise that every size can be written. On a disk that exceeds it, after
// re-mirrors or a lower ratio, it would only stop the writes that pin.
void SpaceManager::update_provisioning_limit() {
  const bool is_limited =
      !has_credits_ || (overcommit_ratio_ == 1 &&
                        compute_disk_provisioned_bytes() <= store_.get_disk_space().capacity_bytes);
  if (std::exchange(is_provisioning_limited_, is_limited) == is_limited) return;
  store_.set_provisioning_limited(is_limited);
  schedule_allocations();
}

void SpaceManager::enable_credits() {
  if (std::exchange(has_credits_, true)) return;
  update_provisioning_limit();
  for (const auto& [id, replica] : replicas_.get_replicas()) replicas_.notify_change(id);
}

std::uint64_t SpaceManager::get_first_head_limit(std::uint64_t size) const {
  return has_credits_ && size > 2 * get_credit_floor(size) ? get_credit_floor(size) : 0;
}

SpaceManager::Demand SpaceManager::get_member_demand(std::uint64_t size) const {
  return compute_demand({}, {.size = size, .head_limit = get_first_head_limit(size)});
}

bool SpaceManager::has_free_space(Demand demand) const {
  return demand.provisioned_bytes <= store_.get_unprovisioned_bytes() &&
         demand.physical_bytes <= store_.get_physical_free_bytes();
}

void SpaceManager::adjust_credit(const Replica& replica, const pb::CreditRequest& request) {
  pins_.fill_restored_credits();
  const PairId id = replica.get_id();
  const StoredReplica& stored = replica.get_stored();
  const std::optional<std::uint64_t> credit_bytes = store_.get_credit(id);
  if (!credit_bytes || *credit_bytes >= std::max(request.target_bytes(), request.needed_bytes())) {
    if (request.may_shrink())
      store_.set_credit(id, request.target_bytes(), stored.is_overcommitted).IgnoreError();
    return;
  }
  const std::uint64_t rest_bytes = round_up(stored.size, kChunkSize) - stored.get_committed_bytes();
  std::uint64_t added_bytes =
      std::min(subtract_saturating(request.needed_bytes(), *credit_bytes), rest_bytes);
  const std::uint64_t room_bytes = compute_credit_room(
      stored.is_overcommitted,
      added_bytes + kExtraCreditDivisor * std::min(request.target_bytes(), compute_idle_bytes()));
  if (added_bytes > room_bytes) {
    lacking_credit_bytes_ = subtract_saturating(added_bytes - room_bytes, trims_.get_disk_bytes());
    credit_refused_at_ = runtime_.get_time();
    handle_shortage(added_bytes - room_bytes);
    if (is_bug_injected("evict_member_for_credit")) delete_other_member(replicas_, id);
    return;
  }
  if (!make_physical_room(added_bytes, id) || !make_room_for_rows(added_bytes)) return;
  // Its rows would evict standbys for writes that have not asked for them.
  const std::uint64_t extra_bytes =
      std::min({subtract_saturating(request.target_bytes(), *credit_bytes + added_bytes),
                (room_bytes - added_bytes) / kExtraCreditDivisor,
                subtract_saturating(compute_idle_bytes(), added_bytes)});
  added_bytes += round_down(extra_bytes, kChunkSize);
  store_.set_credit(id, *credit_bytes + added_bytes, stored.is_overcommitted).IgnoreError();
}

std::uint64_t SpaceManager::get_lacking_credit_bytes() const {
  return runtime_.get_time() < credit_refused_at_ + kLackingCreditLifetime ? lacking_credit_bytes_
                                                                           : 0;
}

std::uint64_t SpaceManager::compute_lacking_bytes() const {
  const std::uint64_t byte_count = get_lacking_credit_bytes();
  if (byte_count > 0 || !has_credits_ ||
      compute_disk_provisioned_bytes() <= store_.get_disk_space().capacity_bytes) {
    return byte_count;
  }
  // A purge for a shortage that it cannot end would be refused.
  return compute_room_shortage(kLowRoomPercent) > trims_.get_disk_bytes() ? 1 : 0;
}

std::uint64_t SpaceManager::compute_unwritten_bytes() const {
  std::uint64_t bytes = store_.get_unused_bytes();
  for (const PairId id : list_evictable_ids()) {
    // What clones pin of it is in the reserved bytes already.
    const std::uint64_t stored_bytes = store_.get_stored_bytes(id);
    bytes += store_.find_replica(id)->is_reserved
                 ? std::min(stored_bytes, store_.compute_releasable_bytes({&id, 1}))
                 : stored_bytes;
  }
  return subtract_saturating(bytes + compute_reserved_bytes(), store_.get_capacity());
}

bool SpaceManager::make_room(std::uint64_t byte_count, PairId spared_id) {
  pins_.fill_restored_credits();
  if (store_.request_free_bytes(byte_count)) return false;
  while (store_.get_free_bytes() < byte_count) {
    if (!evict_for_allocation({byte_count, byte_count}, Eviction::kStandbys, spared_id))
      return false;
  }
  return true;
}

bool SpaceManager::make_physical_room(std::uint64_t byte_count, PairId spared_id) {
  pins_.fill_restored_credits();
  if (store_.request_physical_bytes(byte_count)) return false;
  while (store_.get_physical_free_bytes() < byte_count) {
    if (!evict_for_allocation({0, byte_count}, Eviction::kStandbys, spared_id)) return false;
  }
  return true;
}

bool SpaceManager::make_room_for_repair(const Replica& replica, ByteRange block) {
  const PairId id = replica.get_id();
  const std::optional<std::uint64_t> credit_bytes = store_.get_credit(id);
  bool has_row = false;
  store_.visit_head_rows(id, block, [&](std::uint64_t) { has_row = true; });
  if (has_row || !credit_bytes) {
    while (!make_room(store_.compute_newly_pinned_bytes(id, block), id)) {
      if (!replicas_.get_snapshots().delete_partial_snapshots(id)) return false;
    }
    return true;
  }
  return make_physical_room(kChunkSize, id) &&
         store_.set_credit(id, *credit_bytes + kChunkSize, replica.get_stored().is_overcommitted)
             .ok();
}

bool SpaceManager::make_room_for_write(const Replica& replica, ByteRange range, bool is_trim) {
  const PairId id = replica.get_id();
  const std::uint64_t pinned_bytes = store_.compute_newly_pinned_bytes(id, range);
  const std::uint64_t uncredited_bytes = store_.compute_uncredited_bytes(id, range, is_trim);
  if (uncredited_bytes > 0 && replica.is_intact()) ++uncredited_write_count_;
  pins_.fill_restored_credits();
  const std::uint64_t credited_bytes = std::min(pinned_bytes, pins_.get_credit(id));
  const std::uint64_t other_bytes = pinned_bytes - credited_bytes;
  if (make_room(other_bytes, id) &&
      (uncredited_bytes == 0 || make_physical_room(other_bytes + uncredited_bytes, id)) &&
      (!replica.is_copy_target() || make_room_for_copy(replica, range, pinned_bytes))) {
    pins_.use_credit(id, credited_bytes);
    return true;
  }
  // A partial snapshot shares chunks with the head that the peer's does not, so nobody has set
  // space aside for them.
  return replicas_.get_snapshots().delete_partial_snapshots(id) &&
         make_room_for_write(replica, range, is_trim);
}

// Unlike a member's write, an install can be refused.
bool SpaceManager::make_room_for_copy(const Replica& target, ByteRange range,
                                      std::uint64_t pinned_bytes) {
  const PairId id = target.get_id();
  if (target.is_evictable_standby()) return true;  // See make_room_for_standby().
  // The store would evict the target itself.
  if (!target.get_stored().is_reserved) return make_room_for_standby();
  std::uint64_t row_bytes =
      round_up(range.get_end(), kChunkSize) - round_down(range.offset, kChunkSize);
  store_.visit_head_rows(id, range, [&](std::uint64_t) { row_bytes -= kChunkSize; });
  return make_room_for_rows(pinned_bytes + row_bytes, target.get_stored().get_committed_bytes() -
                                                          store_.get_head_row_bytes(id));
}

// Once the disk exceeds its limit, update_provisioning_limit() lifts that for all replicas.
bool SpaceManager::retry_without_provisioning_limit(absl::FunctionRef<bool()> allocation) {
  if (!has_credits_ || !is_provisioning_limited_ || is_awaiting_space()) return false;
  store_.set_provisioning_limited(is_provisioning_limited_ = false);
  const bool has_succeeded = allocation();
  store_.set_provisioning_limited(is_provisioning_limited_ = true);
  return has_succeeded;
}

bool SpaceManager::try_reserve_replica(PairId id, Eviction eviction) {
  const StoredReplica& stored = *store_.find_replica(id);
  if (stored.is_reserved) return true;
  const Demand demand = compute_demand(stored, {.size = stored.size});
  promotion_times_[id] = runtime_.get_time();
  while (true) {
    const Status status = store_.set_replica_reserved(id, true);
    if (status.ok()) break;
    if (absl::IsUnavailable(status) || !evict_for_allocation(demand, eviction, id)) return false;
  }
  promotion_times_.erase(id);
  return true;
}

bool SpaceManager::try_reserve_rows(PairId id) {
  if (store_.find_replica(id)->is_reserved) return true;
  if (!has_credits_) return try_reserve_replica(id, Eviction::kStandbys);
  if (!make_physical_room(get_uncommitted_row_bytes(id), id) ||
      !store_.set_credit(id, 0, /*is_overcommitted=*/true).ok()) {
    return false;
  }
  index_replica(*replicas_.find_replica(id));
  return true;
}

void SpaceManager::index_replica(const Replica& replica) {
  const PairId id = replica.get_id();
  cached_ids_.erase(id);
  standby_ids_.erase(id);
  replica.is_member() ? healths_.forget_volume(id) : pins_.forget_replica(id);
  if (replica.is_cached()) cached_ids_.insert(id);
  if (replica.is_evictable_standby()) standby_ids_.insert(id);
  if (replica.get_stored().is_overcommitted && overcommitted_ids_.insert(id).second &&
      !overcommitment_timer_.is_pending()) {
    overcommitment_timer_.start(kAllocationRetryInterval, [this] { end_overcommitments(); });
  }
}

bool SpaceManager::can_provision(std::uint64_t size) const {
  return compute_unprovisioned_bytes() + get_provisioned_size(size, false) >=
         size + store_.get_disk_space().capacity_bytes / 100 * (kLowSpacePercent + 1);
}

void SpaceManager::end_overcommitments() {
  bool is_disk_full = false;
  for (const PairId id : std::exchange(overcommitted_ids_, {})) {
    const Replica* replica = replicas_.find_replica(id);
    if (replica == nullptr || !replica->get_stored().is_overcommitted) continue;
    if (replica->is_cached()) {
      store_.set_replica_reserved(id, false).IgnoreError();
    } else if (!is_disk_full && can_provision(replica->get_stored().size)) {
      store_.set_replica_reserved(id, true).IgnoreError();
    } else {
      is_disk_full = is_disk_full || !can_provision(kChunkSize);
    }
    index_replica(*replica);
  }
}

void SpaceManager::forget_replica(PairId id) {
  if (undersized_ids_.erase(id) != 0) store_.mark_request_abandoned();
  pins_.forget_replica(id);
  healths_.forget_volume(id);
  pending_eviction_ids_.erase(id);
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

Status SpaceManager::allocate(Demand demand, Eviction eviction,
                              absl::FunctionRef<Status()> allocation) {
  pins_.fill_restored_credits();
  // The store takes the rows of an unreserved replica for free space.
  if (compute_last_copy_row_bytes() > 0 && demand.physical_bytes > compute_physical_room()) {
    handle_shortage(demand.physical_bytes - compute_physical_room());
    return make_error(StatusCode::kResourceExhausted,
                      "the last copy of an unavailable volume occupies the {} bytes to allocate",
                      demand.physical_bytes);
  }
  Status status;
  do {
    status = allocation();
  } while (absl::IsResourceExhausted(status) && evict_for_allocation(demand, eviction));
  return status;
}

Status SpaceManager::admit_copy(const pb::BeginCopy& begin) {
  const PairId id(begin.config().volume_id());
  // The controller is asked only about a copy without a source.
  set_volume_health(id, begin.is_standby()
                            ? VolumeHealth::kHealthy
                            : std::min(healths_.get_health(id), VolumeHealth::kDegraded));
  // The source is a usable member. A re-mirror or a move needs the copy.
  if (!begin.is_standby()) pending_eviction_ids_.erase(id);
  resolve_pending_eviction(id);
  if (!is_evictable_copy(begin)) return {};
  if (replicas_.find_replica(id) == nullptr)
    store_.request_cache_eviction(begin.config().size_bytes());
  if (!make_room_for_standby())
    return absl::ResourceExhaustedError("no unused space for a standby");
  return {};
}

// After a large failure, re-mirrors would take the last provisioned bytes of every disk, and stop
// the writes over snapshot data beside free rows.
Status SpaceManager::allocate_candidate(const pb::ReplicaRecord& record,
                                        const pb::BeginCopy& begin) {
  const PairId id(record.config().volume_id());
  const std::uint64_t size = record.config().size_bytes();
  const StoredReplica* stored = store_.find_replica(id);
  const bool takes_last_bytes =
      has_credits_ && begin.has_remirror() &&
      (stored == nullptr || !stored->is_reserved || cached_ids_.contains(id)) &&
      !can_provision(size);
  BULKHEAD_RETURN_IF_ERROR(reserve_candidate(record, begin));
  if (takes_last_bytes) {
    store_.set_credit(id, store_.get_credit(id).value_or(kMaxVolumeSize), /*is_overcommitted=*/true)
        .IgnoreError();
  }
  return {};
}

Status SpaceManager::reserve_candidate(const pb::ReplicaRecord& record,
                                       const pb::BeginCopy& begin) {
  const PairId id(record.config().volume_id());
  const std::uint64_t size = record.config().size_bytes();
  if (const StoredReplica* stored = store_.find_replica(id);
      begin.has_thin_bytes() && (stored == nullptr || !stored->is_reserved)) {
    return allocate_thin_candidate(record, begin.thin_bytes());
  }
  if (store_.find_replica(id) == nullptr) {
    if (compute_unreserved_bytes() < size && is_evictable_copy(begin) && !has_credits_) {
      return make_error(StatusCode::kResourceExhausted, "no space to reserve volume {} later",
                        format_volume_id(id));
    }
    if (is_evictable_copy(begin)) return create_unreserved_replica(record);
    return allocate(compute_demand({}, {.size = size}), get_eviction(begin),
                    [&] { return store_.create_replica(id, size, encode_record(record)); });
  }
  if (!is_evictable_copy(begin) && !try_reserve_replica(id, get_eviction(begin))) {
    return make_error(StatusCode::kResourceExhausted, "no space to reserve volume {}",
                      format_volume_id(id));
  }
  return {};
}

Status SpaceManager::allocate_thin_candidate(const pb::ReplicaRecord& record,
                                             std::uint64_t stored_bytes) {
  const PairId id(record.config().volume_id());
  const std::uint64_t size = get_reserved_size(record.config());
  const bool is_new = store_.find_replica(id) == nullptr;
  std::uint64_t row_bytes = 0;
  if (!is_new) {
    promotion_times_[id] = runtime_.get_time();
    row_bytes = store_.get_head_row_bytes(id);
  }
  const std::uint64_t missing_bytes =
      subtract_saturating(stored_bytes, is_new ? 0 : store_.get_stored_bytes(id));
  const std::uint64_t data_bytes = std::min(row_bytes + missing_bytes, round_up(size, kChunkSize));
  // A replica whose size fits may take the last bytes, as it could without credits.
  const bool is_size_free = compute_unreserved_bytes() >= size;
  // The first credit must not take the room of the next standby that is promoted.
  const std::uint64_t credit_bytes =
      missing_bytes +
      (compute_idle_bytes() >= missing_bytes + kExtraCreditDivisor * get_credit_floor(size)
           ? get_credit_floor(size)
           : 0);
  const std::uint64_t byte_count = std::min(row_bytes + credit_bytes, round_up(size, kChunkSize));
  const std::uint64_t held_bytes = is_new ? 0 : store_.find_replica(id)->get_committed_bytes();
  const std::uint64_t lacking_bytes =
      is_size_free ? 0 : subtract_saturating(data_bytes, compute_physical_room());
  if (lacking_bytes > 0) handle_shortage(lacking_bytes);
  if (lacking_bytes > 0 || !make_physical_room(subtract_saturating(byte_count, held_bytes), id)) {
    return make_error(StatusCode::kResourceExhausted, "no space for the {} bytes of volume {}",
                      data_bytes, format_volume_id(id));
  }
  if (is_new) BULKHEAD_RETURN_IF_ERROR(create_unreserved_replica(record));
  Status status = store_.grow_replica(id, std::max(size, store_.find_replica(id)->size));
  // The first attempt also fails if caches hold the provisioned space. They are not worth evicting.
  if (status.ok() && !(can_provision(size) && store_.set_credit(id, credit_bytes, false).ok()))
    status = store_.set_credit(id, credit_bytes, /*is_overcommitted=*/true);
  if (!status.ok() && is_new) store_.delete_replica(id);
  if (status.ok()) promotion_times_.erase(id);
  return status;
}

// It starts small, because the pool would evict other shards' standbys to reserve its whole size.
Status SpaceManager::create_unreserved_replica(const pb::ReplicaRecord& record) {
  const PairId id(record.config().volume_id());
  const std::uint64_t size = record.config().size_bytes();
  const std::uint64_t initial_size = std::min(size, get_provisioned_size(size, false));
  BULKHEAD_RETURN_IF_ERROR(
      allocate(compute_demand({}, {.size = initial_size}), Eviction::kCaches,
               [&] { return store_.create_replica(id, initial_size, encode_record(record)); }));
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
  const std::uint64_t added_bytes =
      subtract_saturating(begin.pinned_bytes(), store_.get_pinned_bytes(id));
  store_.request_free_bytes(added_bytes);
  if (added_bytes >
      std::min(store_.get_capacity() - compute_reserved_bytes(), compute_unreserved_bytes())) {
    return make_error(StatusCode::kResourceExhausted, "no space for the snapshots of volume {}",
                      format_volume_id(id));
  }
  pins_.expect_snapshots(id, begin.pinned_bytes());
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

  const bool was_thin = store_.get_credit(replica.get_id()).has_value();
  // A member's writes must ask for the added space, because a last copy may lie in it.
  const bool becomes_thin =
      (has_credits_ && replica.is_member()) ||
      (!is_provisioning_limited_ && (overcommit_ratio_ > 1 || !replica.is_reserved_standby()));
  Reservation next = replica.get_stored();
  if (becomes_thin && next.is_reserved) next.head_limit = next.get_committed_bytes();
  next.size = size;
  const Demand demand = compute_demand(replica.get_stored(), next);
  while (!store_.grow_replica(replica.get_id(), size, becomes_thin).ok()) {
    if (!store_.is_awaiting_space() && evict_for_allocation(demand, eviction, replica.get_id()))
      continue;
    if (replica.is_member()) undersized_ids_.insert(replica.get_id());
    return;
  }
  // The primary takes a member without a credit for one that can store any write.
  if (!was_thin && store_.get_credit(replica.get_id()) &&
      replica.get_pair_state() != PairState::kUnpaired) {
    replicas_.unpair_replica(replica);
  }
  replicas_.notify_change(replica.get_id());
}

void SpaceManager::schedule_allocations() {
  if (missing_replicas_.empty() && undersized_ids_.empty()) return;
  allocation_timer_.start(Duration::zero(), [this] { retry_allocations(); });
}

void SpaceManager::retry_allocations() {
  update_provisioning_limit();  // The pool's first step brings the other shards' figures.
  pins_.fill_restored_credits();
  for (const PairId id : std::exchange(undersized_ids_, {})) {
    Replica* replica = replicas_.find_replica(id);
    if (replica == nullptr || !replica->is_member()) continue;
    const bool was_undersized = replica->is_undersized();
    resize_replica(*replica, Eviction::kAllCandidates);
    // The next sync tells the peer.
    if (was_undersized && !replica->is_undersized()) replicas_.unpair_replica(*replica);
  }
  for (const auto& [id, config] : std::exchange(missing_replicas_, {}))
    replicas_.apply_config(config, ReplicaTable::ConfigSource::kController);
  // Pinned bytes fall in the background, and other shards' replicas become evictable.
  if (!missing_replicas_.empty() || !undersized_ids_.empty())
    allocation_timer_.start(kAllocationRetryInterval, [this] { retry_allocations(); });
}

}  // namespace bulkhead
