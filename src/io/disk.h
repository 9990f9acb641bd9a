#pragma once

#include <cstdint>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// A block device with a volatile write cache. Offsets, sizes and buffer addresses are multiples
// of kBlockSize. Operations in flight complete in any order, from the event loop. On power loss,
// each 512-byte sector that was not made durable independently holds its old or its new content.
// Destroying the disk stops the callbacks.
class Disk {
 public:
  using Completion = absl::AnyInvocable<void(Status)>;
  enum class Durability { kCached, kDurable };

  virtual ~Disk() = default;

  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
  // Whether the processor copies the bytes, so that they cost more than the requests do.
  [[nodiscard]] virtual bool is_in_memory() const { return false; }
  // Fills `buffer`, which shares its bytes with the caller's copy.
  virtual void read(std::uint64_t offset, Buffer buffer, Completion completion) = 0;
  // Writes `buffers` contiguously. kDurable (O_DSYNC) covers this write only.
  virtual void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
                     Completion completion) = 0;
  // Makes durable every write that completed before this call.
  virtual void flush(Completion completion) = 0;

  // The rest is for a disk that takes space only for what is written, such as a sparse file.
  using DiscardCompletion = absl::AnyInvocable<void(Result<std::uint64_t>)>;
  [[nodiscard]] virtual bool can_discard() const { return false; }
  // Leaves the sorted `ranges` with unspecified content. One call is in flight at a time. The
  // result is the first offset after them that may take space, or kUnimplemented.
  // NOLINTNEXTLINE(performance-unnecessary-value-param)
  virtual void discard(std::vector<ByteRange> /*ranges*/, DiscardCompletion /*completion*/) {}
  // From now on, a write that finds no space is repeated until it does, instead of failing.
  virtual void enable_waiting_for_space() {}
  // Whether a write is waiting for space.
  [[nodiscard]] virtual bool is_full() const { return false; }
  // Reads what the file system of a sparse file has free. It never completes on another disk, or
  // after an error. One call is in flight at a time.
  using FreeBytesCompletion = absl::AnyInvocable<void(std::uint64_t)>;
  // NOLINTNEXTLINE(performance-unnecessary-value-param)
  virtual void read_free_bytes(FreeBytesCompletion /*completion*/) {}
};

}  // namespace bulkhead
