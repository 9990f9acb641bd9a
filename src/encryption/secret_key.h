#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace bulkhead {

// The compiler cannot remove it.
void wipe_memory(std::span<std::uint8_t> bytes);
void fill_with_random_bytes(std::span<std::uint8_t> bytes);

// Key material, which is overwritten when it goes out of scope.
template <std::size_t kSize>
class SecretKey {
 public:
  SecretKey() = default;
  SecretKey(const SecretKey&) = default;
  SecretKey& operator=(const SecretKey&) = default;
  ~SecretKey() { wipe_memory(bytes_); }

  static SecretKey generate() {
    SecretKey key;
    fill_with_random_bytes(key.bytes_);
    return key;
  }
  // Empty unless `bytes` has the right size.
  static std::optional<SecretKey> copy_from(std::string_view bytes) {
    if (bytes.size() != kSize) return std::nullopt;
    SecretKey key;
    bytes.copy(reinterpret_cast<char*>(key.data()), kSize);
    return key;
  }

  [[nodiscard]] std::uint8_t* data() { return bytes_.data(); }
  [[nodiscard]] const std::uint8_t* data() const { return bytes_.data(); }
  [[nodiscard]] static constexpr std::size_t size() { return kSize; }
  [[nodiscard]] std::string_view as_string_view() const {
    return {reinterpret_cast<const char*>(data()), kSize};
  }

 private:
  std::array<std::uint8_t, kSize> bytes_{};
};

// The two AES-256 keys of XTS, in dm-crypt's order. A volume keeps it for life.
using DataKey = SecretKey<64>;

// See WrappedKey.data_key_id.
std::uint64_t compute_data_key_id(const DataKey& key);

}  // namespace bulkhead
