#include "controller/space/revert_claims.h"

#include "controller/space/space_ledger.h"
#include "controller/space/volume_purger.h"
#include "controller/volumes/segment_rules.h"

namespace bulkhead {
namespace {

// Longer than the delay between the attempts that follow a purge.
constexpr Duration kRevertClaimLifetime = std::chrono::seconds(5);

}  // namespace

bool RevertClaims::try_claim_disks(const pb::VolumeRecord& volume) {
  std::erase_if(claims_,
                [&](const auto& entry) { return runtime_.get_time() >= entry.second.expires_at; });
  if (!claims_.contains(VolumeId(volume.volume_id())) && has_conflict(volume)) return false;
  renew_claim(volume, /*has_purged=*/false);
  return true;
}

void RevertClaims::renew_claim(const pb::VolumeRecord& volume, bool has_purged) {
  Claim& claim = claims_[VolumeId(volume.volume_id())];
  claim.max_bytes = compute_max_bytes(volume);
  claim.has_purged |= has_purged;
  claim.expires_at = runtime_.get_time() + kRevertClaimLifetime;
  if (claim.has_purged) all_reserved_until_ = claim.expires_at + VolumePurger::kSpaceSettlingTime;
}

void RevertClaims::release_claim(VolumeId id) {
  const auto claim = claims_.extract(id);
  const Time now = runtime_.get_time();
  if (!claim || !claim.mapped().has_purged || now >= claim.mapped().expires_at) return;
  for (const auto& [node_id, byte_count] : claim.mapped().max_bytes)
    settling_times_[node_id] = now + VolumePurger::kSpaceSettlingTime;
}

bool RevertClaims::is_reserved(NodeId node_id) const {
  if (!has_reservations()) return false;
  const Time now = runtime_.get_time();
  const auto settling_time = settling_times_.find(node_id);
  return (settling_time != settling_times_.end() && now < settling_time->second) ||
         std::ranges::any_of(claims_, [&](const auto& entry) {
           const Claim& claim = entry.second;
           return claim.has_purged && now < claim.expires_at && claim.max_bytes.contains(node_id);
         });
}

std::map<NodeId, std::uint64_t> RevertClaims::compute_max_bytes(
    const pb::VolumeRecord& volume) const {
  std::map<NodeId, std::uint64_t> max_bytes;
  for (const pb::VolumeRecord* pair : list_pairs(zone_.volumes, volume)) {
    for (const NodeId id : {NodeId(pair->primary_node_id()), NodeId(pair->mirror_node_id())}) {
      const NodeState* node = zone_.nodes.find(id);
      if (node == nullptr) continue;
      for (const NodeId pool_id : list_pool_ids(id, node->record.description()))
        max_bytes[pool_id] += get_allocated_size(pair->size_bytes());
    }
  }
  return max_bytes;
}

// Reverts also take turns before a purge, because one that overlaps another would purge for a lack
// that the other has increased since. That needs a disk that may not hold them all.
bool RevertClaims::has_conflict(const pb::VolumeRecord& volume) const {
  for (const auto& [node_id, own_bytes] : compute_max_bytes(volume)) {
    std::uint64_t other_bytes = 0;
    for (const auto& [id, claim] : claims_) {
      const auto max_bytes = claim.max_bytes.find(node_id);
      if (max_bytes == claim.max_bytes.end()) continue;
      if (claim.has_purged) return true;
      other_bytes += max_bytes->second;
    }
    if (other_bytes == 0) continue;
    const PurgeSelector selector(zone_, std::set{node_id});
    if (selector.lacks_space(node_id, own_bytes + other_bytes) &&
        selector.get_purgeable_bytes(node_id) > 0) {
      return true;
    }
  }
  return false;
}

}  // namespace bulkhead
