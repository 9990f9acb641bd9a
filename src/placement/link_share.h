#pragma once

#include <cstdint>
#include <optional>

#include "common/types.h"

namespace bulkhead::placement {

// The part of each server's cap that copies are offered before any gets more. It falls while the
// whole budget is granted and the zone sends less, so that more servers copy at lower rates. That
// covers copies that end before they can report a usable rate (journal/unused-grants.md).
class LinkShare {
 public:
  static constexpr double kMinimum = 0.125;

  void add_sent_bytes(std::uint64_t wire_bytes) { sent_bytes_ += wire_bytes; }
  // `exhausted_rate` is the budget for copies if the last plan has granted all of it.
  void update_share(std::optional<std::uint64_t> exhausted_rate, Time now);

  [[nodiscard]] double get_share() const { return share_; }

 private:
  double share_ = 1;
  std::optional<Time> sample_starts_at_;  // While the budget is exhausted.
  Time updated_at_;
  std::uint64_t sent_bytes_ = 0;
  double granted_bytes_ = 0;
};

}  // namespace bulkhead::placement
