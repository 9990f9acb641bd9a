#pragma once

#include <cstdint>

#include "common/types.h"

namespace bulkhead {

// Keeps a hot volume from filling the queues that it shares with a node's other volumes: the log,
// the disk and the link to the mirror. While a volume with few requests is active on the node,
// every other volume's requests beyond a small window wait in that volume's own queue
// (journal/io-performance.md).
class NeighborGuard {
 public:
  // How long one request makes a volume count as light or hot.
  static constexpr Duration kActivityTimeout = std::chrono::milliseconds(100);
  // The window delays no request for longer, so it costs little on a slow path or after a stall.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(50);

  // Requests of one volume that have no reply yet.
  struct Load {
    std::size_t request_count = 0;
    std::uint64_t byte_count = 0;
  };

  // `load` includes the new request. `hot_until` is the volume's own state.
  void record_request(PairId id, Load load, Time& hot_until, Time now) {
    if (compute_cost(load) > kMaxLightCost) hot_until = now + kActivityTimeout;
    if (now < hot_until) return;
    if (id != last_light_id_) other_light_until_ = last_light_until_;
    last_light_id_ = id;
    last_light_until_ = now + kActivityTimeout;
  }

  [[nodiscard]] bool has_light_neighbor(PairId id, Time now) const {
    return now < (id == last_light_id_ ? other_light_until_ : last_light_until_);
  }

  // Whether a volume with `started` in the shared queues may add a request that arrived at
  // `arrived_at`, although it has a light neighbor.
  static bool fits_window(Load started, Time arrived_at, Time now) {
    return compute_cost(started) < kWindowCost || now - arrived_at >= kMaxDelay;
  }

 private:
  // A request takes a disk about as long as transferring this many more bytes.
  static constexpr std::uint64_t kRequestCost = 16 * kKiB;
  static constexpr std::uint64_t kMaxLightCost = 4 * (kRequestCost + 8 * kKiB);
  static constexpr std::uint64_t kWindowCost = 8 * (kRequestCost + kBlockSize);

  static std::uint64_t compute_cost(Load load) {
    return load.request_count * kRequestCost + load.byte_count;
  }

  PairId last_light_id_;
  Time last_light_until_;
  Time other_light_until_;  // Of the latest light volume but that one.
};

}  // namespace bulkhead
