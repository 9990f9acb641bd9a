#pragma once

#include <map>

#include "sim/system/disk_damager.h"
#include "sim/system/tenant.h"

namespace bulkhead::sim {

// In a recovered zone with a witness timeout, the victim returns with an image that only standbys
// can show to be old: the controllers have missed its later writes, and its peer and writers are
// gone.
class RestoredMember {
 public:
  RestoredMember(Zone& zone, ServerHost& victim) : zone_(zone), victim_(victim) {}

  // Chooses the peer of one of the victim's pairs that has a standby. Returns false if there is
  // none.
  bool choose_peer();
  // Stops the controllers first. The victim must have no write in flight.
  void take_image();
  void power_off_members();
  // Starts the victim and the controllers. The victim has the image if a standby is ahead of it in
  // each of the pairs that have changed. Placement or a lack of space may then evict that standby.
  void restart_victim(bool evicts_standbys);

 private:
  // Of the victim's pairs with the peer.
  [[nodiscard]] std::map<PairId, Sequence> read_last_sequences() const;
  [[nodiscard]] Sequence find_standby_watermark(PairId id) const;

  Zone& zone_;
  ServerHost& victim_;
  ServerHost* peer_ = nullptr;
  Medium::Image image_;
  std::map<PairId, Sequence> image_sequences_;
  std::map<PairId, Sequence> final_sequences_;
};

}  // namespace bulkhead::sim
