#include "placement/space_account.h"

#include <algorithm>

#include "common/check.h"
#include "common/saturating.h"

namespace bulkhead::placement {
namespace {

// The rate at which a disk fills is taken over one to two of these, and never over less than the
// minimum, in which credits come and go.
constexpr Duration kFillInterval = std::chrono::minutes(5);
constexpr Duration kMinFillInterval = std::chrono::seconds(5);

}  // namespace

std::uint64_t SpaceAccount::compute_disk_free_bytes() const {
  const std::uint64_t used_bytes = get_used_bytes() + other_used_bytes_;
  if (!is_thin_provisioned()) return subtract_saturating(get_disk_capacity(), used_bytes);
  const DiskUsage usage{get_disk_capacity(), overcommit_ratio_,
                        provisioned_bytes_ + other_provisioned_bytes_, get_thin_room_bytes()};
  return usage.compute_free_bytes(used_bytes - usage.provisioned_bytes);
}

bool SpaceAccount::can_store(std::uint64_t size_bytes, std::uint64_t stored_bytes,
                             bool can_wait) const {
  return !is_thin_provisioned() ||
         provisioned_bytes_ + other_provisioned_bytes_ + size_bytes <= get_disk_capacity() ||
         get_thin_room_bytes() >=
             stored_bytes + (can_wait ? get_disk_capacity() / 100 * kSafeRoomPercent : 0);
}

void SpaceAccount::sample_room(Time now) {
  const RoomSample sample{now, get_thin_room_bytes()};
  if (!room_samples_) room_samples_ = {sample, sample, sample};
  auto& [previous, current, last] = *room_samples_;
  last = sample;
  if (now - current.time >= kFillInterval) previous = std::exchange(current, sample);
}

std::optional<double> SpaceAccount::estimate_seconds_until_full() const {
  if (!may_fill_up() || !room_samples_) return std::nullopt;
  const auto& [first, current, last] = *room_samples_;
  if (last.room_bytes < kMiB) return 0;
  if (last.time - first.time < kMinFillInterval || last.room_bytes >= first.room_bytes)
    return std::nullopt;
  return to_seconds(last.time - first.time) * static_cast<double>(last.room_bytes) /
         static_cast<double>(first.room_bytes - last.room_bytes);
}

void SpaceAccount::apply_report(const pb::NodeReport& report, Time now) {
  unwritten_bytes_ =
      report.has_unwritten_bytes() ? std::optional(report.unwritten_bytes()) : std::nullopt;
  thin_room_bytes_ =
      report.has_thin_room_bytes() ? std::optional(report.thin_room_bytes()) : std::nullopt;
  update_limit();
  if (can_overcommit()) sample_room(now);
  committed_bytes_ = report.committed_bytes();
  std::uint64_t provisioned_bytes = report.provisioned_bytes();
  std::uint64_t released_bytes = 0;
  for (const pb::CandidateReport& candidate : report.candidates()) {
    // A thin standby that a move is about to take over holds none of the reserved space yet.
    if (!candidate.is_standby() || !can_overcommit())
      released_bytes += release(PairId(candidate.volume_id()));
    if (candidate.is_standby() && !report.has_changes())
      provisioned_bytes = subtract_saturating(provisioned_bytes, candidate.size_bytes());
  }
  // A deletion in the same report would hide these from the growth.
  for (int i = 0; i < std::min(report.grown_volume_ids_size(), report.grown_size_bytes_size());
       ++i) {
    const PairId id(report.grown_volume_ids(i));
    const auto found = std::ranges::find(reservations_, id, &Reservation::pair_id);
    if (found != reservations_.end() && found->final_size_bytes <= report.grown_size_bytes(i))
      released_bytes += release(id);
  }
  std::uint64_t growth =
      subtract_saturating(provisioned_bytes, provisioned_bytes_ + released_bytes);
  provisioned_bytes_ = provisioned_bytes;

  // No report names a staged origin. Counting it twice
  // would refuse creates in a zone with room, so other growth settles the oldest reservations.
  for (Reservation& reservation : reservations_) {
    const std::uint64_t grown_bytes =
        reservation.purpose == Purpose::kStandby ? 0 : std::min(growth, reservation.size_bytes);
    const std::uint64_t settled_bytes =
        now >= reservation.expires_at ? reservation.size_bytes : grown_bytes;
    if (now < reservation.expires_at) growth -= grown_bytes;
    reservation.size_bytes -= settled_bytes;
    reserved_bytes_ -= settled_bytes;
  }
  std::erase_if(reservations_, [](const Reservation& item) { return item.size_bytes == 0; });
}

void SpaceAccount::reserve(PairId pair_id, std::uint64_t size_bytes, Time now, Purpose purpose) {
  release(pair_id);
  reservations_.push_back({pair_id, size_bytes, size_bytes, now + kInventoryTimeout, purpose});
  reserved_bytes_ += size_bytes;
}

void SpaceAccount::reserve_growth(const Growth& growth, Time now) {
  const std::uint64_t added_bytes = get_unreserved_bytes(growth);
  auto found = std::ranges::find(reservations_, growth.pair_id, &Reservation::pair_id);
  if (found == reservations_.end()) found = reservations_.insert(found, {growth.pair_id});
  found->size_bytes += added_bytes;
  found->final_size_bytes = std::max(found->final_size_bytes, growth.size_bytes);
  found->expires_at = now + kInventoryTimeout;
  reserved_bytes_ += added_bytes;
}

std::uint64_t SpaceAccount::get_unreserved_bytes(const Growth& growth) const {
  const auto found = std::ranges::find(reservations_, growth.pair_id, &Reservation::pair_id);
  if (found == reservations_.end() || growth.size_bytes == 0) return growth.added_bytes;
  return std::min(growth.added_bytes,
                  subtract_saturating(growth.size_bytes, found->final_size_bytes));
}

std::uint64_t SpaceAccount::get_reservation(PairId pair_id) const {
  const auto found = std::ranges::find(reservations_, pair_id, &Reservation::pair_id);
  return found == reservations_.end() ? 0 : found->size_bytes;
}

std::uint64_t SpaceAccount::release(PairId pair_id) {
  const auto found = std::ranges::find(reservations_, pair_id, &Reservation::pair_id);
  if (found == reservations_.end()) return 0;
  const std::uint64_t size_bytes = found->size_bytes;
  BULKHEAD_CHECK(size_bytes <= reserved_bytes_, "releasing {} of {} reserved bytes", size_bytes,
                 reserved_bytes_);
  reserved_bytes_ -= size_bytes;
  reservations_.erase(found);
  return size_bytes;
}

}  // namespace bulkhead::placement
