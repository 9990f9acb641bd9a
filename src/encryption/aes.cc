#include "encryption/aes.h"

#include <gcrypt.h>

#include "common/check.h"

namespace bulkhead {

void AesHandleDeleter::operator()(gcry_cipher_handle* handle) const { gcry_cipher_close(handle); }

AesHandle open_aes(int mode, std::string_view key) {
  static const bool kIsInitialized = gcry_check_version(nullptr) != nullptr;
  BULKHEAD_CHECK(kIsInitialized);
  gcry_cipher_hd_t handle = nullptr;
  gcry_error_t error = gcry_cipher_open(&handle, GCRY_CIPHER_AES256, mode, 0);
  if (error == 0) error = gcry_cipher_setkey(handle, key.data(), key.size());
  BULKHEAD_CHECK(error == 0, "cannot open AES in mode {}: {}", mode, gcry_strerror(error));
  return AesHandle(handle);
}

}  // namespace bulkhead
