#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/status.h"
#include "storage/engine/extent_allocator.h"
#include "storage/store.h"

namespace bulkhead {

// The data area that the shards of one disk share ("The space pool" in docs/operating/disks.md).
// Each shard holds a *quota* of rows, and owns that many extents plus its part of the spare ones.
// Quotas are not stored: after a restart, each shard claims what its recovered state needs.
// Thread-safe.
class SpacePool {
 public:
  // In rows.
  struct Usage {
    std::uint64_t committed_count = 0;       // Reserved, pinned or stored by standbys.
    std::uint64_t evictable_count = 0;       // Of those.
    std::uint64_t requested_count = 0;       // What it wants to commit besides those.
    std::uint64_t set_aside_count = 0;       // Likewise, but it yields to every request.
    std::uint64_t cache_eviction_count = 0;  // See Store::request_cache_eviction().
    std::uint32_t eviction_rank = 0;         // See EvictableSpace.
  };
  struct Advice {
    std::uint64_t target_quota = 0;
    bool has_request = false;          // Any shard is waiting for space.
    bool should_evict = false;         // A request needs an eviction, and this shard's is the next.
    bool may_satisfy_request = false;  // Of this shard.
    std::uint64_t other_reserved_count = 0;  // Committed and not evictable, on the other shards.
    std::uint64_t other_set_aside_count = 0;
    std::uint64_t other_granted_count = 0;  // Requested, and within their quotas.
  };

  // Provisioned space needs no extents, so it has no quotas. In bytes.
  struct ProvisionedUsage {
    std::uint64_t reserved_bytes = 0;  // Provisioned or pinned, and not evictable.
    std::uint64_t claimed_bytes = 0;   // What a request or an allocation is about to add.
    std::uint64_t overcommitted_bytes = 0;
    TrimmedSpace trimmed = {};
  };

  explicit SpacePool(std::size_t shard_count) : shard_count_(shard_count) {}

  // Takes the used `extents` of a recovered shard, and marks all others as used in them. Returns
  // the shard's index. Fails if another shard uses one of them or the quotas exceed the capacity.
  Result<std::size_t> add_shard(const storage::Geometry& geometry, std::uint64_t quota,
                                storage::ExtentAllocator& extents);
  // The rest requires this, because a shard that is still recovering may use any extent.
  [[nodiscard]] bool has_all_shards() const;

  Advice report_usage(std::size_t index, const Usage& usage);
  // Moves the shard's quota towards `quota`, and free extents with it. Returns the new quota.
  std::uint64_t change_quota(std::size_t index, std::uint64_t quota,
                             storage::ExtentAllocator& extents);
  // Returns the sum of what the other shards have published.
  ProvisionedUsage publish_provisioned_usage(std::size_t index, ProvisionedUsage usage);
  // See Store::publish_demand().
  std::uint64_t publish_demand(std::size_t index, VolumeId id, SpaceDemand demand);

 private:
  struct Member {
    [[nodiscard]] bool is_request_granted() const {
      return usage.committed_count + usage.requested_count <= quota;
    }

    std::uint64_t quota = 0;
    std::uint64_t extent_count = 0;
    Usage usage;
    ProvisionedUsage provisioned = {};
    std::map<VolumeId, SpaceDemand> demands = {};
  };

  const std::size_t shard_count_;
  mutable std::mutex mutex_;
  storage::Geometry geometry_;
  std::optional<storage::IndexAllocator> extents_;  // Those that a shard owns are in use.
  std::uint64_t unassigned_row_count_ = 0;
  std::vector<Member> members_;
};

}  // namespace bulkhead
