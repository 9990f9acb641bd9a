#include "security/crypto.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "common/check.h"

namespace bulkhead {
namespace {

const unsigned char* as_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.empty() ? "" : text.data());
}

unsigned char* as_writable_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

}  // namespace

std::string compute_sha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  BULKHEAD_CHECK(SHA256(as_bytes(data), data.size(), as_writable_bytes(digest)) != nullptr);
  return digest;
}

std::string compute_hmac_sha256(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  BULKHEAD_CHECK(HMAC(EVP_sha256(), as_bytes(key), static_cast<int>(key.size()), as_bytes(data),
                      data.size(), as_writable_bytes(digest), nullptr) != nullptr);
  return digest;
}

bool is_equal_in_constant_time(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string generate_random_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  BULKHEAD_CHECK(RAND_bytes(as_writable_bytes(bytes), static_cast<int>(size)) == 1);
  return bytes;
}

}  // namespace bulkhead
