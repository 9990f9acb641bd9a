#include "storage/engine/format.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>

#include "storage/engine/index_allocator.h"
#include "storage/engine/record.h"

namespace bulkhead::storage {
namespace {

TEST(FormatTest, ChecksumIsCrc32c) { EXPECT_EQ(compute_checksum("123456789"), 0xe3069283); }

// A block of `value` that ends in the CRC32C of its other bytes, as many file systems write them.
std::string make_self_checksummed_block(char value) {
  std::string block(kBlockSize - sizeof(Checksum), value);
  append_value(block, compute_checksum(block));
  return block;
}

TEST(FormatTest, BlockChecksumIsTheFoldedCrc64) {
  EXPECT_EQ(compute_block_checksum("123456789"), 0x0f509b44);
}

TEST(FormatTest, BlocksThatEndInTheirCrc32cHaveDifferentChecksums) {
  const std::string old_block = make_self_checksummed_block('a');
  const std::string new_block = make_self_checksummed_block('b');
  ASSERT_EQ(compute_checksum(old_block), compute_checksum(new_block));
  EXPECT_FALSE(verify_block(old_block, compute_block_checksum(new_block)));
  EXPECT_TRUE(verify_block(new_block, compute_block_checksum(new_block)));
  EXPECT_TRUE(verify_block(new_block, compute_checksum(new_block)));
}

// The checksum is linear, so the result holds for all contents, and for every pair of bits.
TEST(FormatTest, EveryBitOfABlockChangesItsChecksumDifferently) {
  std::string block(kBlockSize, 'a');
  std::set<Checksum> checksums{compute_block_checksum(block)};
  for (char& byte : block) {
    for (unsigned bit = 0; bit < 8; ++bit) {
      byte = static_cast<char>('a' ^ (1U << bit));
      checksums.insert(compute_block_checksum(block));
    }
    byte = 'a';
  }
  EXPECT_EQ(checksums.size(), 8 * kBlockSize + 1);
}

TEST(FormatTest, EveryCapacityHasAValidGeometry) {
  EXPECT_TRUE(rc::check([] {
    const std::uint64_t limit = kMaxCapacity >> *rc::gen::inRange(0, 40);
    const Geometry geometry = Geometry::compute(*rc::gen::inRange<std::uint64_t>(1, limit + 1));
    RC_ASSERT(geometry.is_valid());
    RC_ASSERT(geometry.get_replica_limit() ==
              std::min<std::uint64_t>(geometry.get_row_count(), 65536));
    const std::uint64_t overhead = geometry.get_disk_size() - geometry.capacity;
    RC_ASSERT(overhead <= 7 * kMiB + geometry.capacity / 1000 * 132);
    RC_ASSERT(overhead <= 3 * kGiB + geometry.capacity / 400);
    const auto decoded =
        decode_superblock(encode_superblock({.geometry = geometry}).as_string_view());
    RC_ASSERT(decoded.ok());
    RC_ASSERT(decoded->geometry.get_disk_size() == geometry.get_disk_size());
  }));
}

TEST(RecordTest, DecodesWhatItEncodesAndNoTruncation) {
  EXPECT_TRUE(
      rc::check([](std::uint64_t pair_id, std::uint64_t sequence, std::uint32_t first_block) {
        const auto block_count = *rc::gen::inRange<std::size_t>(0, kMaxIoSize / kBlockSize + 1);
        Record record{.type = RecordType::kWrite,
                      .pair_id = PairId(pair_id),
                      .range = {first_block * kBlockSize, block_count * kBlockSize},
                      .sequence = Sequence(sequence)};
        record.checksums.resize(block_count, *rc::gen::arbitrary<Checksum>());
        record.extents.resize(split_into_chunks(record.range).size(), kNoExtent);
        std::string encoded;
        encode_record(record, encoded);

        Decoder decoder(encoded);
        const std::optional<Record> decoded = decode_record(decoder);
        RC_ASSERT(decoded.has_value() && decoder.is_at_end());
        std::string encoded_again;
        encode_record(*decoded, encoded_again);
        RC_ASSERT(encoded_again == encoded);

        encoded.resize(*rc::gen::inRange<std::size_t>(0, encoded.size()));
        Decoder truncated(encoded);
        RC_ASSERT(!decode_record(truncated).has_value());
      }));
}

TEST(IndexAllocatorTest, AllocatesTheLowestFreeIndex) {
  EXPECT_TRUE(rc::check([](const std::vector<std::uint8_t>& released_indexes) {
    constexpr std::uint32_t kLimit = 256;
    IndexAllocator allocator(kLimit);
    for (std::uint32_t i = 0; i < kLimit; ++i) RC_ASSERT(allocator.allocate() == i);
    const std::set<std::uint32_t> free_indexes(released_indexes.begin(), released_indexes.end());
    for (const std::uint32_t index : free_indexes) allocator.release(index);
    for (const std::uint32_t index : free_indexes) RC_ASSERT(allocator.allocate() == index);
    RC_ASSERT(allocator.is_full());
    RC_ASSERT(!allocator.claim(0) && !allocator.claim(kLimit));
  }));
}

}  // namespace
}  // namespace bulkhead::storage
