#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <cstdint>

#include "common/strong_integer.h"

namespace bulkhead {

// Unique within a zone and never reused. The API's volume id adds the zone and the cell.
using VolumeId = StrongInteger<struct VolumeIdTag>;
// A range of a volume with its own primary and mirror: all that storage and replication know.
using PairId = StrongInteger<struct PairIdTag>;
// The identity of one shard's disk, drawn at random when it is formatted. 0 means no node.
using NodeId = StrongInteger<struct NodeIdTag>;
// The version of a volume's (primary, mirror) pair. The first is 1.
using Epoch = StrongInteger<struct EpochTag>;
// The position of a write in its volume's history. The first is 1.
using Sequence = StrongInteger<struct SequenceTag>;
// Unique among the snapshots of a pair. 0 means the pair's current content, its head.
using SnapshotId = StrongInteger<struct SnapshotIdTag>;

// A volume of the default layout has one pair, with the volume's id.
constexpr PairId get_pair_id(VolumeId volume_id) { return PairId(std::uint64_t{volume_id}); }
constexpr VolumeId get_volume_id(PairId pair_id) { return VolumeId(std::uint64_t{pair_id}); }

using Duration = std::chrono::nanoseconds;
// A reading of a monotonic clock that counts suspend. Not comparable between processes.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::system_clock::time_point;

using Callback = absl::AnyInvocable<void()>;

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;
inline constexpr std::uint64_t kTiB = 1024 * kGiB;

// The unit of atomicity and of checksums. Servers see only whole blocks.
inline constexpr std::uint64_t kBlockSize = 4 * kKiB;
// The largest read or write that a server accepts. The client library splits larger ones.
inline constexpr std::uint64_t kMaxIoSize = kMiB;
inline constexpr std::uint64_t kMaxVolumeSize = 16 * kTiB;

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  [[nodiscard]] std::uint64_t get_end() const { return offset + length; }
  [[nodiscard]] bool overlaps(const ByteRange& other) const {
    return offset < other.get_end() && other.offset < get_end();
  }
  bool operator==(const ByteRange&) const = default;
};

constexpr std::uint64_t round_down(std::uint64_t value, std::uint64_t unit) {
  return value - value % unit;
}
constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) {
  return round_down(value + unit - 1, unit);
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}
constexpr std::int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

}  // namespace bulkhead
