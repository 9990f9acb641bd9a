#pragma once

#include <map>
#include <memory>

#include "sim/system/volume_model.h"
#include "sim/system/zone.h"

namespace bulkhead::sim {

// Checks one tenant's snapshots in the servers' stores. Each has every write that was acknowledged
// before its call and none that began after the reply, it is crash-consistent over all segments,
// and all of its copies are equal. A snapshot is named by the cut of the volume's first pair.
class SnapshotChecker {
  struct Snapshot;

 public:
  // The snapshots of a group, which are also crash-consistent together.
  using Group = std::vector<const Snapshot*>;

  SnapshotChecker(Verdict& verdict, Zone& zone) : verdict_(verdict), zone_(zone) {}

  void begin_snapshot(VolumeId id, const VolumeModel& model);
  void complete_snapshot(const pb::SnapshotList::Snapshot& created,
                         const std::shared_ptr<Group>& group = std::make_shared<Group>());
  void expect_deletion(std::uint64_t cut_id);
  // Null unless the snapshot was completed, and no deletion was requested.
  [[nodiscard]] const VolumeModel* find_content(std::uint64_t cut_id) const;

  // Starts to read every whole copy on a running server.
  void audit_copies();
  // A snapshot that some server holds must be listed, and both members must get it.
  [[nodiscard]] std::optional<Violation> find_missing_copy() const;
  // The last audit must have read each block of each snapshot from some server.
  [[nodiscard]] std::optional<Violation> find_lost_block() const;

 private:
  // Offsets count from the start of the volume.
  struct Cut {
    VolumeId pair_id;
    std::uint64_t cut_id = 0;
    std::uint64_t pair_offset = 0;
    std::vector<ByteRange> ranges;
  };
  struct Snapshot {
    VolumeId volume_id;
    const VolumeModel* model = nullptr;
    VolumeModel content{VolumeId()};
    std::vector<Cut> cuts;
    bool is_deleted = false;
    std::shared_ptr<Group> group;  // Includes this one.
    // By offset.
    std::map<std::uint64_t, std::size_t> block_hashes;
    std::map<std::uint64_t, std::uint64_t> first_words;
    std::set<std::uint64_t> readable_offsets;  // In the last audit.
  };

  void audit_copy(const Shard& shard, Snapshot& snapshot, const Cut& cut);
  void check_content(Snapshot& snapshot, const Cut& cut, ByteRange range,
                     const ReadResult& content);

  Verdict& verdict_;
  Zone& zone_;
  Snapshot pending_;
  std::map<std::uint64_t, Snapshot> snapshots_;  // By cut id.
};

}  // namespace bulkhead::sim
