#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "common/types.h"

namespace bulkhead::load {

// Checks that each block of a volume is a linearizable register. Writes to a block apply in the
// order of submission, so its versions only grow: a read must return a version that was submitted
// before the read ended, and is no older than any that was acknowledged or read before it began.
// Ranges are whole blocks.
class VolumeChecker {
 public:
  using Versions = absl::InlinedVector<std::uint32_t, 4>;  // One per block of a range.

  // Before this run a block holds zeros or a block of an earlier run. The first
  // `prefilled_size` bytes were written by an earlier run, so they must not read as zeros.
  VolumeChecker(std::uint64_t volume_key, std::uint64_t run_id, std::uint64_t prefilled_size)
      : volume_key_(volume_key), run_id_(run_id), prefilled_size_(prefilled_size) {}

  // Returns the data for the next `length` bytes of a fill from offset 0, which costs no memory
  // per block. All of the fill must be acknowledged before any other request begins.
  Buffer extend_fill(std::uint64_t length);

  // Returns the data to write, and sets `versions` for end_write().
  Buffer begin_write(ByteRange range, Versions& versions);
  void end_write(ByteRange range, const Versions& versions);
  // Returns the oldest versions that the read may return, for end_read().
  [[nodiscard]] Versions begin_read(ByteRange range) const;
  Status end_read(ByteRange range, const Versions& minimum_versions, const Buffer& data);

  [[nodiscard]] bool has_unacknowledged_write(ByteRange range) const;
  // Everything known to be written, in order, in ranges of at most kMaxIoSize.
  [[nodiscard]] std::vector<ByteRange> list_written_ranges() const;

 private:
  // Version 0 is the content before this run.
  struct BlockState {
    std::uint32_t submitted = 0;
    std::uint32_t acknowledged = 0;
    std::uint32_t visible = 0;  // Acknowledged or read.
  };

  [[nodiscard]] BlockState get_state(std::uint64_t block_index) const;
  [[nodiscard]] Result<std::uint64_t> read_version(std::uint64_t block_index,
                                                   std::span<const std::uint8_t> block) const;

  std::uint64_t volume_key_;
  std::uint64_t run_id_;
  std::uint64_t prefilled_size_;
  std::uint64_t filled_size_ = 0;
  absl::flat_hash_map<std::uint32_t, BlockState> blocks_;
};

}  // namespace bulkhead::load
