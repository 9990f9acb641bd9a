#pragma once

#include <map>
#include <vector>

#include "sim/system/durability_checker.h"
#include "sim/system/zone.h"

namespace bulkhead::sim {

// Destroys data on one server, the victim, which keeps the run within the fault model: every
// acknowledged write has a second copy elsewhere.
class DiskDamager {
 public:
  DiskDamager(World& world, Zone& zone);

  [[nodiscard]] ServerHost& get_victim() const { return victim_; }

  void take_image();
  // These leave the victim powered off.
  void install_empty_disk();
  // The controller can tell that the disk went back.
  void install_old_disk();
  // It may be that only a peer or a client can.
  void install_recent_disk();
  void damage_last_batch();

  // Flips bits in some blocks, or makes them unreadable.
  void damage_blocks();
  void damage_data_area(double block_probability);
  // Every stored content of the blocks of the victim's uncommitted writes, in the data area and in
  // the log before its last batches.
  void damage_uncommitted_blocks();
  // Of any server, and only in the blocks of volumes that no other server's share includes.
  void damage_share(ServerHost& server, double block_probability);
  [[nodiscard]] bool has_damaged_share() const { return has_damaged_share_; }
  struct ThirdCopy {
    NodeId node_id;
    PairId pair_id;
    std::uint64_t instance = 0;  // Of its replica.
  };
  // On both members of a volume, if a third running server has the block.
  std::optional<ThirdCopy> damage_block_with_third_copy(DurabilityChecker& durability);
  void set_misdirecting(bool is_misdirecting);

 private:
  struct Image {
    std::uint64_t rollback_count = 0;
    std::map<NodeId, pb::DiskMark> marks;
    Medium::Image blocks;
  };

  // The latest or a random image that etcd knows to be out of date, or null.
  const Image* draw_witnessed_image();
  // The latest image whose logs have since been continued, or null.
  [[nodiscard]] const Image* find_superseded_image() const;

  void install_image(const Image& image);
  void damage_block(std::uint64_t offset);
  static void damage_content(ServerHost& server, std::span<const std::uint8_t> content);

  World& world_;
  Random random_;
  Zone& zone_;
  ServerHost& victim_;
  std::uint64_t log_end_offset_;
  std::uint64_t data_offset_;
  std::vector<Image> images_;
  bool has_damaged_share_ = false;
};

}  // namespace bulkhead::sim
