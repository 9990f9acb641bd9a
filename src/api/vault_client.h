#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "common/config_reader.h"
#include "encryption/secret_key.h"
#include "http/client.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

struct VaultConfig {
  std::string address;            // HOST:PORT
  std::filesystem::path ca_path;  // Empty without TLS.
  std::filesystem::path token_path;
  std::string mount;
  std::string key_prefix;
};

VaultConfig read_vault_config(ConfigReader& config, const std::string& table);

using WrapCallback = absl::AnyInvocable<void(Result<pb::WrappedKey>)>;
using UnwrapCallback = absl::AnyInvocable<void(Result<DataKey>)>;

// Vault's transit engine, with one key for each tenant. Vault creates it on the first wrap. A call
// fails with FAILED_PRECONDITION if the key is gone, and with UNAVAILABLE if Vault cannot be used.
class VaultClient {
 public:
  static Result<std::unique_ptr<VaultClient>> create(EventLoop& loop, VaultConfig config);
  VaultClient(EventLoop& loop, VaultConfig config, std::shared_ptr<TlsContext> tls);

  // The callbacks may run before the call returns.
  void wrap_key(const std::string& tenant, const DataKey& key, Duration timeout,
                WrapCallback on_done);
  void unwrap_key(const std::string& tenant, const pb::WrappedKey& wrapped, Duration timeout,
                  UnwrapCallback on_done);

 private:
  // `on_done` receives the reply's field `data.FIELD`.
  void call_transit(const char* operation, const std::string& tenant, const nlohmann::json& body,
                    const char* field, Duration timeout,
                    absl::AnyInvocable<void(Result<std::string>)> on_done);
  [[nodiscard]] Result<std::string> read_reply(const Result<HttpResponse>& response,
                                               const std::string& key_name,
                                               const char* field) const;

  VaultConfig config_;
  HttpClient client_;
  std::size_t pending_count_ = 0;
  std::map<std::string, std::size_t> pending_counts_;  // By tenant.
};

}  // namespace bulkhead
