#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "sim/world.h"

namespace bulkhead::sim {

// The unit that a power loss never tears.
inline constexpr std::size_t kSectorSize = 512;

// The sparse content and the faults of a block device. It outlives the processes that open it.
// Offsets and sizes are multiples of kBlockSize.
class Medium {
 public:
  using Block = std::array<std::uint8_t, kBlockSize>;
  // Null is a block of zeros.
  using BlockPointer = std::shared_ptr<const Block>;
  // Blocks by offset. Copies share the blocks, so an image is cheap.
  using Image = absl::btree_map<std::uint64_t, BlockPointer>;

  // May be changed at any time.
  struct Options {
    Latency latency{std::chrono::microseconds(20), std::chrono::microseconds(200)};
    Latency flush_latency{std::chrono::microseconds(100), std::chrono::microseconds(500)};
    double read_error_probability = 0;
    // A failed write leaves any mix of old and new sectors.
    double write_error_probability = 0;
    // A failed flush loses cached writes as a power loss does.
    double flush_error_probability = 0;
    // The write reports success, and lands at another offset.
    double misdirected_write_probability = 0;
    // A write below this offset is never misdirected, and none lands there.
    std::uint64_t min_misdirected_offset = 0;
    // Operations wait while this is set.
    bool is_hung = false;
    // Only flushes wait. Durable writes, which bypass the cache, go on.
    bool is_flush_hung = false;
    // Discarded blocks become zeros at once.
    bool can_discard = false;
    // Writes wait while this is set, as on a full file system.
    bool is_full = false;
  };
  struct Counters {
    std::uint64_t read_count = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t write_count = 0;
    std::uint64_t written_bytes = 0;
    std::uint64_t flush_count = 0;
    std::uint64_t discarded_bytes = 0;
  };

  Medium(World& world, std::uint64_t size) : random_(world.get_random().draw()), size_(size) {}

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  Options& get_options() { return options_; }
  Counters& get_counters() { return counters_; }

  // Sees each nonzero block when it becomes durable.
  void set_observer(std::function<void(const Block&)> observer) { observer_ = std::move(observer); }

  // Each cached sector keeps any content that it has had since it was last durable. Destroy the
  // SimDisk first, so that its writes in flight take part.
  void lose_power();
  // Flips one bit of the block.
  void corrupt_block(std::uint64_t offset);
  // Reads of the block fail until it is written.
  void make_unreadable(std::uint64_t offset) { unreadable_offsets_.insert(offset); }
  // Whether the block has a write that is not durable yet.
  [[nodiscard]] bool is_cached(std::uint64_t offset) const {
    return cached_blocks_.contains(offset);
  }
  // The offsets of the durable blocks that are not all zeros.
  [[nodiscard]] std::vector<std::uint64_t> list_written_offsets() const;
  // The durable content only: what a power loss is certain to leave.
  [[nodiscard]] const Image& get_image() const { return durable_blocks_; }
  // An empty image gives a new disk.
  void restore(Image image);

  // Immediate access, for SimDisk and for tests. read() is false if a block is unreadable.
  bool read(std::uint64_t offset, std::span<std::uint8_t> bytes) const;
  void write(std::uint64_t offset, std::span<const std::uint8_t> bytes, bool is_durable = true);
  // Caches a random subset of the sectors.
  void write_partially(std::uint64_t offset, std::span<const std::uint8_t> bytes);
  // flush(get_write_mark()) makes durable what was written before the mark was taken.
  [[nodiscard]] std::uint64_t get_write_mark() const { return write_mark_; }
  void flush(std::uint64_t write_mark);

 private:
  struct CachedVersion {
    std::uint64_t write_mark = 0;
    BlockPointer block;
  };

  [[nodiscard]] BlockPointer get_durable_block(std::uint64_t offset) const;
  [[nodiscard]] BlockPointer get_block(std::uint64_t offset) const;
  void set_durable_block(std::uint64_t offset, BlockPointer block);
  BlockPointer mix_sectors(const BlockPointer& old_block, const BlockPointer& new_block);

  Random random_;
  std::uint64_t size_;
  Options options_;
  Counters counters_;
  std::function<void(const Block&)> observer_;
  Image durable_blocks_;
  absl::btree_map<std::uint64_t, std::vector<CachedVersion>> cached_blocks_;
  absl::btree_set<std::uint64_t> unreadable_offsets_;
  std::uint64_t write_mark_ = 0;
};

}  // namespace bulkhead::sim
