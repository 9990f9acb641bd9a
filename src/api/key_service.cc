#include "api/key_service.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "encryption/replaced_keys.h"

namespace bulkhead {

KeyProviderConfig read_key_provider_config(ConfigReader& config) {
  KeyProviderConfig result{
      .key_file = config.resolve_path(config.get_string("encryption.key_file", kKeyFileName))};
  if (config.has_key("encryption.vault"))
    result.vault = read_vault_config(config, "encryption.vault");
  return result;
}

Result<KeyService> KeyService::create(EventLoop& loop, const KeyProviderConfig& config) {
  KeyService service;
  service.key_file_ = config.key_file;
  service.state_directory_ = config.state_directory;
  if (!config.vault) return service;
  BULKHEAD_ASSIGN_OR_RETURN(vault, VaultClient::create(loop, *config.vault));
  service.vault_ = std::move(vault);
  return service;
}

Result<KeyFile> KeyService::load_key_file() {
  Result<KeyFile> file = KeyFile::load(key_file_);
  // Another API instance may have the file, and a client tries it after this error.
  if (!file.ok()) {
    return make_error(StatusCode::kUnavailable, "the key file cannot be used: {}",
                      get_message(file.status()));
  }
  if (!state_directory_) return file;
  Result<KeyFile> replaced = retain_replaced_keys(*state_directory_, *file);
  if (std::exchange(retention_error_, replaced.status()) != replaced.status() && !replaced.ok())
    spdlog::error("cannot keep a copy of the key file: {}", get_message(replaced.status()));
  if (!replaced.ok()) return file;
  if (replaced->list_versions().size() > count_replaced_keys()) {
    spdlog::error("{} has lost the wrapping keys {:08x}: append the lines of {} to it",
                  key_file_.string(), fmt::join(replaced->list_versions(), ", "),
                  (*state_directory_ / kReplacedKeyFileName).string());
  }
  replaced_keys_ = *std::move(replaced);
  return file;
}

const pb::WrappedKey* KeyService::find_last_vault_key(const std::string& tenant) const {
  const auto entry = last_vault_keys_.find(tenant);
  return entry != last_vault_keys_.end() ? &entry->second : nullptr;
}

template <typename Value>
auto KeyService::record_result(absl::AnyInvocable<void(Result<Value>)> on_done) {
  return [this, on_done = std::move(on_done)](Result<Value> result) mutable {
    const Status outage = absl::IsUnavailable(result.status()) ? result.status() : Status();
    // An outage is logged once.
    if (!result.ok() && (outage.ok() || outage_.ok()))
      spdlog::error("{}", get_message(result.status()));
    outage_ = outage;
    ++call_count_;
    failed_call_count_ += result.ok() ? 0 : 1;
    on_done(std::move(result));
  };
}

void KeyService::wrap_key(const KeyCall& call, const DataKey& key, WrapCallback on_done) {
  auto finish_call = record_result(std::move(on_done));
  if (vault_ != nullptr) {
    return vault_->wrap_key(call, key,
                            [this, tenant = call.tenant, finish_call = std::move(finish_call)](
                                Result<pb::WrappedKey> key) mutable {
                              if (key.ok()) last_vault_keys_[tenant] = *key;
                              finish_call(std::move(key));
                            });
  }
  const Result<KeyFile> file = load_key_file();
  file.ok() ? finish_call(file->wrap_key(call.tenant, key)) : finish_call(file.status());
}

void KeyService::unwrap_key(const KeyCall& call, const pb::WrappedKey& wrapped,
                            UnwrapCallback on_done) {
  auto check_key = [expected_id = wrapped.data_key_id(),
                    finish_call = record_result(std::move(on_done))](Result<DataKey> key) mutable {
    if (!key.ok() || compute_data_key_id(*key) == expected_id) return finish_call(std::move(key));
    finish_call(make_error(StatusCode::kFailedPrecondition,
                           "the wrapped key holds data key {:016x}, and the volume has {:016x}",
                           compute_data_key_id(*key), expected_id));
  };
  if (wrapped.provider() == pb::WrappedKey::KEY_FILE) {
    const Result<KeyFile> file = load_key_file();
    if (replaced_keys_.has_version(wrapped.wrapping_key_version()))
      return check_key(replaced_keys_.unwrap_key(call.tenant, wrapped));
    return check_key(file.ok() ? file->unwrap_key(call.tenant, wrapped) : file.status());
  }
  if (vault_ != nullptr) return vault_->unwrap_key(call, wrapped, std::move(check_key));
  check_key(absl::FailedPreconditionError(
      "Vault has wrapped the volume's key, and the API's configuration has no [encryption.vault]"));
}

}  // namespace bulkhead
