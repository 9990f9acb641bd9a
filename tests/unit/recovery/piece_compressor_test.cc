#include "recovery/piece_compressor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "storage/store.h"

namespace bulkhead {
namespace {

std::optional<Buffer> compress_after_wait(PieceCompressor& compressor, const std::string& data) {
  compressor.note_bandwidth_wait();
  return compressor.try_compress(Buffer::copy_from(data));
}

TEST(PieceCompressorTest, CompressesOnlyAfterAWaitForBandwidth) {
  const std::string data(kChunkSize, 'a');
  PieceCompressor compressor;
  const Buffer compressed = compress_after_wait(compressor, data).value_or(Buffer());
  EXPECT_EQ(decompress_piece(compressed, kChunkSize).value_or(Buffer()).as_string_view(), data);
  EXPECT_FALSE(compressor.try_compress(Buffer::copy_from(data)));
}

TEST(PieceCompressorTest, PausesAfterRandomData) {
  std::string data(kBlockSize, 0);
  std::ranges::generate(
      data, [random = std::mt19937(1)]() mutable { return static_cast<char>(random()); });
  PieceCompressor compressor;
  EXPECT_FALSE(compress_after_wait(compressor, data));
  int skipped_count = 0;
  while (skipped_count < 100 && !compress_after_wait(compressor, std::string(kBlockSize, 'a')))
    ++skipped_count;
  EXPECT_EQ(skipped_count, 7);
}

TEST(PieceCompressorTest, RejectsAWrongSizeAndTruncatedInput) {
  PieceCompressor compressor;
  const Buffer compressed =
      compress_after_wait(compressor, std::string(2 * kBlockSize, 'a')).value_or(Buffer());
  ASSERT_TRUE(decompress_piece(compressed, 2 * kBlockSize));
  for (const std::uint64_t size : {std::uint64_t{0}, kBlockSize, 3 * kBlockSize, kMaxVolumeSize}) {
    EXPECT_FALSE(decompress_piece(compressed, size)) << size;
  }
  EXPECT_FALSE(decompress_piece(compressed.slice(0, compressed.size() - 1), 2 * kBlockSize));
}

}  // namespace
}  // namespace bulkhead
