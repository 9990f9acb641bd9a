#pragma once

#include <cstddef>

namespace bulkhead {

// An upper bound on a replica's record without the parts that count_description_bytes() counts.
// ReplicaRecordTest fails if the record can outgrow it.
inline constexpr std::size_t kMaxUndescribedRecordSize = 4780;

inline constexpr std::size_t kMaxWrappedKeySize = 92;  // Vault's nonce, the data key and a tag.

// The size of the parts of a config that its tenant chooses. The controller bounds it, so that each
// replica stores the whole config whatever its members, attachment and operations are. `Pair` is a
// VolumeRecord or a VolumeConfig.
template <typename Pair, typename SnapshotSummary>
std::size_t count_description_bytes(const Pair& pair, const SnapshotSummary& summary) {
  return pair.tenant().size() + pair.name().size() + pair.placement_rules().spread_group().size() +
         pair.attributes().restoring_from().size() + pair.attributes().labels().ByteSizeLong() +
         pair.wrapped_key().ByteSizeLong() + summary.ByteSizeLong();
}

}  // namespace bulkhead
