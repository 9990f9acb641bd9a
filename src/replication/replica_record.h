#pragma once

#include <optional>
#include <string>

#include "common/status.h"
#include "common/types.h"
#include "protocol/node_state.pb.h"

namespace bulkhead {

// What the store's smallest limit on a replica's metadata leaves beside the rest of its record.
// ReplicaRecordTest fails if either part can outgrow its share.
inline constexpr std::size_t kMaxConfigSize = 3220;

// Every config from another process must pass this before it enters a record. Its labels and its
// snapshot summary do not count, because no tenant may keep a failover or a fence from being
// stored.
Status check_config_size(const pb::VolumeConfig& config);

// For a replica that has `stored_size` bytes in the store. The controller admits only configs that
// fit; see config_limits.h. A replica that lacks its size, or a config that an earlier release has
// admitted, may have to omit the labels, and then the snapshot summary. Aborts if the record still
// exceeds the store's limit, which could otherwise overflow the manifest.
std::string encode_record(const pb::ReplicaRecord& record, std::uint64_t stored_size = 0);

// For an image of data from several times, which descends from the history of `record`.
pb::ReplicaRecord make_partial_record(const pb::ReplicaRecord& record);

// Whether the encoded record is of a cached copy, a standby or an unfinished copy that has no
// consistent prefix, so that its node may evict it at any time and no command can read it.
bool is_disposable_replica(const std::string& encoded_record);

// The pair whose data the store's replica holds. An origin that was fetched for future clones
// belongs to none.
std::optional<PairId> find_stored_pair_id(PairId store_id, const std::string& encoded_record);

}  // namespace bulkhead
