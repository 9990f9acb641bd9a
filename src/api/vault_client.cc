#include "api/vault_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include "api/errors.h"
#include "common/files.h"
#include "common/names.h"
#include "encryption/wrapped_key.h"
#include "io/address.h"
#include "security/tls_context.h"

namespace bulkhead {
namespace {

// A waiting call holds one of the API's connections, which calls that need no key share.
constexpr std::size_t kMaxPendingKeyCallCount = 1024;
constexpr std::size_t kMaxPendingKeyCallCountPerTenant = 256;
constexpr std::size_t kMaxVaultReplySize = 64 * kKiB;
constexpr std::size_t kMaxVaultTokenLength = 8 * kKiB;
constexpr std::size_t kMaxQuotedErrorLength = 200;

bool is_loopback_host(const std::string& host) {
  return host == "localhost" || host == "::1" ||
         (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string::npos);
}

// Read for each call, so that another program can renew it.
Result<std::string> read_vault_token(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(token, read_secret_file(path));
  absl::StripAsciiWhitespace(&token);
  BULKHEAD_RETURN_IF_ERROR(check_printable(path.string(), token, kMaxVaultTokenLength));
  return std::move(token);
}

// Empty unless `body` has a string at `pointer`.
std::string find_json_text(const std::string& body, const std::string& pointer) {
  const nlohmann::json reply = nlohmann::json::parse(body, nullptr, false);
  const nlohmann::json::json_pointer path(pointer);
  return reply.contains(path) && reply[path].is_string() ? reply[path].get<std::string>() : "";
}

}  // namespace

VaultConfig read_vault_config(ConfigReader& config, const std::string& table) {
  VaultConfig vault{.token_path = config.get_path(table + ".token_file"),
                    .mount = config.get_string(table + ".mount", "transit"),
                    .key_prefix = config.get_string(table + ".key_prefix", "bulkhead")};
  config.check_value(table + ".mount", check_name("mount", vault.mount));
  config.check_value(table + ".key_prefix", check_name("key_prefix", vault.key_prefix));
  const std::string url = absl::AsciiStrToLower(config.get_string(table + ".url"));
  absl::string_view address = absl::StripSuffix(url, "/");
  const bool has_tls = absl::ConsumePrefix(&address, "https://");
  const bool has_scheme = has_tls || absl::ConsumePrefix(&address, "http://");
  vault.address = std::string(address);
  const Result<HostPort> host_port = parse_host_port(vault.address);
  if (!has_scheme || !host_port.ok()) {
    config.reject_value(table + ".url", "expected https://HOST:PORT");
  } else if (!has_tls && !is_loopback_host(host_port->host)) {
    config.reject_value(table + ".url", "data keys pass through it, so only loopback may use http");
  }
  if (has_tls) {
    vault.ca_path = config.resolve_path(
        config.get_string(table + ".ca_bundle", "/etc/ssl/certs/ca-certificates.crt"));
  }
  return vault;
}

Result<std::unique_ptr<VaultClient>> VaultClient::create(EventLoop& loop, VaultConfig config) {
  Result<std::shared_ptr<TlsContext>> tls = nullptr;
  if (!config.ca_path.empty())
    tls = TlsContext::load({.ca = config.ca_path}, TlsContext::Reloading::kOnChange);
  BULKHEAD_RETURN_IF_ERROR(tls.status());
  return std::make_unique<VaultClient>(loop, std::move(config), *tls);
}

VaultClient::VaultClient(EventLoop& loop, VaultConfig config, std::shared_ptr<TlsContext> tls)
    : loop_(loop),
      config_(std::move(config)),
      client_options_{.connect = {.address = config_.address, .tls = std::move(tls)},
                      .max_body_size = kMaxVaultReplySize} {}

void VaultClient::wrap_key(const KeyCall& call, const DataKey& key, WrapCallback on_done) {
  auto on_reply = [data_key_id = compute_data_key_id(key),
                   on_done = std::move(on_done)](Result<std::string> text) mutable {
    if (!text.ok()) return on_done(text.status());
    // Vault's form is vault:vVERSION:BASE64.
    text->insert(text->rfind(':') + 1, fmt::format("{:016x}:", data_key_id));
    Result<pb::WrappedKey> wrapped = parse_wrapped_key(*text);
    if (wrapped.ok() && wrapped->provider() == pb::WrappedKey::VAULT) return on_done(wrapped);
    on_done(absl::FailedPreconditionError(
        "Vault's ciphertext has an unknown form; the tenant's key must be of type aes256-gcm96"));
  };
  call_transit("encrypt", call,
               {{"plaintext", absl::Base64Escape(std::string(key.as_string_view()))}}, "ciphertext",
               std::move(on_reply));
}

void VaultClient::unwrap_key(const KeyCall& call, const pb::WrappedKey& wrapped,
                             UnwrapCallback on_done) {
  auto on_reply = [on_done = std::move(on_done)](const Result<std::string>& text) mutable {
    if (!text.ok()) return on_done(text.status());
    std::string bytes;
    const std::optional<DataKey> key =
        absl::Base64Unescape(*text, &bytes) ? DataKey::copy_from(bytes) : std::nullopt;
    if (key) return on_done(*key);
    on_done(absl::FailedPreconditionError("what Vault has decrypted is not a data key"));
  };
  const std::string ciphertext =
      format_wrapping_key(wrapped) + ':' + absl::Base64Escape(wrapped.ciphertext());
  call_transit("decrypt", call, {{"ciphertext", ciphertext}}, "plaintext", std::move(on_reply));
}

void VaultClient::call_transit(const char* operation, const KeyCall& call,
                               const nlohmann::json& body, const char* field,
                               absl::AnyInvocable<void(Result<std::string>)> on_done) {
  const std::string& tenant = call.tenant;
  ZoneQueue& queue = queues_.try_emplace(call.zone, loop_, client_options_).first->second;
  const auto tenant_count = queue.pending_counts.find(tenant);
  if (queue.pending_count >= kMaxPendingKeyCallCount ||
      (tenant_count != queue.pending_counts.end() &&
       tenant_count->second >= kMaxPendingKeyCallCountPerTenant)) {
    return on_done(make_shed_error(StatusCode::kUnavailable, "too many calls wait for Vault"));
  }
  const Result<std::string> token = read_vault_token(config_.token_path);
  if (!token.ok()) {
    return on_done(
        make_error(StatusCode::kUnavailable, "no Vault token: {}", get_message(token.status())));
  }
  // A tenant's name may end with a character that a key's name must not end with.
  const std::string key_name = fmt::format("{}-{}-volumes", config_.key_prefix, tenant);
  ++queue.pending_count;
  ++queue.pending_counts[tenant];
  queue.client.send({.method = "POST",
                     .target = fmt::format("/v1/{}/{}/{}", config_.mount, operation,
                                           encode_url_component(key_name)),
                     .headers = {{"X-Vault-Token", *token}, {"Content-Type", "application/json"}},
                     .body = body.dump()},
                    call.timeout,
                    [this, &queue, tenant, key_name, field,
                     on_done = std::move(on_done)](const Result<HttpResponse>& response) mutable {
                      --queue.pending_count;
                      if (--queue.pending_counts.at(tenant) == 0)
                        queue.pending_counts.erase(tenant);
                      Result<std::string> reply = read_reply(response, key_name, field);
                      // A sealed node keeps its connections, while new ones reach its successor.
                      if (absl::IsUnavailable(reply.status()))
                        queue.client.close_idle_connections();
                      on_done(std::move(reply));
                    });
}

Result<std::string> VaultClient::read_reply(const Result<HttpResponse>& response,
                                            const std::string& key_name, const char* field) const {
  if (!response.ok()) {
    return make_error(StatusCode::kUnavailable, "Vault at {} does not answer: {}", config_.address,
                      get_message(response.status()));
  }
  std::string text = find_json_text(response->body, fmt::format("/data/{}", field));
  if (response->status == 200 && !text.empty()) return text;
  const std::string cause =
      find_json_text(response->body, "/errors/0").substr(0, kMaxQuotedErrorLength);
  if (response->status == 400) {
    return make_error(StatusCode::kFailedPrecondition,
                      "Vault's key {} cannot be used, and may have been destroyed: {:?}", key_name,
                      cause);
  }
  return make_error(StatusCode::kUnavailable, "Vault at {} answers with HTTP status {}: {:?}",
                    config_.address, response->status, cause);
}

}  // namespace bulkhead
