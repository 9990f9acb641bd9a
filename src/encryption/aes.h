#pragma once

#include <memory>
#include <string_view>

struct gcry_cipher_handle;

namespace bulkhead {

struct AesHandleDeleter {
  void operator()(gcry_cipher_handle* handle) const;
};
using AesHandle = std::unique_ptr<gcry_cipher_handle, AesHandleDeleter>;

// libgcrypt's AES-256 in a GCRY_CIPHER_MODE_ constant's `mode`. Its XTS is twice as fast as that of
// OpenSSL 3.0.
AesHandle open_aes(int mode, std::string_view key);

}  // namespace bulkhead
