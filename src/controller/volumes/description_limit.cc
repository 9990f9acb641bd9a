#include "controller/volumes/description_limit.h"

#include "controller/snapshots/snapshot_summary.h"
#include "protocol/config_limits.h"
#include "storage/store.h"

namespace bulkhead {

Status check_description_limit(const pb::VolumeRecord& current, const pb::VolumeRecord& planned) {
  const std::size_t size = count_description_bytes(planned, summarize_snapshots(planned));
  const std::size_t limit =
      get_replica_metadata_limit(planned.size_bytes()) - kMaxUndescribedRecordSize;
  if (size <= limit || size <= count_description_bytes(current, summarize_snapshots(current)))
    return {};
  return make_error(StatusCode::kOutOfRange,
                    "the names, labels and snapshot ids of volume {} would take {} bytes, and its "
                    "servers store {}: shorten its labels, or delete snapshots",
                    planned.name(), size, limit);
}

}  // namespace bulkhead
