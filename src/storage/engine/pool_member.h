#pragma once

#include <cstdint>
#include <memory>

#include "io/runtime.h"
#include "storage/device/space_pool.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Keeps a store's capacity at the quota that its pool advises. The quota changes only on the
// store's thread, so the rest of the engine and its callers never race with another shard.
class PoolMember {
 public:
  class Owner {
   public:
    // Starts a checkpoint if the store has anything to write or to merge.
    virtual void end_generation_early() = 0;

   protected:
    ~Owner() = default;
  };

  // The quota that `state` needs, and that a crash or a dropped log batch could make it need.
  static std::uint64_t compute_min_quota(const StoreState& state);

  // Requires that `pool` has all of its shards.
  PoolMember(Runtime& runtime, std::shared_ptr<SpacePool> pool, std::size_t index,
             StoreState& state, Owner& owner);

  void set_handlers(PoolHandlers handlers) { handlers_ = std::move(handlers); }
  // Returns whether `byte_count` bytes are not free yet, but other shards can provide them.
  bool request_free_bytes(std::uint64_t byte_count);
  // Whether the disk has that much provisioned space, if this shard evicts what it can.
  bool can_provision(std::uint64_t byte_count);
  // Tells the other shards, and learns how much of the provisioned capacity they leave.
  void publish_provisioned_bytes(std::uint64_t claimed_bytes);
  void withdraw_requests();
  void mark_request_abandoned() { has_abandoned_request_ = true; }
  [[nodiscard]] bool has_abandoned_request() const { return has_abandoned_request_; }
  [[nodiscard]] bool is_awaiting_space() const { return is_awaiting_space_; }
  void set_aside_bytes(std::uint64_t byte_count) { set_aside_bytes_ = byte_count; }
  void set_trimmed_space(TrimmedSpace space) { trimmed_ = space; }
  void request_cache_eviction(std::uint64_t byte_count);
  std::uint64_t publish_demand(VolumeId id, SpaceDemand demand) {
    return pool_->publish_demand(index_, id, demand);
  }
  [[nodiscard]] const DiskSpace& get_disk_space() const { return disk_space_; }
  // Call it between a checkpoint and the next one.
  void finish_checkpoint() { update_quota(/*may_shrink=*/true); }
  // Call after an allocation, which may end the request and be deleted before the next step.
  void update_request();

 private:
  [[nodiscard]] std::uint64_t get_committed_count() const;
  [[nodiscard]] SpacePool::Usage describe_usage() const;
  SpacePool::Advice update_quota(bool may_shrink);
  void update_evictable_space();
  void run_step();

  Runtime& runtime_;
  std::shared_ptr<SpacePool> pool_;
  std::size_t index_;
  StoreState& state_;
  Owner& owner_;
  PoolHandlers handlers_;
  std::uint64_t quota_;
  std::uint64_t reported_quota_ = 0;  // To the handlers.
  std::uint64_t requested_quota_ = 0;
  std::uint64_t last_committed_count_ = 0;
  Time request_expires_at_;
  bool is_awaiting_space_ = false;  // Until the allocations are retried.
  bool has_abandoned_request_ = false;
  std::uint64_t set_aside_bytes_ = 0;
  std::uint64_t cache_eviction_bytes_ = 0;
  Time cache_eviction_expires_at_;
  EvictableSpace evictable_;
  TrimmedSpace trimmed_;
  std::uint64_t described_exempt_bytes_ = 0;  // Catalog::get_exempt_bytes() as of `evictable_`.
  DiskSpace disk_space_;
  Timer timer_;
};

}  // namespace bulkhead::storage
