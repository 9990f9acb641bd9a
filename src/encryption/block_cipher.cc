#include "encryption/block_cipher.h"

#include <gcrypt.h>

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "common/check.h"
#include "common/types.h"
#include "encryption/aes.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kTweakUnitSize = 512;  // dm-crypt counts in these at any sector size.

bool is_zero_block(const std::uint8_t* block) {
  return block[0] == 0 && std::memcmp(block, block + 1, kBlockSize - 1) == 0;
}

}  // namespace

BlockCipher::BlockCipher(const DataKey& key)
    : handle_(open_aes(GCRY_CIPHER_MODE_XTS, key.as_string_view())) {}

BlockCipher BlockCipher::make_segment_cipher(std::uint64_t segment_offset) const {
  BlockCipher cipher = *this;
  cipher.segment_offset_ = segment_offset;
  return cipher;
}

Buffer BlockCipher::encrypt_blocks(std::uint64_t offset, const Buffer& plaintext) const {
  return transform_blocks(Direction::kEncrypt, offset, plaintext);
}

Buffer BlockCipher::decrypt_blocks(std::uint64_t offset, const Buffer& ciphertext) const {
  return transform_blocks(Direction::kDecrypt, offset, ciphertext);
}

Buffer BlockCipher::transform_blocks(Direction direction, std::uint64_t offset,
                                     const Buffer& input) const {
  if (handle_ == nullptr || input.empty()) return input;
  BULKHEAD_CHECK(offset % kBlockSize == 0 && input.size() % kBlockSize == 0, "offset={} size={}",
                 offset, input.size());
  const auto transform =
      direction == Direction::kEncrypt ? gcry_cipher_encrypt : gcry_cipher_decrypt;
  Buffer output = Buffer::allocate(input.size());
  for (std::size_t position = 0; position < input.size(); position += kBlockSize) {
    const std::uint8_t* source = input.data() + position;
    std::uint8_t* target = output.data() + position;
    if (direction == Direction::kDecrypt && is_zero_block(source)) {
      std::memset(target, 0, kBlockSize);
      continue;
    }
    std::array<std::uint8_t, 16> tweak{};
    boost::endian::store_little_u64(tweak.data(),
                                    (segment_offset_ + offset + position) / kTweakUnitSize);
    gcry_error_t error = gcry_cipher_setiv(handle_.get(), tweak.data(), tweak.size());
    if (error == 0) error = transform(handle_.get(), target, kBlockSize, source, kBlockSize);
    BULKHEAD_CHECK(error == 0, "AES-XTS failed: {}", gcry_strerror(error));
  }
  return output;
}

}  // namespace bulkhead
