#pragma once

#include <optional>

#include "common/buffer.h"

namespace bulkhead {

// Compresses a copy's payloads with Zstandard when that pays: while the copy waits for bandwidth,
// so that the processor has time to spare, and while the data shrinks.
class PieceCompressor {
 public:
  void note_bandwidth_wait() { has_waited_ = true; }
  // Empty if `payload` should be sent as it is.
  std::optional<Buffer> try_compress(const Buffer& payload);

 private:
  bool has_waited_ = false;
  int skip_count_ = 0;
};

// Empty unless `payload` expands to exactly `size` bytes, which are at most one chunk.
std::optional<Buffer> decompress_piece(const Buffer& payload, std::uint64_t size);

}  // namespace bulkhead
