#include "encryption/sealing.h"

#include <absl/strings/escaping.h>
#include <sodium.h>

#include <algorithm>

#include "common/check.h"

namespace bulkhead {
namespace {

void initialize_sodium() {
  static const bool kIsInitialized = sodium_init() >= 0;
  BULKHEAD_CHECK(kIsInitialized);
}

}  // namespace

Result<PublicKey> PublicKey::parse(std::string_view text) {
  initialize_sodium();
  PublicKey key;
  std::size_t size = 0;
  const SealingKey::Secret scalar = SealingKey::Secret::generate();
  SealingKey::Secret product;
  // The multiplication refuses the points of low order, to which nothing can be sealed.
  if (sodium_hex2bin(key.bytes_.data(), key.bytes_.size(), text.data(), text.size(), nullptr, &size,
                     nullptr) == 0 &&
      size == key.bytes_.size() &&
      crypto_scalarmult(product.data(), scalar.data(), key.bytes_.data()) == 0) {
    return key;
  }
  return absl::InvalidArgumentError(
      "public_key is not an X25519 key in 64 hexadecimal digits; pass that of the agent's "
      "GET /v1/public-key");
}

std::string PublicKey::seal_message(std::string_view message) const {
  std::string sealed(message.size() + crypto_box_SEALBYTES, '\0');
  const int result = crypto_box_seal(reinterpret_cast<unsigned char*>(sealed.data()),
                                     reinterpret_cast<const unsigned char*>(message.data()),
                                     message.size(), bytes_.data());
  BULKHEAD_CHECK(result == 0);
  return sealed;
}

SealingKey::SealingKey(const Secret& secret) : secret_(secret) {
  initialize_sodium();
  const int result = crypto_scalarmult_base(public_key_.data(), secret_.data());
  BULKHEAD_CHECK(result == 0);
}

std::string SealingKey::format_public_key() const {
  return absl::BytesToHexString(
      {reinterpret_cast<const char*>(public_key_.data()), public_key_.size()});
}

Result<std::string> SealingKey::open_message(std::string_view sealed) const {
  std::string message(sealed.size() - std::min<std::size_t>(sealed.size(), crypto_box_SEALBYTES),
                      '\0');
  BULKHEAD_RETURN_IF_ERROR(
      open_into(sealed, {reinterpret_cast<std::uint8_t*>(message.data()), message.size()}));
  return message;
}

Result<DataKey> SealingKey::open_data_key(std::string_view sealed) const {
  DataKey key;
  BULKHEAD_RETURN_IF_ERROR(open_into(sealed, {key.data(), DataKey::size()}));
  return key;
}

Status SealingKey::open_into(std::string_view sealed, std::span<std::uint8_t> message) const {
  if (sealed.size() == message.size() + crypto_box_SEALBYTES &&
      crypto_box_seal_open(message.data(), reinterpret_cast<const unsigned char*>(sealed.data()),
                           sealed.size(), public_key_.data(), secret_.data()) == 0) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the attachment is damaged, or sealed to another key; attach again with "
                    "public_key {}",
                    format_public_key());
}

}  // namespace bulkhead
