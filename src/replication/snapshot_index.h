#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <optional>

#include "protocol/snapshot.pb.h"
#include "storage/store.h"

namespace bulkhead {

// Release 0.4.0 preserved a head under this id. It is no snapshot of the volume, so SnapshotIndex
// does not list it. See KeptCopyImporter.
inline constexpr SnapshotId kPreservedHeadId(std::uint64_t{kOriginSnapshotId} - 2);

// A node's snapshots and origins, by pair and by cut. Every change of them goes through it.
class SnapshotIndex {
 public:
  using Snapshots = std::map<SnapshotId, pb::HeldSnapshot>;
  using BlockOffsets = absl::btree_set<std::uint64_t>;

  SnapshotIndex(Store& store, absl::AnyInvocable<void(PairId)> on_change)
      : store_(store), on_change_(std::move(on_change)) {}

  // Indexes what the store holds. `origin_cut_id` is that of the pair's config.
  void load_pair(PairId id, std::uint64_t origin_cut_id);
  // Leaves the store unchanged.
  void forget_pair(PairId id);

  [[nodiscard]] const Snapshots& get_snapshots(PairId id) const;
  // Null if there is none. The pointer is valid until the snapshot is deleted.
  [[nodiscard]] const pb::HeldSnapshot* find_snapshot(ImageId id) const;
  [[nodiscard]] bool holds_cut(ImageId id, std::uint64_t cut_id) const {
    return whole_cuts_.contains({cut_id, id});
  }
  // A whole image of the cut in any pair, if possible one without known damage.
  [[nodiscard]] std::optional<ImageId> find_cut(std::uint64_t cut_id) const;
  // 0 unless the replica was created as a clone on this node.
  [[nodiscard]] std::uint64_t get_origin_cut_id(PairId id) const;
  // Of the pair's whole snapshots, sorted.
  [[nodiscard]] std::vector<std::uint64_t> list_cut_ids(PairId id, bool includes_damaged) const;

  // Of the pair's whole snapshots for which `former_id` has no block that this node lacks, sorted.
  [[nodiscard]] std::vector<std::uint64_t> list_covered_cut_ids(PairId id, Epoch epoch,
                                                                NodeId former_id) const;

  // Whether `former_id`, a former member in `epoch`, lacks every known bad block of the snapshot.
  [[nodiscard]] bool is_damage_shared(ImageId id, Epoch epoch, NodeId former_id) const;

  // See the Store's functions of these names.
  Status create_snapshot(PairId id, const pb::HeldSnapshot& snapshot);
  Status add_snapshot(ImageId base, const pb::HeldSnapshot& snapshot, Sequence sequence,
                      std::uint64_t size);
  void update_snapshot(PairId id, const pb::HeldSnapshot& snapshot);
  void delete_snapshot(ImageId id);
  // Returns whether the pair had one. A fetch that is under way then fails.
  bool delete_partial_snapshots(PairId id);
  // Does nothing unless the image is a snapshot. `offsets` are those of the bad blocks.
  void mark_damaged(ImageId id, const std::vector<std::uint64_t>& offsets);
  // A repair has read the whole snapshot, and `former_id`, a former member in `epoch`, also lacks
  // each of its bad blocks.
  void record_shared_damage(ImageId id, Epoch epoch, NodeId former_id, BlockOffsets offsets);

 private:
  // The former members that lack every known bad block of a snapshot.
  struct SharedDamage {
    Epoch epoch;
    std::map<NodeId, BlockOffsets> former_offsets;
  };

  void index_snapshot(PairId id, const pb::HeldSnapshot& snapshot);

  Store& store_;
  absl::AnyInvocable<void(PairId)> on_change_;
  std::map<PairId, Snapshots> snapshots_;
  std::map<PairId, std::uint64_t> origin_cut_ids_;
  absl::btree_set<std::pair<std::uint64_t, ImageId>> whole_cuts_;
  std::map<ImageId, SharedDamage> shared_damages_;
};

}  // namespace bulkhead
