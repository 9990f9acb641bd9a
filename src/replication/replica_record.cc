#include "replication/replica_record.h"

#include <algorithm>

#include "common/check.h"
#include "common/injected_bug.h"
#include "common/volume_id.h"
#include "replication/disposal.h"
#include "replication/replica.h"
#include "replication/replica_state.h"
#include "storage/store.h"

namespace bulkhead {

Status check_config_size(const pb::VolumeConfig& config) {
  const std::size_t size = config.ByteSizeLong() - config.attributes().labels().ByteSizeLong() -
                           config.snapshot_summary().ByteSizeLong();
  if (size <= kMaxConfigSize) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the config of volume {} has {} bytes; a replica's record holds at most {}",
                    format_volume_id(PairId(config.volume_id())), size, kMaxConfigSize);
}

std::string encode_record(const pb::ReplicaRecord& record, std::uint64_t stored_size) {
  if (record.sealed_epoch() != 0 && is_bug_injected("forget_seal")) {
    pb::ReplicaRecord unsealed = record;
    unsealed.clear_sealed_epoch();
    return encode_record(unsealed, stored_size);
  }
  std::string bytes = record.SerializeAsString();
  // A replica may be smaller than its config says, or may shrink to that size.
  const std::size_t limit =
      get_replica_metadata_limit(std::min(stored_size, record.config().size_bytes()));
  const bool has_labels = record.config().attributes().has_labels();
  if (bytes.size() > limit && (has_labels || record.config().has_snapshot_summary())) {
    pb::ReplicaRecord reduced = record;
    has_labels ? reduced.mutable_config()->mutable_attributes()->clear_labels()
               : reduced.mutable_config()->clear_snapshot_summary();
    return encode_record(reduced, stored_size);
  }
  BULKHEAD_CHECK(bytes.size() <= limit, "pair {:016x}: the record has {} bytes; the limit is {}",
                 record.config().volume_id(), bytes.size(), limit);
  return bytes;
}

pb::ReplicaRecord make_partial_record(const pb::ReplicaRecord& record) {
  pb::ReplicaRecord partial;
  *partial.mutable_config() = record.config();
  *partial.mutable_history() = record.history();
  partial.set_cutover_epoch(record.cutover_epoch());
  encode_state(ReplicaState::kPartialFormerMember, partial);
  return partial;
}

bool is_disposable_replica(const std::string& encoded_record) {
  pb::ReplicaRecord record;
  if (!record.ParseFromString(encoded_record) || !record.is_candidate() ||
      record.completed_epoch() != 0 || record.has_kept_blocks() || record.has_needed_snapshots() ||
      find_consistent_prefix(record) != nullptr) {
    return false;
  }
  DisposalFacts facts;
  facts.kind = DisposalFacts::Kind::kIncompleteCandidate;
  facts.cause = DisposalFacts::Cause::kEviction;
  facts.is_unused_copy = record.is_unused_copy();
  return decide_disposal(facts) == Disposal::kDelete;
}

std::optional<PairId> find_stored_pair_id(PairId store_id, const std::string& encoded_record) {
  pb::ReplicaRecord record;
  if (!record.ParseFromString(encoded_record)) return store_id;
  if (record.is_staged_origin()) return std::nullopt;
  return record.is_retained_image() ? PairId(record.config().volume_id()) : store_id;
}

}  // namespace bulkhead
