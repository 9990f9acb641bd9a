#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// What a token proves about its bearer.
struct TokenClaims {
  std::string id;  // Names the token in revocations and in the audit log. Not a secret.
  std::string tenant;
  bool is_operator = false;
  WallTime expires_at;
  // The tenant's limits in each zone. 0 means no limit.
  std::uint64_t quota_volume_count = 0;
  std::uint64_t quota_size_bytes = 0;
  // The ceilings of the I/O limits that the bearer gives to each volume. 0 means none.
  std::uint64_t quota_iops = 0;
  std::uint64_t quota_bytes_per_second = 0;

  bool operator==(const TokenClaims&) const = default;
};

// The tenant of the token that a deployment generates. It owns the operators' own volumes.
inline constexpr char kOperatorTenant[] = "operator";

// Fails for a tenant's token that would share the volumes of kOperatorTenant.
Status check_tenant_role(const TokenClaims& claims);

std::string generate_token_id();
// Equal for equal `request_text` from the holder of the token `issuer_id`, on every API instance.
std::string derive_token_id(const std::string& issuer_id, std::string_view request_text);
Status check_token_id(std::string_view id);
// The offset of the first token in `text`, or npos.
std::size_t find_token(std::string_view text);

// The keys that sign tokens, one per line of the key file. The first signs and all verify, so a
// key can be replaced without downtime.
class TokenKeys {
 public:
  // Returns a line for a key file.
  static std::string generate_key();
  static Result<TokenKeys> parse(std::string_view text);
  static Result<TokenKeys> load(const std::filesystem::path& path);
  // Creates the file, readable by its owner only, if it does not exist.
  static Result<TokenKeys> load_or_create(const std::filesystem::path& path);

  [[nodiscard]] std::string issue_token(const TokenClaims& claims) const;
  // Checks the signature and the expiry, but not revocation.
  [[nodiscard]] Result<TokenClaims> verify_token(std::string_view token, WallTime now) const;

  bool operator==(const TokenKeys&) const = default;

 private:
  explicit TokenKeys(std::vector<std::string> keys) : keys_(std::move(keys)) {}

  std::vector<std::string> keys_;
};

}  // namespace bulkhead
