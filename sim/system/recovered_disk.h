#pragma once

#include <optional>

#include "protocol/node_state.pb.h"
#include "sim/sim_disk.h"
#include "sim/system/server_host.h"

namespace bulkhead::sim {

// What a shard would find on its disk after a power loss now. It works on a copy of the disk, in a
// world of its own, so the run is not affected.
class RecoveredDisk {
 public:
  RecoveredDisk(World& run_world, ServerHost& server, std::size_t shard_index);

  // kNotFound for a blank disk.
  [[nodiscard]] Status get_status() const { return store_.status(); }
  [[nodiscard]] std::optional<pb::ReplicaRecord> read_record(PairId id) const;
  // What the disk lacks reads as zeros: a member may learn of a new volume, or of its new size,
  // after the controller.
  ReadResult read(PairId id, ByteRange range);
  // The image and the range must exist.
  ReadResult read_image(ImageId id, ByteRange range);
  // Null unless get_status() is OK.
  [[nodiscard]] const Store* find_store() const { return store_.ok() ? store_->get() : nullptr; }

 private:
  [[nodiscard]] const StoredReplica* find_replica(PairId id) const;

  World world_;
  Process process_;
  Medium medium_;
  std::unique_ptr<Disk> disk_;
  Result<std::unique_ptr<Store>> store_;
};

}  // namespace bulkhead::sim
