#include "protocol/grant_decoder.h"

#include <absl/container/flat_hash_set.h>

namespace bulkhead {

std::optional<GrantDecoder::Difference> GrantDecoder::apply_grants(const pb::Grants& grants) {
  if (grants.has_changes() && grants.changes().base_number() != number_) return std::nullopt;
  number_ = grants.number();

  Difference difference;
  if (grants.has_changes()) {
    for (const PairId id : convert_integers<PairId>(grants.changes().removed_volume_ids()))
      difference.pair_ids.push_back(id);
  } else {
    absl::flat_hash_set<PairId> granted_ids;
    for (const pb::CopyGrant& grant : grants.copies()) granted_ids.emplace(grant.volume_id());
    for (const auto& [id, grant] : copy_grants_) {
      if (!granted_ids.contains(id)) difference.pair_ids.push_back(id);
    }
  }
  for (const PairId id : difference.pair_ids) {
    difference.is_any_rate_lowered |= copy_grants_.erase(id) != 0;
  }
  for (const pb::CopyGrant& grant : grants.copies()) {
    difference.pair_ids.emplace_back(grant.volume_id());
    pb::CopyGrant& stored = copy_grants_[difference.pair_ids.back()];
    difference.is_any_rate_lowered |=
        grant.bytes_per_second() < stored.bytes_per_second() ||
        (stored.has_target() && stored.target().node_id() != grant.target().node_id());
    stored = grant;
  }
  return difference;
}

pb::Grants GrantDecoder::expand_grants(pb::Grants grants) const {
  grants.clear_changes();
  grants.clear_copies();
  for (const auto& [id, grant] : copy_grants_) *grants.add_copies() = grant;
  return grants;
}

}  // namespace bulkhead
