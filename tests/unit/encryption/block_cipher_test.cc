#include "encryption/block_cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <random>

#include "common/types.h"

namespace bulkhead {
namespace {

Buffer generate_bytes(std::size_t size, std::uint64_t seed) {
  Buffer data = Buffer::allocate(size);
  std::ranges::generate(data.as_span(), std::mt19937_64(seed));
  return data;
}

std::string encrypt_with_openssl(const DataKey& key, std::uint64_t block_index,
                                 const Buffer& block) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  std::array<std::uint8_t, 16> tweak{};
  boost::endian::store_little_u64(tweak.data(), 8 * block_index);
  const Buffer output = Buffer::allocate(kBlockSize);
  int size = 0;
  EXPECT_EQ(EVP_EncryptInit_ex(context.get(), EVP_aes_256_xts(), nullptr, key.data(), tweak.data()),
            1);
  EXPECT_EQ(EVP_EncryptUpdate(context.get(), output.data(), &size, block.data(), kBlockSize), 1);
  return std::string(output.as_string_view());
}

RC_GTEST_PROP(BlockCipherTest, MatchesOpenSslAtAnyOffsetOfAnySegment, (std::uint64_t seed)) {
  const DataKey key =
      DataKey::copy_from(generate_bytes(DataKey::size(), seed).as_string_view()).value();
  std::mt19937_64 random(seed);
  const std::uint64_t segment_block = random() % (kMaxVolumeSize / kBlockSize);
  const std::uint64_t first_block = random() % (kMaxVolumeSize / kBlockSize);
  const Buffer plaintext = generate_bytes((1 + random() % 4) * kBlockSize, seed + 1);
  const BlockCipher cipher = BlockCipher(key).make_segment_cipher(segment_block * kBlockSize);

  const Buffer ciphertext = cipher.encrypt_blocks(first_block * kBlockSize, plaintext);
  std::string expected;
  for (std::size_t index = 0; index < plaintext.size() / kBlockSize; ++index) {
    expected += encrypt_with_openssl(key, segment_block + first_block + index,
                                     plaintext.slice(index * kBlockSize, kBlockSize));
  }
  RC_ASSERT(ciphertext.as_string_view() == expected);
  RC_ASSERT(cipher.decrypt_blocks(first_block * kBlockSize, ciphertext).as_string_view() ==
            plaintext.as_string_view());
}

TEST(BlockCipherTest, OnlyAWholeStoredBlockOfZerosMeansZeros) {
  const BlockCipher cipher(DataKey::generate());
  const Buffer zeros = Buffer::allocate_zeroed(kBlockSize);
  EXPECT_NE(cipher.encrypt_blocks(0, zeros).as_string_view(), zeros.as_string_view());

  const Buffer stored = Buffer::allocate_zeroed(2 * kBlockSize);
  stored.as_span().back() = 1;
  const Buffer plaintext = cipher.decrypt_blocks(0, stored);
  EXPECT_EQ(plaintext.slice(0, kBlockSize).as_string_view(), zeros.as_string_view());
  EXPECT_EQ(
      cipher.encrypt_blocks(kBlockSize, plaintext.slice(kBlockSize, kBlockSize)).as_string_view(),
      stored.slice(kBlockSize, kBlockSize).as_string_view());
}

}  // namespace
}  // namespace bulkhead
