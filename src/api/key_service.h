#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "api/vault_client.h"
#include "encryption/key_file.h"

namespace bulkhead {

struct KeyProviderConfig {
  std::filesystem::path key_file;
  std::optional<VaultConfig> vault;
  std::optional<std::filesystem::path> state_directory;  // See retain_replaced_keys().
};

// The table `encryption` of the API's configuration.
KeyProviderConfig read_key_provider_config(ConfigReader& config);

// Wraps with Vault if it is configured, and otherwise with the key file. It rereads the file for
// each call, so the rotation or retirement of a key takes effect at once.
class KeyService {
 public:
  static Result<KeyService> create(EventLoop& loop, const KeyProviderConfig& config);

  // The callbacks may run before the call returns. The service must not move after its first call.
  void wrap_key(const KeyCall& call, const DataKey& key, WrapCallback on_done);
  // Never returns another key than the one that was wrapped.
  void unwrap_key(const KeyCall& call, const pb::WrappedKey& wrapped, UnwrapCallback on_done);

  // Notices a replacement of the key file.
  Result<KeyFile> load_key_file();

  [[nodiscard]] bool uses_vault() const { return vault_ != nullptr; }
  // The key that Vault has last wrapped for `tenant`, or null.
  [[nodiscard]] const pb::WrappedKey* find_last_vault_key(const std::string& tenant) const;
  [[nodiscard]] std::size_t count_replaced_keys() const {
    return replaced_keys_.list_versions().size();
  }
  // Why the provider could not be used for the last call. A missing key is no such error.
  [[nodiscard]] const Status& get_outage() const { return outage_; }
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_; }
  [[nodiscard]] std::uint64_t get_failed_call_count() const { return failed_call_count_; }

 private:
  template <typename Value>
  auto record_result(absl::AnyInvocable<void(Result<Value>)> on_done);

  std::filesystem::path key_file_;
  std::optional<std::filesystem::path> state_directory_;
  KeyFile replaced_keys_;
  Status retention_error_;
  std::unique_ptr<VaultClient> vault_;
  std::map<std::string, pb::WrappedKey> last_vault_keys_;  // By tenant.
  Status outage_;
  std::uint64_t call_count_ = 0;
  std::uint64_t failed_call_count_ = 0;
};

}  // namespace bulkhead
