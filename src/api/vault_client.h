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

struct KeyCall {
  std::string zone;  // Selects the queue.
  std::string tenant;
  Duration timeout;
};

using WrapCallback = absl::AnyInvocable<void(Result<pb::WrappedKey>)>;
using UnwrapCallback = absl::AnyInvocable<void(Result<DataKey>)>;

// Vault's transit engine, with one key for each tenant. Vault creates it on the first wrap. A call
// fails with FAILED_PRECONDITION if the key is gone, and with UNAVAILABLE if Vault cannot be used.
class VaultClient {
 public:
  static Result<std::unique_ptr<VaultClient>> create(EventLoop& loop, VaultConfig config);
  VaultClient(EventLoop& loop, VaultConfig config, std::shared_ptr<TlsContext> tls);

  // The callbacks may run before the call returns.
  void wrap_key(const KeyCall& call, const DataKey& key, WrapCallback on_done);
  void unwrap_key(const KeyCall& call, const pb::WrappedKey& wrapped, UnwrapCallback on_done);

 private:
  // Zones share no connection and no limit, because a sick one's callers repeat their calls.
  struct ZoneQueue {
    ZoneQueue(EventLoop& loop, HttpClientOptions options) : client(loop, std::move(options)) {}

    HttpClient client;
    std::size_t pending_count = 0;
    std::map<std::string, std::size_t> pending_counts;  // By tenant.
  };

  // `on_done` receives the reply's field `data.FIELD`.
  void call_transit(const char* operation, const KeyCall& call, const nlohmann::json& body,
                    const char* field, absl::AnyInvocable<void(Result<std::string>)> on_done);
  [[nodiscard]] Result<std::string> read_reply(const Result<HttpResponse>& response,
                                               const std::string& key_name,
                                               const char* field) const;

  EventLoop& loop_;
  VaultConfig config_;
  HttpClientOptions client_options_;
  std::map<std::string, ZoneQueue> queues_;
};

}  // namespace bulkhead
