#include "sim/system/recovered_disk.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead::sim {

RecoveredDisk::RecoveredDisk(World& run_world, ServerHost& server, std::size_t shard_index)
    : world_(run_world.get_random().draw()),
      process_(world_, {Role::kServer, server.get_options().zone, "audit"}),
      medium_(server.get_medium()) {
  medium_.set_observer(nullptr);
  medium_.get_options() = {};
  medium_.lose_power();
  disk_ = server.get_layout().open_shard_disk(process_, medium_, shard_index);
  bool is_complete = false;
  Store::open(process_, *disk_, {.is_read_only = true}, [&](Result<std::unique_ptr<Store>> store) {
    store_ = std::move(store);
    is_complete = true;
  });
  BULKHEAD_CHECK(world_.run_until([&] { return is_complete; }));
}

const StoredReplica* RecoveredDisk::find_replica(PairId id) const {
  return store_.ok() ? (*store_)->find_replica(id) : nullptr;
}

std::optional<pb::ReplicaRecord> RecoveredDisk::read_record(PairId id) const {
  const StoredReplica* replica = find_replica(id);
  if (replica == nullptr) return std::nullopt;
  pb::ReplicaRecord record;
  BULKHEAD_CHECK(record.ParseFromString(replica->metadata));
  return record;
}

ReadResult RecoveredDisk::read(PairId id, ByteRange range) {
  const StoredReplica* replica = find_replica(id);
  ReadResult result{Buffer::allocate_zeroed(range.length)};
  if (replica == nullptr || replica->size <= range.offset) return result;
  ReadResult content =
      read_image(id, {range.offset, std::min(range.length, replica->size - range.offset)});
  std::copy_n(content.data.data(), content.data.size(), result.data.data());
  result.bad_blocks = std::move(content.bad_blocks);
  return result;
}

ReadResult RecoveredDisk::read_image(ImageId id, ByteRange range) {
  std::optional<ReadResult> result;
  (*store_)->read(id, range, [&](ReadResult content) { result = std::move(content); });
  BULKHEAD_CHECK(world_.run_until([&] { return result.has_value(); }));
  return *std::move(result);
}

}  // namespace bulkhead::sim
