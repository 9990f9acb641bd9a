#include "recovery/piece_compressor.h"

#include <zstd.h>

#include <utility>

#include "storage/store.h"

namespace bulkhead {
namespace {

constexpr int kCompressionLevel = 1;
// A piece that does not shrink by an eighth is followed by this many that are not tried.
constexpr int kSkippedPieceCount = 7;

}  // namespace

std::optional<Buffer> PieceCompressor::try_compress(const Buffer& payload) {
  if (payload.empty() || !std::exchange(has_waited_, false)) return std::nullopt;
  if (skip_count_ > 0) {
    --skip_count_;
    return std::nullopt;
  }
  Buffer output = Buffer::allocate(payload.size() - payload.size() / 8);
  const std::size_t size = ZSTD_compress(output.data(), output.size(), payload.data(),
                                         payload.size(), kCompressionLevel);
  if (ZSTD_isError(size) == 0) return output.slice(0, size);
  skip_count_ = kSkippedPieceCount;
  return std::nullopt;
}

std::optional<Buffer> decompress_piece(const Buffer& payload, std::uint64_t size) {
  if (size == 0 || size > kChunkSize) return std::nullopt;
  Buffer output = Buffer::allocate(size);
  if (ZSTD_decompress(output.data(), size, payload.data(), payload.size()) != size)
    return std::nullopt;
  return output;
}

}  // namespace bulkhead
