#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/saturating.h"
#include "common/types.h"
#include "placement/timing.h"
#include "protocol/credit_limits.h"
#include "protocol/recovery.pb.h"

namespace bulkhead::placement {

// The physical space of a thin member: its data and one credit.
inline std::uint64_t get_thin_bytes(std::uint64_t size_bytes, std::uint64_t stored_bytes) {
  return std::min(size_bytes, stored_bytes + get_credit_floor(size_bytes));
}

// One node's space: what it last reported, plus what was promised and is not yet in a report.
// Reservations are soft, and end with the leader's term. The controller refuses a create or a
// resize that would overcommit a node, and the node itself refuses a candidate that does not fit.
class SpaceAccount {
 public:
  struct Growth {
    PairId pair_id;
    std::uint64_t added_bytes = 0;
    std::uint64_t size_bytes = 0;  // After the growth, or 0 if that is unknown.
  };

  // A standby's reservation ends when a report names it. Any other also ends as the node grows.
  enum class Purpose : std::uint8_t { kMember, kStandby };

  void set_capacity(std::uint64_t capacity_bytes, double overcommit_ratio) {
    physical_capacity_bytes_ = capacity_bytes;
    overcommit_ratio_ = overcommit_ratio;
    update_limit();
  }
  // The node shares the capacity of `node_count` nodes, of which the others use `used_bytes` and
  // have reported `provisioned_bytes`.
  void set_pool(std::uint64_t node_count, std::uint64_t used_bytes,
                std::uint64_t provisioned_bytes) {
    pool_node_count_ = node_count;
    other_used_bytes_ = used_bytes;
    other_provisioned_bytes_ = provisioned_bytes;
  }
  void apply_report(const pb::NodeReport& report, Time now);
  // Counts an unreserved standby, or stops counting it.
  void add_standby(std::uint64_t size_bytes, std::uint64_t stored_bytes) {
    standby_size_bytes_ += size_bytes;
    standby_stored_bytes_ += stored_bytes;
  }
  void remove_standby(std::uint64_t size_bytes, std::uint64_t stored_bytes) {
    standby_size_bytes_ -= size_bytes;
    standby_stored_bytes_ -= stored_bytes;
  }

  // Replaces the volume's reservation, if it has one.
  void reserve(PairId pair_id, std::uint64_t size_bytes, Time now,
               Purpose purpose = Purpose::kMember);
  // Adds to the volume's reservation the part of `growth` that it does not cover yet.
  void reserve_growth(const Growth& growth, Time now);
  [[nodiscard]] std::uint64_t get_unreserved_bytes(const Growth& growth) const;
  [[nodiscard]] bool can_grow(const Growth& growth) const {
    return get_free_bytes() >= get_unreserved_bytes(growth) &&
           growth.size_bytes <= get_disk_capacity();
  }
  [[nodiscard]] std::uint64_t get_reservation(PairId pair_id) const;
  // Returns the bytes released.
  std::uint64_t release(PairId pair_id);

  // What may be provisioned: the physical capacity times the zone's ratio.
  [[nodiscard]] std::uint64_t get_capacity() const { return capacity_bytes_; }
  [[nodiscard]] std::uint64_t get_physical_capacity() const { return physical_capacity_bytes_; }
  [[nodiscard]] std::uint64_t get_disk_capacity() const {
    return pool_node_count_ * physical_capacity_bytes_;
  }
  [[nodiscard]] std::uint64_t get_committed_bytes() const { return committed_bytes_; }
  // The ratio applies from feature level 4.
  [[nodiscard]] bool is_thin_provisioned() const {
    return overcommit_ratio_ > 1 && can_overcommit();
  }
  // Whether the disk could not store all that is provisioned on it.
  [[nodiscard]] bool may_fill_up() const {
    return provisioned_bytes_ + other_provisioned_bytes_ > get_disk_capacity();
  }
  // At the rate of the last minutes. No value unless the disk may fill up, and is filling.
  [[nodiscard]] std::optional<double> estimate_seconds_until_full() const;
  // What such a disk lacks for a room of `percent` of its capacity.
  [[nodiscard]] std::uint64_t get_room_shortage(std::uint64_t percent) const {
    return may_fill_up() && can_overcommit()
               ? subtract_saturating(get_disk_capacity() / 100 * percent, get_thin_room_bytes())
               : 0;
  }
  // Whether a replica whose size fits also finds physical space. One that can wait leaves a margin.
  [[nodiscard]] bool can_store(std::uint64_t size_bytes, std::uint64_t stored_bytes,
                               bool can_wait) const;
  // The free space of the whole disk that keeps its nodes from reporting low space for snapshots.
  [[nodiscard]] std::uint64_t get_snapshot_margin() const { return get_disk_capacity() / 20; }
  // Unreserved standbys count as free, because they are evicted on demand.
  [[nodiscard]] std::uint64_t get_used_bytes() const {
    return provisioned_bytes_ + reserved_bytes_;
  }
  [[nodiscard]] std::uint64_t get_provisioned_bytes() const { return provisioned_bytes_; }
  // Ignores reservations, which may count a replica twice until they expire.
  [[nodiscard]] std::uint64_t get_reported_free_bytes() const {
    const std::uint64_t capacity = pool_node_count_ * capacity_bytes_;
    return capacity - std::min(capacity, provisioned_bytes_ + other_provisioned_bytes_);
  }
  // By how much the reported sizes exceed the disk's limit.
  [[nodiscard]] std::uint64_t get_overcommitted_bytes() const {
    return subtract_saturating(provisioned_bytes_ + other_provisioned_bytes_,
                               pool_node_count_ * capacity_bytes_);
  }
  // The largest replica that the node can take, and its part of the free space in a sum over nodes.
  [[nodiscard]] std::uint64_t get_free_bytes() const {
    return std::min(compute_disk_free_bytes(), get_disk_capacity());
  }
  [[nodiscard]] std::uint64_t get_free_share() const {
    return compute_disk_free_bytes() / pool_node_count_;
  }
  [[nodiscard]] std::uint64_t get_overcommitted_share() const {
    return get_overcommitted_bytes() / pool_node_count_;
  }
  // Whether the node's members hold credits, so that a re-mirror may exceed its capacity.
  [[nodiscard]] bool can_overcommit() const { return thin_room_bytes_.has_value(); }
  // The physical space of its disk for further members. Standbys count as free.
  [[nodiscard]] std::uint64_t get_thin_room_bytes() const { return thin_room_bytes_.value_or(0); }
  // The same, less the reservations that no report includes yet.
  [[nodiscard]] std::uint64_t get_unreserved_thin_room_bytes() const {
    return subtract_saturating(get_thin_room_bytes(),
                               reserved_bytes_ + other_used_bytes_ - other_provisioned_bytes_);
  }
  // What an unreserved standby occupies here, what all of them do, and what they may.
  [[nodiscard]] std::uint64_t get_standby_cost(std::uint64_t size_bytes,
                                               std::uint64_t stored_bytes) const {
    return unwritten_bytes_ || can_overcommit() ? stored_bytes : size_bytes;
  }
  [[nodiscard]] std::uint64_t get_standby_bytes() const {
    return get_standby_cost(standby_size_bytes_, standby_stored_bytes_);
  }
  // While the servers enforce the provisioned limit, a standby's first MiB must fit at its
  // creation.
  [[nodiscard]] bool can_create_standby(std::uint64_t size_bytes) const {
    return !can_overcommit() || is_thin_provisioned() || may_fill_up() ||
           get_free_bytes() >= std::min(size_bytes, kMiB);
  }
  [[nodiscard]] std::uint64_t get_standby_capacity() const {
    return get_lendable_bytes() + unwritten_bytes_.value_or(0);
  }
  // The part of that which the standbys of the disk's other nodes may use instead.
  [[nodiscard]] std::uint64_t get_lendable_bytes() const {
    return can_overcommit() ? get_thin_room_bytes() / pool_node_count_ : get_free_share();
  }
  // From 0 to 1 in a zone with thin provisioning, and otherwise 0.
  [[nodiscard]] double get_physical_utilization() const {
    if (!is_thin_provisioned()) return 0;
    return 1 - static_cast<double>(get_thin_room_bytes()) /
                   static_cast<double>(std::max<std::uint64_t>(get_disk_capacity(), 1));
  }
  [[nodiscard]] double get_utilization(std::uint64_t added_bytes = 0) const {
    return static_cast<double>(get_used_bytes() + other_used_bytes_ + added_bytes) /
           static_cast<double>(std::max<std::uint64_t>(pool_node_count_ * capacity_bytes_, 1));
  }
  // From 0 to 1: the part of its pool's capacity by which the node uses more than the others do on
  // average. It spreads volumes over a disk's threads.
  [[nodiscard]] double get_pool_imbalance() const {
    if (pool_node_count_ == 1) return 0;
    const std::uint64_t mean_bytes = other_used_bytes_ / (pool_node_count_ - 1);
    return static_cast<double>(get_used_bytes() - std::min(get_used_bytes(), mean_bytes)) /
           static_cast<double>(std::max<std::uint64_t>(pool_node_count_ * capacity_bytes_, 1));
  }

 private:
  struct Reservation {
    PairId pair_id;
    std::uint64_t size_bytes;        // The part that no report has included yet.
    std::uint64_t final_size_bytes;  // Of the replica, or 0 if that is unknown.
    Time expires_at;
    Purpose purpose = Purpose::kMember;
  };

  struct RoomSample {
    Time time;
    std::uint64_t room_bytes = 0;
  };

  [[nodiscard]] std::uint64_t compute_disk_free_bytes() const;
  void sample_room(Time now);
  void update_limit() {
    capacity_bytes_ = get_provisioning_limit(physical_capacity_bytes_,
                                             is_thin_provisioned() ? overcommit_ratio_ : 1);
  }

  std::uint64_t capacity_bytes_ = 0;
  std::uint64_t physical_capacity_bytes_ = 0;
  double overcommit_ratio_ = 1;
  std::uint64_t committed_bytes_ = 0;
  // The starts of the previous and of the current interval, and the last report.
  std::optional<std::array<RoomSample, 3>> room_samples_;
  std::uint64_t pool_node_count_ = 1;
  std::uint64_t other_used_bytes_ = 0;
  std::uint64_t other_provisioned_bytes_ = 0;
  std::uint64_t provisioned_bytes_ = 0;  // Without unreserved standbys.
  std::optional<std::uint64_t> unwritten_bytes_;
  std::uint64_t standby_size_bytes_ = 0;
  std::uint64_t standby_stored_bytes_ = 0;
  std::optional<std::uint64_t> thin_room_bytes_;
  std::uint64_t reserved_bytes_ = 0;
  std::vector<Reservation> reservations_;  // Oldest first.
};

}  // namespace bulkhead::placement
