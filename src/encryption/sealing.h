#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "encryption/secret_key.h"

// libsodium's sealed boxes: anyone can seal a message to a public key, and only the holder of the
// private key can open it.
namespace bulkhead {

class PublicKey {
 public:
  // `text` is from SealingKey::format_public_key().
  static Result<PublicKey> parse(std::string_view text);

  [[nodiscard]] std::string seal_message(std::string_view message) const;

 private:
  std::array<std::uint8_t, 32> bytes_{};
};

// The private key of an agent, or of another program that attaches volumes.
class SealingKey {
 public:
  using Secret = SecretKey<32>;

  explicit SealingKey(const Secret& secret = Secret::generate());

  [[nodiscard]] const Secret& get_secret() const { return secret_; }
  // As the `public_key` of an attach call.
  [[nodiscard]] std::string format_public_key() const;
  // Both fail with FAILED_PRECONDITION if `sealed` is for another key, or damaged.
  [[nodiscard]] Result<std::string> open_message(std::string_view sealed) const;
  [[nodiscard]] Result<DataKey> open_data_key(std::string_view sealed) const;

 private:
  [[nodiscard]] Status open_into(std::string_view sealed, std::span<std::uint8_t> message) const;

  Secret secret_;
  std::array<std::uint8_t, 32> public_key_{};
};

}  // namespace bulkhead
