#pragma once

#include <list>
#include <map>
#include <vector>

#include "io/runtime.h"
#include "replication/replica.h"

namespace bulkhead {

class ReplicaTable;

// The immutable images that a node retains of its replicas before a copy changes them
// (docs/operating/former-members.md). Each is a Replica with the role of a former member, and lies
// in the store under a random id. Only ReplicaTable::try_delete_replica() deletes one.
class RetainedImages {
 public:
  // By pair, oldest first. No list is empty.
  using Images = std::map<PairId, std::list<Replica>>;

  RetainedImages(Runtime& runtime, Store& store, ReplicaTable& replicas)
      : runtime_(runtime), store_(store), replicas_(replicas) {}

  // Indexes an image that the store holds.
  Replica& load_image(PairId store_id, const pb::ReplicaRecord& record);
  // Creates an image of `source` with `record`. Fails with kResourceExhausted.
  Result<Replica*> create_image(ImageId source, pb::ReplicaRecord record);
  // Of a former member or a stale member. `pinned_bytes` must be free for the copy that follows.
  Result<Replica*> retain_replica(const Replica& replica, std::uint64_t pinned_bytes);
  // Call before an error marker that identifies no content replaces an intact block of `target`.
  Status retain_block(const Replica& target, std::uint64_t offset);
  void delete_image(const Replica& image, bool is_purge);

  void apply_config(const pb::VolumeConfig& config);
  // These maintain ReplicaRecord.is_continued. `source_id` is 0 if the replica is deleted.
  void set_continued(Replica& image, bool is_continued);
  void record_source(PairId id, NodeId source_id);
  void record_uncommitted_write(PairId id, NodeId source_id);
  // Call after a change of the pair's replica, snapshots or reports. See
  // Replica::holds_image_snapshots().
  void update_snapshots(PairId id);

  [[nodiscard]] const Images& get_images() const { return images_; }
  // Newest first.
  [[nodiscard]] std::vector<Replica*> list_images(PairId id);
  [[nodiscard]] std::vector<PairId> list_store_ids(PairId id) const;

 private:
  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  Images images_;
};

}  // namespace bulkhead
