#include "encryption/secret_key.h"

#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <boost/endian/conversion.hpp>

#include "common/check.h"
#include "security/crypto.h"

namespace bulkhead {

void wipe_memory(std::span<std::uint8_t> bytes) { OPENSSL_cleanse(bytes.data(), bytes.size()); }

void fill_with_random_bytes(std::span<std::uint8_t> bytes) {
  BULKHEAD_CHECK(RAND_priv_bytes(bytes.data(), static_cast<int>(bytes.size())) == 1);
}

std::uint64_t compute_data_key_id(const DataKey& key) {
  const std::string digest = compute_hmac_sha256(key.as_string_view(), "bulkhead data key id");
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(digest.data())) | 1U;
}

}  // namespace bulkhead
