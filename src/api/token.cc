#include "api/token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "common/files.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

// A token is the prefix, the claims, a dot and the HMAC of all that precedes the dot.
constexpr std::string_view kTokenPrefix = "bh1.";
constexpr std::size_t kKeySize = 32;
constexpr std::size_t kTokenIdSize = 12;

std::string compute_signature(const std::string& key, std::string_view signed_text) {
  return absl::WebSafeBase64Escape(compute_hmac_sha256(key, signed_text));
}

std::string encode_claims(const TokenClaims& claims) {
  nlohmann::json fields = {claims.id,
                           claims.tenant,
                           claims.is_operator,
                           std::chrono::system_clock::to_time_t(claims.expires_at),
                           claims.quota_volume_count,
                           claims.quota_size_bytes};
  // An API instance that cannot enforce these ceilings refuses the longer form.
  if (claims.quota_iops != 0 || claims.quota_bytes_per_second != 0) {
    fields.insert(fields.end(), {claims.quota_iops, claims.quota_bytes_per_second});
  }
  return absl::WebSafeBase64Escape(fields.dump());
}

Result<TokenClaims> decode_claims(std::string_view encoded) {
  std::string text;
  absl::WebSafeBase64Unescape({encoded.data(), encoded.size()}, &text);
  auto fields = nlohmann::json::parse(text, nullptr, false);
  if (fields.is_array() && fields.size() == 6) fields.insert(fields.end(), {0, 0});
  if (!fields.is_array() || fields.size() != 8 || !fields[0].is_string() ||
      !fields[1].is_string() || !fields[2].is_boolean() ||
      !std::all_of(fields.begin() + 3, fields.end(), std::mem_fn(&nlohmann::json::is_number))) {
    return absl::UnauthenticatedError("the token's claims are malformed");
  }
  return TokenClaims{.id = fields[0],
                     .tenant = fields[1],
                     .is_operator = fields[2],
                     .expires_at = std::chrono::system_clock::from_time_t(fields[3]),
                     .quota_volume_count = fields[4],
                     .quota_size_bytes = fields[5],
                     .quota_iops = fields[6],
                     .quota_bytes_per_second = fields[7]};
}

}  // namespace

Status check_tenant_role(const TokenClaims& claims) {
  if (claims.is_operator || claims.tenant != kOperatorTenant) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the tenant name '{}' is reserved for the operator role: choose another name",
                    kOperatorTenant);
}

std::string generate_token_id() {
  return absl::BytesToHexString(generate_random_bytes(kTokenIdSize));
}

std::string derive_token_id(const std::string& issuer_id, std::string_view request_text) {
  return absl::BytesToHexString(
      compute_hmac_sha256(issuer_id, request_text).substr(0, kTokenIdSize));
}

Status check_token_id(std::string_view id) {
  if (id.size() == 2 * kTokenIdSize && id.find_first_not_of("0123456789abcdef") == id.npos)
    return {};
  // The text is not quoted, because it may be a whole token.
  return make_error(StatusCode::kInvalidArgument, "a token id is {} lower-case hexadecimal digits",
                    2 * kTokenIdSize);
}

std::size_t find_token(std::string_view text) {
  // The claims begin with `["`, which base64 encodes as "Wy".
  return text.find(std::string(kTokenPrefix) + "Wy");
}

std::string TokenKeys::generate_key() {
  return absl::BytesToHexString(generate_random_bytes(kKeySize));
}

Result<TokenKeys> TokenKeys::parse(std::string_view text) {
  std::vector<std::string> keys;
  int line_number = 0;
  for (absl::string_view line : absl::StrSplit(std::string(text), '\n')) {
    ++line_number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line.front() == '#') continue;
    if (line.size() != 2 * kKeySize || !std::ranges::all_of(line, absl::ascii_isxdigit)) {
      return make_error(StatusCode::kInvalidArgument,
                        "line {} is not {} hexadecimal digits; generate a key with "
                        "'openssl rand -hex {}'",
                        line_number, 2 * kKeySize, kKeySize);
    }
    keys.push_back(absl::HexStringToBytes(line));
  }
  if (keys.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "there is no key; generate one with 'openssl rand -hex {}'", kKeySize);
  }
  return TokenKeys(std::move(keys));
}

Result<TokenKeys> TokenKeys::load(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(text, read_secret_file(path));
  Result<TokenKeys> keys = parse(text);
  if (keys.ok()) return keys;
  return make_error(keys.status().code(), "token key file {}: {}", path.string(),
                    get_message(keys.status()));
}

Result<TokenKeys> TokenKeys::load_or_create(const std::filesystem::path& path) {
  Result<TokenKeys> keys = load(path);
  if (keys.status().code() != StatusCode::kNotFound) return keys;
  BULKHEAD_RETURN_IF_ERROR(write_file_atomically(path, generate_key() + "\n"));
  return load(path);
}

std::string TokenKeys::issue_token(const TokenClaims& claims) const {
  const std::string signed_text = std::string(kTokenPrefix) + encode_claims(claims);
  return signed_text + "." + compute_signature(keys_.front(), signed_text);
}

Result<TokenClaims> TokenKeys::verify_token(std::string_view token, WallTime now) const {
  const std::size_t dot_index = token.rfind('.');
  if (!token.starts_with(kTokenPrefix) || dot_index < kTokenPrefix.size()) {
    return make_error(StatusCode::kUnauthenticated,
                      "the token is not of the form {}CLAIMS.SIGNATURE", kTokenPrefix);
  }
  const std::string_view signed_text = token.substr(0, dot_index);
  const bool is_authentic = std::ranges::any_of(keys_, [&](const std::string& key) {
    return is_equal_in_constant_time(compute_signature(key, signed_text),
                                     token.substr(dot_index + 1));
  });
  if (!is_authentic) {
    return absl::UnauthenticatedError("the token is not signed by a current key of this region");
  }
  BULKHEAD_ASSIGN_OR_RETURN(claims, decode_claims(signed_text.substr(kTokenPrefix.size())));
  if (now >= claims.expires_at) {
    return make_error(StatusCode::kUnauthenticated, "token {} has expired", claims.id);
  }
  return std::move(claims);
}

}  // namespace bulkhead
