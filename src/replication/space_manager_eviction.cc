// Which copies SpaceManager evicts, and on what evidence ("Cached copies" in
// docs/internals/copies.md).

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <tuple>

#include "common/injected_bug.h"
#include "common/saturating.h"
#include "common/volume_id.h"
#include "replication/replica_table.h"
#include "replication/space_manager.h"

namespace bulkhead {
namespace {

// Longer than the interval at which a source begins an interrupted copy again.
constexpr Duration kPromotionTimeout = std::chrono::seconds(5);
// An eviction frees blocks only once it is logged, which a full file system prevents. The first
// limit leaves room for the writes that are pending, and standbys stop growing at the second.
constexpr std::uint64_t kFileSystemEvictionBytes = 128 * kMiB;
constexpr std::uint64_t kFileSystemStandbyBytes = 2 * kFileSystemEvictionBytes;
// Standbys leave the members' credits free, up to this part of the capacity. The reservation of a
// whole size may never be written.
constexpr std::uint64_t kRowMarginDivisor = 32;
// An allocation that leaves less than this part of the capacity unused has trimmed rows freed.
constexpr std::uint64_t kReclaimMarginDivisor = 8;
// The evidence for this many victims is requested together, so that only the first eviction waits.
constexpr std::size_t kQueriedVictimCount = 16;
// Longer than the interval at which a credit is requested again.
constexpr Duration kAwaitingLifetime = std::chrono::milliseconds(250);

}  // namespace

bool SpaceManager::is_last_copy(PairId id) const {
  return healths_.get_unavailable_ids().contains(id) && needs_evidence(id);
}

bool SpaceManager::needs_evidence(PairId id) const {
  return find_consistent_prefix(replicas_.find_replica(id)->get_record()) != nullptr &&
         !healths_.is_confirmed(id) && !is_bug_injected("evict_without_evidence");
}

std::vector<PairId> SpaceManager::list_evictable_ids() const {
  std::vector<PairId> ids(cached_ids_.begin(), cached_ids_.end());
  ids.insert(ids.end(), standby_ids_.begin(), standby_ids_.end());
  if (!healths_.get_unavailable_ids().empty())
    std::erase_if(ids, [this](PairId id) { return is_last_copy(id); });
  return ids;
}

std::uint64_t SpaceManager::compute_last_copy_row_bytes() const {
  std::uint64_t byte_count = 0;
  for (const PairId id : healths_.get_unavailable_ids())
    byte_count += is_last_copy(id) ? get_uncommitted_row_bytes(id) : 0;
  return byte_count;
}

bool SpaceManager::has_unused_rows(std::uint64_t byte_count, std::uint64_t held_bytes) const {
  return !has_credits_ || byte_count == 0 ||
         store_.get_unused_bytes() >=
             byte_count + store_.get_nominal_capacity() / kRowMarginDivisor ||
         store_.get_physical_free_bytes() + held_bytes >=
             byte_count + store_.get_unreserved_row_bytes();
}

bool SpaceManager::make_room_for_rows(std::uint64_t byte_count, std::uint64_t held_bytes) {
  if (byte_count > 0) reclaim_ahead(byte_count);
  while (!has_unused_rows(byte_count, held_bytes)) {
    Victims victims = list_victims(Eviction::kStandbys, PairId());
    if (!victims.empty() && store_.get_physical_free_bytes() + held_bytes +
                                    compute_releasable_physical_bytes(list_evictable_ids()) >=
                                byte_count + compute_last_copy_row_bytes()) {
      if (!evict_first_victim(victims)) return false;
      continue;
    }
    // A standby that is about to be promoted is no victim, and yields only to a write.
    const std::uint64_t kept_bytes = compute_last_copy_row_bytes();
    if (store_.get_physical_free_bytes() + held_bytes >= byte_count + kept_bytes) return true;
    // The pool's other shards may have the space.
    store_.request_physical_bytes(byte_count + kept_bytes - held_bytes);
    handle_shortage(byte_count);
    return has_unused_rows(byte_count, held_bytes);
  }
  return true;
}

void SpaceManager::release_occupied_credit(const Replica& member) {
  if (!has_credits_ || store_.get_physical_free_bytes() >= store_.get_unreserved_row_bytes())
    return;
  store_.set_credit(member.get_id(), 0, member.get_stored().is_overcommitted).IgnoreError();
}

// A message may take several installs into one chunk, and each asks for room for a new one.
bool SpaceManager::make_room_for_standby() {
  if (file_system_free_bytes_ < kFileSystemStandbyBytes) return false;
  reclaim_ahead(2 * kChunkSize);
  while (store_.get_unused_bytes() < 2 * kChunkSize) {
    if (evict_first_victim(list_victims(Eviction::kCaches, PairId()))) continue;
    handle_shortage(2 * kChunkSize);
    return false;
  }
  return true;
}

void SpaceManager::set_file_system_free_bytes(std::uint64_t byte_count) {
  file_system_free_bytes_ = byte_count;
  if (byte_count >= kFileSystemEvictionBytes) return;
  for (const auto& [rank, id] : list_victims(Eviction::kStandbys, PairId())) {
    if (!is_volume_available(id) || is_eviction_pending(id)) continue;
    spdlog::info("volume {}: evicting its copy, because the file system has {} bytes free",
                 format_volume_id(id), byte_count);
    request_eviction(id);
  }
}

void SpaceManager::request_eviction(PairId id) {
  const Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || !replica->get_consistent_prefix() ||
      is_bug_injected("evict_without_evidence")) {
    return replicas_.evict_candidate(id);
  }
  if (pending_eviction_ids_.insert(id).second) replicas_.notify_change(id);
}

void SpaceManager::resolve_pending_eviction(PairId id) {
  if (pending_eviction_ids_.erase(id) != 0 && is_volume_available(id))
    replicas_.evict_candidate(id);
}

// A copy of an unavailable volume may be all that is left of it. The standby of a degraded one
// becomes a cached copy while it waits for its promotion.
std::optional<SpaceManager::EvictionRank> SpaceManager::rank_victim(const Replica& replica) const {
  if (!replica.is_incomplete_candidate() || replica.is_needed_candidate()) return std::nullopt;
  const auto promotion = promotion_times_.find(replica.get_id());
  const bool is_promoted = promotion != promotion_times_.end() &&
                           runtime_.get_time() - promotion->second < kPromotionTimeout;
  Eviction kind = Eviction::kAllCandidates;
  if (!is_promoted && replica.is_evictable_standby()) kind = Eviction::kStandbys;
  const VolumeHealth health = healths_.get_health(replica.get_id());
  if (!is_promoted && replica.is_cached())
    kind = health == VolumeHealth::kHealthy ? Eviction::kCaches : Eviction::kStandbys;
  return EvictionRank(health, kind);
}

SpaceManager::Victims SpaceManager::list_victims(Eviction eviction, PairId spared_id) const {
  Victims victims;
  const auto consider_replica = [&](const Replica& replica) {
    const std::optional<EvictionRank> rank = rank_victim(replica);
    if (rank && rank->second <= eviction && replica.get_id() != spared_id &&
        !is_last_copy(replica.get_id()))
      victims.emplace_back(*rank, replica.get_id());
  };
  if (eviction == Eviction::kAllCandidates) {
    for (const auto& [id, replica] : replicas_.get_replicas()) consider_replica(replica);
  } else {
    for (const PairId id : list_evictable_ids()) consider_replica(*replicas_.find_replica(id));
  }
  sort_victims(victims);
  return victims;
}

void SpaceManager::sort_victims(Victims& victims) const {
  const auto end =
      victims.begin() + std::min<std::ptrdiff_t>(kQueriedVictimCount, std::ssize(victims));
  std::partial_sort(victims.begin(), end, victims.end());
  std::sort(victims.begin(), end, [this](const auto& left, const auto& right) {
    return std::tuple(left.first, needs_evidence(left.second), left.second) <
           std::tuple(right.first, needs_evidence(right.second), right.second);
  });
}

EvictableSpace SpaceManager::describe_evictable_space() const {
  const auto victims = list_victims(Eviction::kStandbys, PairId());
  if (victims.empty()) return {};
  const auto [health, kind] = victims.front().first;
  const std::vector<PairId> ids = list_evictable_ids();
  return {.byte_count = store_.compute_releasable_bytes(ids),
          .rank = 2U * static_cast<std::uint32_t>(health) + (kind == Eviction::kCaches ? 0U : 1U),
          .committed_bytes = compute_releasable_physical_bytes(ids),
          .kept_row_bytes = compute_last_copy_row_bytes()};
}

bool SpaceManager::evict_first_victim(const Victims& victims) {
  if (victims.empty()) return false;
  std::vector<PairId> queried_ids;
  for (const auto& [rank, id] :
       std::span(victims).first(std::min(kQueriedVictimCount, victims.size()))) {
    if (replicas_.find_replica(id)->get_consistent_prefix()) queried_ids.push_back(id);
  }
  healths_.request_confirmations(queried_ids);
  const PairId victim_id = victims.front().second;
  if (!needs_evidence(victim_id)) return try_evict_replica(victim_id);
  if (healths_.is_awaiting_answer(victim_id))
    awaiting_until_ = runtime_.get_time() + kAwaitingLifetime;
  return false;
}

bool SpaceManager::evict_for_allocation(Demand demand, Eviction eviction, PairId spared_id) {
  Victims victims = list_victims(eviction, spared_id);
  std::vector<PairId> ids;
  std::vector<PairId> reserved_ids;
  for (const auto& [rank, id] : victims) {
    ids.push_back(id);
    if (store_.find_replica(id)->is_reserved) reserved_ids.push_back(id);
  }
  const DiskSpace disk = store_.get_disk_space();
  // The rows of a last copy become its reservation.
  const std::uint64_t own_bytes =
      is_last_copy(spared_id) ? get_uncommitted_row_bytes(spared_id) : 0;
  const std::uint64_t provisioned_shortage =
      subtract_saturating(demand.provisioned_bytes, store_.get_unprovisioned_bytes());
  if (provisioned_shortage > store_.compute_releasable_bytes(reserved_ids)) return false;
  if (const std::uint64_t lacking_bytes = subtract_saturating(
          disk.other_committed_bytes + compute_remaining_bytes(ids) + demand.physical_bytes,
          disk.capacity_bytes + own_bytes)) {
    handle_shortage(lacking_bytes);
    return false;
  }
  // The eviction of an unreserved replica frees only physical space.
  if (provisioned_shortage > 0) {
    std::erase_if(victims, [this](const auto& victim) {
      return !store_.find_replica(victim.second)->is_reserved;
    });
    sort_victims(victims);
  }
  return evict_first_victim(victims);
}

void SpaceManager::reclaim_ahead(std::uint64_t byte_count) {
  if (store_.get_unused_bytes() <
      byte_count + store_.get_nominal_capacity() / kReclaimMarginDivisor)
    trims_.request_reclaim();
}

void SpaceManager::handle_shortage(std::uint64_t lacking_bytes) {
  if (lacking_bytes <= trims_.get_disk_bytes()) {
    trims_.request_reclaim();
    awaiting_until_ = runtime_.get_time() + kAwaitingLifetime;
  }
  std::vector<PairId> ids;
  for (const PairId id : healths_.get_unavailable_ids()) {
    if (is_last_copy(id)) ids.push_back(id);
  }
  healths_.request_confirmations(ids);
}

bool SpaceManager::try_evict_replica(PairId id) {
  return replicas_.try_delete_replica(*replicas_.find_replica(id), DisposalFacts::Cause::kEviction);
}

// It cannot wait for evidence. See make_room_for_rows().
void SpaceManager::evict_for_row() {
  const Victims victims = list_victims(Eviction::kStandbys, PairId());
  if (!victims.empty() && try_evict_replica(victims.front().second)) return;
  // The rows of a candidate that only waits for its reservation belong to the members too, and so
  // do those of a last copy in space that was granted earlier.
  for (const bool takes_last_copy : {false, true}) {
    for (const auto& [id, replica] : replicas_.get_replicas()) {
      if (!replica.get_stored().is_reserved && is_last_copy(id) == takes_last_copy &&
          try_evict_replica(id)) {
        return;
      }
    }
  }
}

void SpaceManager::set_volume_health(PairId id, VolumeHealth health) {
  const Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || replica->is_member()) return;
  // That decides whether a standby is listed for a promotion.
  if (healths_.get_unavailable_ids().contains(id) != (health == VolumeHealth::kUnavailable))
    replicas_.notify_change(id);
  if (healths_.has_open_query(id)) schedule_allocations();
  healths_.set_health(id, health);
}

}  // namespace bulkhead
