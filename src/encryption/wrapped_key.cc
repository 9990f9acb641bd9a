#include "encryption/wrapped_key.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <vector>

#include "protocol/config_limits.h"

namespace bulkhead {

std::string format_wrapping_key(const pb::WrappedKey& key) {
  if (key.provider() == pb::WrappedKey::VAULT)
    return fmt::format("vault:v{}", key.wrapping_key_version());
  return fmt::format("file:{:08x}", key.wrapping_key_version());
}

std::string format_wrapped_key(const pb::WrappedKey& key) {
  return fmt::format("{}:{:016x}:{}", format_wrapping_key(key), key.data_key_id(),
                     absl::Base64Escape(key.ciphertext()));
}

Result<pb::WrappedKey> parse_wrapped_key(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ':');
  pb::WrappedKey key;
  std::uint32_t version = 0;
  std::uint64_t data_key_id = 0;
  if (fields.size() == 4 &&
      (fields[0] == "vault" ? absl::SimpleAtoi(absl::StripPrefix(fields[1], "v"), &version)
                            : absl::SimpleHexAtoi(fields[1], &version)) &&
      absl::SimpleHexAtoi(fields[2], &data_key_id) && data_key_id != 0 &&
      absl::Base64Unescape(fields[3], key.mutable_ciphertext()) && !key.ciphertext().empty() &&
      key.ciphertext().size() <= kMaxWrappedKeySize) {
    key.set_provider(fields[0] == "vault" ? pb::WrappedKey::VAULT : pb::WrappedKey::KEY_FILE);
    key.set_wrapping_key_version(version);
    key.set_data_key_id(data_key_id);
    if (format_wrapped_key(key) == text) return key;
  }
  return absl::InvalidArgumentError(
      "wrapped_key is invalid; pass that of the backup or the volume unchanged");
}

}  // namespace bulkhead
