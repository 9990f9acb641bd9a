#include "storage/device/space_pool.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead {

Result<std::size_t> SpacePool::add_shard(const storage::Geometry& geometry, std::uint64_t quota,
                                         storage::ExtentAllocator& extents) {
  const std::scoped_lock lock(mutex_);
  BULKHEAD_CHECK(members_.size() < shard_count_, "shard_count={}", shard_count_);
  if (!extents_) {
    geometry_ = geometry;
    extents_.emplace(geometry.get_extent_count());
    unassigned_row_count_ = geometry.get_row_count();
  }
  const std::uint64_t extent_count = extents.get_indexes().get_used_count();
  if (geometry != geometry_ || quota > unassigned_row_count_ ||
      extent_count > quota + geometry.spare_extent_count / shard_count_ ||
      !extents_->claim_all(extents.get_indexes())) {
    return make_error(StatusCode::kDataLoss,
                      "two shards of the disk claim the same space; keep the disk until its "
                      "volumes are healthy, because it may hold a last copy");
  }
  extents.claim_rest();
  unassigned_row_count_ -= quota;
  members_.push_back({quota, extent_count, {.committed_count = quota}});
  return members_.size() - 1;
}

bool SpacePool::has_all_shards() const {
  const std::scoped_lock lock(mutex_);
  return members_.size() == shard_count_;
}

// Granted requests keep their rows, which a shard may have promised to its peer. The others are
// served in the order of the shards, then what they have set aside, and all shards share the rest
// equally.
SpacePool::Advice SpacePool::report_usage(std::size_t index, const Usage& usage) {
  const std::scoped_lock lock(mutex_);
  Member& caller = members_[index];
  caller.usage = usage;
  Advice advice{.target_quota = usage.committed_count};
  std::uint64_t free_count = geometry_.get_row_count();
  std::uint64_t evictable_count = 0;
  const Member* victim = nullptr;
  for (const Member& member : members_) {
    free_count -= std::min(free_count, member.usage.committed_count);
    evictable_count += member.usage.evictable_count;
    if (member.usage.evictable_count > 0 &&
        (victim == nullptr || member.usage.eviction_rank < victim->usage.eviction_rank)) {
      victim = &member;
    }
    if (&member == &caller) continue;
    advice.other_reserved_count += member.usage.committed_count - member.usage.evictable_count;
    advice.other_set_aside_count += member.usage.set_aside_count;
    if (member.is_request_granted()) advice.other_granted_count += member.usage.requested_count;
  }
  advice.may_satisfy_request = usage.requested_count <= free_count + evictable_count;
  const auto assign_rows = [&](const Member& member, std::uint64_t count) {
    free_count -= count;
    if (&member == &caller) advice.target_quota += count;
  };
  for (const Member& member : members_) {
    if (member.is_request_granted())
      assign_rows(member, std::min(free_count, member.usage.requested_count));
  }
  for (const Member& member : members_) {
    if (member.is_request_granted()) continue;
    const std::uint64_t count = member.usage.requested_count;
    advice.has_request = true;
    if (count <= free_count) {
      assign_rows(member, count);
    } else if (victim == &caller && count <= free_count + evictable_count) {
      advice.should_evict = true;
    }
  }
  for (const Member& member : members_) {
    advice.should_evict |= victim == &caller && usage.eviction_rank == 0 &&
                           member.usage.cache_eviction_count > free_count;
  }
  for (const Member& member : members_)
    assign_rows(member, std::min(free_count, member.usage.set_aside_count));
  advice.target_quota += free_count / shard_count_;
  return advice;
}

std::uint64_t SpacePool::change_quota(std::size_t index, std::uint64_t quota,
                                      storage::ExtentAllocator& extents) {
  const std::scoped_lock lock(mutex_);
  Member& member = members_[index];
  const std::uint64_t spare_count = geometry_.spare_extent_count / shard_count_;
  const std::uint64_t extent_count =
      std::min(quota, member.quota + unassigned_row_count_) + spare_count;
  if (extent_count < member.extent_count) {
    member.extent_count -= extents.give_extents(*extents_, member.extent_count - extent_count);
  } else {
    member.extent_count += extents.take_extents(*extents_, extent_count - member.extent_count);
    BULKHEAD_CHECK(member.extent_count == extent_count, "extent_count={} expected={}",
                   member.extent_count, extent_count);
  }
  unassigned_row_count_ += std::exchange(member.quota, member.extent_count - spare_count);
  unassigned_row_count_ -= member.quota;
  return member.quota;
}

SpacePool::ProvisionedUsage SpacePool::publish_provisioned_usage(std::size_t index,
                                                                 ProvisionedUsage usage) {
  const std::scoped_lock lock(mutex_);
  members_[index].provisioned = {};
  ProvisionedUsage others;
  for (const Member& member : members_) {
    others.reserved_bytes += member.provisioned.reserved_bytes;
    others.claimed_bytes += member.provisioned.claimed_bytes;
    others.overcommitted_bytes += member.provisioned.overcommitted_bytes;
    others.trimmed.byte_count += member.provisioned.trimmed.byte_count;
    others.trimmed.is_needed |= member.provisioned.trimmed.is_needed;
  }
  members_[index].provisioned = usage;
  return others;
}

std::uint64_t SpacePool::publish_demand(std::size_t index, VolumeId id, SpaceDemand demand) {
  const std::scoped_lock lock(mutex_);
  Member& caller = members_[index];
  if (demand.attempt_number == 0) {
    caller.demands.erase(id);
    return 0;
  }
  SpaceDemand& own = caller.demands[id];
  if (own.attempt_number != demand.attempt_number || own.byte_count < demand.byte_count)
    own = demand;
  std::uint64_t other_bytes = 0;
  for (const Member& member : members_) {
    const auto other = member.demands.find(id);
    if (&member != &caller && other != member.demands.end() &&
        other->second.attempt_number == demand.attempt_number) {
      other_bytes += other->second.byte_count;
    }
  }
  return other_bytes;
}

}  // namespace bulkhead
