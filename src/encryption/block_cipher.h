#pragma once

#include <cstdint>
#include <memory>

#include "common/buffer.h"
#include "encryption/secret_key.h"

struct gcry_cipher_handle;

namespace bulkhead {

// AES-256-XTS on 4 KiB blocks, as dm-crypt's aes-xts-plain64 with a sector size of 4096. A cipher
// and its copies share one context, so they belong to one thread.
class BlockCipher {
 public:
  // For a plaintext volume: it returns every buffer unchanged.
  BlockCipher() = default;
  explicit BlockCipher(const DataKey& key);

  // For a segment, whose offset 0 is at `segment_offset` in the volume.
  [[nodiscard]] BlockCipher make_segment_cipher(std::uint64_t segment_offset) const;

  // Both take whole blocks, and leave their argument unchanged.
  [[nodiscard]] Buffer encrypt_blocks(std::uint64_t offset, const Buffer& plaintext) const;
  // A stored block of zeros was never written or was trimmed, and stays zeros.
  [[nodiscard]] Buffer decrypt_blocks(std::uint64_t offset, const Buffer& ciphertext) const;

 private:
  enum class Direction { kEncrypt, kDecrypt };

  [[nodiscard]] Buffer transform_blocks(Direction direction, std::uint64_t offset,
                                        const Buffer& input) const;

  std::shared_ptr<gcry_cipher_handle> handle_;
  std::uint64_t segment_offset_ = 0;
};

}  // namespace bulkhead
