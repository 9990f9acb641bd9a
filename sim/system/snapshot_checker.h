#pragma once

#include <map>
#include <memory>

#include "sim/system/volume_model.h"
#include "sim/system/zone.h"

namespace bulkhead::sim {

// Checks one tenant's snapshots in the servers' stores. Each has every write that was acknowledged
// before its call and none that began after the reply, and all of its copies are equal.
class SnapshotChecker {
 public:
  SnapshotChecker(Verdict& verdict, Zone& zone) : verdict_(verdict), zone_(zone) {}

  void begin_snapshot(VolumeId id, const VolumeModel& model, std::uint64_t size);
  void complete_snapshot(std::uint64_t cut_id);
  void expect_deletion(std::uint64_t cut_id);
  // Null unless the snapshot was completed, and no deletion was requested.
  [[nodiscard]] const VolumeModel* find_content(std::uint64_t cut_id) const;

  // Starts to read every whole copy on a running server.
  void audit_copies();
  // A snapshot that some server holds must be listed, and both members must get it.
  [[nodiscard]] std::optional<Violation> find_missing_copy() const;

 private:
  struct Snapshot {
    VolumeId volume_id;
    const VolumeModel* model = nullptr;
    VolumeModel content{VolumeId()};
    std::vector<ByteRange> ranges;
    bool is_deleted = false;
    std::map<std::uint64_t, std::size_t> block_hashes;  // By offset.
  };

  void check_content(std::uint64_t cut_id, ByteRange range, const ReadResult& content);

  Verdict& verdict_;
  Zone& zone_;
  Snapshot pending_;
  std::map<std::uint64_t, Snapshot> snapshots_;  // By cut id.
};

}  // namespace bulkhead::sim
