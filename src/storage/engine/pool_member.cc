#include "storage/engine/pool_member.h"

#include <algorithm>
#include <utility>

namespace bulkhead::storage {
namespace {

constexpr Duration kPoolStepInterval = std::chrono::milliseconds(50);
// Longer than the interval at which any caller repeats its request.
constexpr Duration kPoolRequestTimeout = std::chrono::seconds(5);
constexpr Duration kCacheEvictionTimeout = 4 * kPoolStepInterval;
constexpr int kMaxEvictionsPerStep = 64;

}  // namespace

std::uint64_t PoolMember::compute_min_quota(const StoreState& state) {
  return std::max(state.catalog.get_committed_bytes() / kChunkSize,
                  state.table.compute_min_row_limit(state.overlay.get_extent_count()));
}

PoolMember::PoolMember(Runtime& runtime, std::shared_ptr<SpacePool> pool, std::size_t index,
                       StoreState& state, Owner& owner)
    : runtime_(runtime),
      pool_(std::move(pool)),
      index_(index),
      state_(state),
      owner_(owner),
      quota_(compute_min_quota(state)),
      timer_(runtime) {
  update_quota(/*may_shrink=*/false);
  timer_.start(kPoolStepInterval, [this] { run_step(); });
}

std::uint64_t PoolMember::get_committed_count() const {
  return state_.catalog.get_committed_bytes() / kChunkSize;
}

void PoolMember::update_evictable_space() {
  evictable_ = handlers_.describe_evictable_space();
  described_exempt_bytes_ = state_.catalog.get_exempt_bytes();
}

// What the shard has freed since its request, as by an eviction, counts towards it.
void PoolMember::update_request() {
  const std::uint64_t count = get_committed_count();
  const std::uint64_t earlier_count = std::exchange(last_committed_count_, count);
  requested_quota_ -= std::min(requested_quota_, earlier_count - std::min(earlier_count, count));
  if (requested_quota_ <= count) requested_quota_ = 0;
}

bool PoolMember::request_free_bytes(std::uint64_t byte_count) {
  update_request();
  const std::uint64_t quota = get_committed_count() + round_up(byte_count, kChunkSize) / kChunkSize;
  // Bytes that are free already stay so, because the caller may have promised them to its peer.
  const std::uint64_t earlier_quota = requested_quota_;
  if (quota > quota_) update_evictable_space();
  const auto try_request = [&](std::uint64_t requested_quota) {
    requested_quota_ = requested_quota;
    return quota <= quota_ || update_quota(/*may_shrink=*/false).may_satisfy_request;
  };
  if (!try_request(std::max(quota, earlier_quota)) && !try_request(quota)) {
    try_request(earlier_quota);
    return false;
  }
  if (requested_quota_ == quota) request_expires_at_ = runtime_.get_time() + kPoolRequestTimeout;
  is_awaiting_space_ |= quota > quota_;
  publish_provisioned_bytes(/*claimed_bytes=*/0);
  return quota > quota_;
}

bool PoolMember::can_provision(std::uint64_t byte_count) {
  publish_provisioned_bytes(/*claimed_bytes=*/0);
  if (byte_count <= state_.catalog.get_unprovisioned_bytes()) return true;
  update_evictable_space();
  return disk_space_.other_reserved_bytes + state_.catalog.get_provisioned_and_pinned_bytes() +
             byte_count <=
         disk_space_.capacity_bytes + evictable_.byte_count;
}

void PoolMember::publish_provisioned_bytes(std::uint64_t claimed_bytes) {
  const std::uint64_t granted_count =
      requested_quota_ <= quota_ ? subtract_saturating(requested_quota_, get_committed_count()) : 0;
  // A standby that is newer than `evictable_` must not make the disk appear overcommitted.
  const std::uint64_t evictable_bytes =
      evictable_.byte_count +
      subtract_saturating(state_.catalog.get_exempt_bytes(), described_exempt_bytes_);
  const SpacePool::ProvisionedUsage others = pool_->publish_provisioned_usage(
      index_, {.reserved_bytes = subtract_saturating(
                   state_.catalog.get_provisioned_and_pinned_bytes(), evictable_bytes),
               .claimed_bytes = std::max(claimed_bytes, granted_count * kChunkSize),
               .overcommitted_bytes = state_.catalog.get_overcommitted_bytes(),
               .trimmed = trimmed_});
  disk_space_.other_trimmed = others.trimmed;
  disk_space_.other_overcommitted_bytes = others.overcommitted_bytes;
  disk_space_.other_reserved_bytes = others.reserved_bytes;
  state_.catalog.set_provisioned_capacity(subtract_saturating(
      disk_space_.capacity_bytes, others.reserved_bytes + others.claimed_bytes));
}

// The quota shrinks only at the next step, so the caller can renew a request without losing rows.
void PoolMember::withdraw_requests() {
  requested_quota_ = 0;
  has_abandoned_request_ = false;
}

void PoolMember::request_cache_eviction(std::uint64_t byte_count) {
  cache_eviction_bytes_ = byte_count;
  cache_eviction_expires_at_ = runtime_.get_time() + kCacheEvictionTimeout;
}

// The rows of standbys count as committed, so that they are evicted in the order of the whole disk.
SpacePool::Usage PoolMember::describe_usage() const {
  const std::uint64_t committed_count = get_committed_count();
  const std::uint64_t used_count =
      std::max(committed_count, state_.catalog.get_lineages().get_live_row_count());
  const std::uint64_t reserved_count = std::min(
      used_count, subtract_saturating(committed_count, evictable_.committed_bytes / kChunkSize) +
                      evictable_.kept_row_bytes / kChunkSize);
  return {.committed_count = used_count,
          .evictable_count = evictable_.rank ? used_count - reserved_count : 0,
          .requested_count = requested_quota_ - std::min(requested_quota_, used_count),
          .set_aside_count = set_aside_bytes_ / kChunkSize,
          .cache_eviction_count = cache_eviction_bytes_ / kChunkSize,
          .eviction_rank = evictable_.rank.value_or(0)};
}

// A running checkpoint has released extents that its predecessor still names, so another shard
// must not get them yet.
SpacePool::Advice PoolMember::update_quota(bool may_shrink) {
  update_request();
  const SpacePool::Advice advice = pool_->report_usage(index_, describe_usage());
  disk_space_ = {.capacity_bytes = state_.get_geometry().get_row_count() * kChunkSize,
                 .other_set_aside_bytes = advice.other_set_aside_count * kChunkSize,
                 .other_granted_bytes = advice.other_granted_count * kChunkSize,
                 .other_committed_bytes = advice.other_reserved_count * kChunkSize};
  const std::uint64_t min_quota = may_shrink ? std::min(quota_, compute_min_quota(state_)) : quota_;
  quota_ = pool_->change_quota(index_, std::max(advice.target_quota, min_quota),
                               state_.table.get_extents());
  state_.table.set_row_limit(quota_, std::min(quota_, advice.target_quota));
  state_.catalog.set_capacity(quota_ * kChunkSize);
  publish_provisioned_bytes(/*claimed_bytes=*/0);
  return advice;
}

void PoolMember::run_step() {
  timer_.start(kPoolStepInterval, [this] { run_step(); });
  if (runtime_.get_time() >= request_expires_at_) requested_quota_ = 0;
  if (runtime_.get_time() >= cache_eviction_expires_at_) cache_eviction_bytes_ = 0;
  // Each eviction is reported at once, because the next victim may be another shard's.
  SpacePool::Advice advice;
  int eviction_count = 0;
  do {
    update_evictable_space();
    advice = update_quota(/*may_shrink=*/state_.table.get_sealed_generation_count() == 0);
  } while (advice.should_evict && eviction_count++ < kMaxEvictionsPerStep &&
           handlers_.evict_replica());
  if (!advice.may_satisfy_request) requested_quota_ = 0;

  if (advice.has_request && quota_ > advice.target_quota &&
      state_.table.get_sealed_generation_count() == 0) {
    owner_.end_generation_early();
  }
  const bool has_grown = quota_ > std::exchange(reported_quota_, quota_);
  const bool was_awaiting_space = std::exchange(is_awaiting_space_, requested_quota_ > quota_);
  if (has_grown || was_awaiting_space) handlers_.retry_allocations();
}

}  // namespace bulkhead::storage
