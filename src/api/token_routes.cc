// Issues and revokes tokens.

#include "api/json_reader.h"
#include "api/router.h"
#include "common/names.h"
#include "protocol/revocation_limits.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kSecondsPerDay = 86'400;
constexpr std::uint64_t kDefaultLifetimeSeconds = 30 * kSecondsPerDay;
constexpr std::uint64_t kMaxLifetimeSeconds = 3650 * kSecondsPerDay;
// About 5% of a zone of 600 servers, so that one tenant cannot fill it.
constexpr std::uint64_t kDefaultQuotaVolumeCount = 5000;
constexpr std::uint64_t kDefaultQuotaSize = 32 * kTiB;

// The API stores no tokens. All repetitions of a call get one id, so one revocation also ends a
// token whose response was lost.
std::string choose_token_id(const RoutedCall& call, const TokenClaims& claims,
                            std::uint64_t lifetime_seconds) {
  if (call.idempotency_key.empty()) return generate_token_id();
  return derive_token_id(call.claims.id, fmt::format("{} {} {}", render_claims(claims).dump(),
                                                     lifetime_seconds, call.idempotency_key));
}

Result<TokenClaims> read_claims(const RoutedCall& call) {
  JsonReader body = JsonReader::parse(call.request.body);
  TokenClaims claims{.tenant = body.get_string("tenant")};
  body.record_error(check_name("tenant", claims.tenant));
  const std::string role = body.get_string("role", "tenant");
  const std::uint64_t lifetime_seconds =
      body.get_count("lifetime_seconds", kDefaultLifetimeSeconds);
  claims.is_operator = role == "operator";
  if (!claims.is_operator) {
    claims.quota_volume_count = kDefaultQuotaVolumeCount;
    claims.quota_size_bytes = kDefaultQuotaSize;
  }
  if (body.has_field("quota")) {
    JsonReader quota = body.get_object("quota");
    claims.quota_volume_count = quota.get_count("volume_count", claims.quota_volume_count);
    claims.quota_size_bytes = quota.get_count("size_bytes", claims.quota_size_bytes);
    claims.quota_iops = quota.get_count("iops", 0);
    claims.quota_bytes_per_second = quota.get_count("bytes_per_second", 0);
    body.record_error(quota.finish());
  }
  BULKHEAD_RETURN_IF_ERROR(body.finish());

  if (role != "tenant" && role != "operator") {
    return make_error(StatusCode::kInvalidArgument, "role is '{}', not tenant or operator", role);
  }
  BULKHEAD_RETURN_IF_ERROR(check_tenant_role(claims));
  if (lifetime_seconds == 0 || lifetime_seconds > kMaxLifetimeSeconds) {
    return make_error(StatusCode::kInvalidArgument, "lifetime_seconds is {}, not from 1 to {}",
                      lifetime_seconds, kMaxLifetimeSeconds);
  }
  claims.id = choose_token_id(call, claims, lifetime_seconds);
  claims.expires_at =
      std::chrono::ceil<std::chrono::seconds>(call.context.runtime.get_wall_time()) +
      std::chrono::seconds(lifetime_seconds);
  return claims;
}

Status issue_token(const CallPointer& call) {
  BULKHEAD_RETURN_IF_ERROR(check_revocations_are_known(*call));
  BULKHEAD_ASSIGN_OR_RETURN(claims, read_claims(*call));
  call->subject_id = claims.id;
  call->respond(
      {{"token", call->context.keys.issue_token(claims)}, {"claims", render_claims(claims)}}, 201);
  return {};
}

Status show_own_token(const CallPointer& call) {
  call->respond(render_claims(call->claims));
  return {};
}

Status explain_unstored_revocation(const ApiContext& context) {
  if (!std::ranges::all_of(context.zones, [&](const auto& zone) {
        return context.revocations->is_zone_full(zone.first);
      })) {
    return absl::DeadlineExceededError("no zone has stored the revocation yet");
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "every zone holds its limit of {} revoked tokens, so only this API instance "
                    "refuses the token: rotate the token key to end it everywhere",
                    kMaxRevocationCount);
}

Status revoke_token(const CallPointer& call) {
  BULKHEAD_RETURN_IF_ERROR(check_revocations_are_known(*call));
  const std::string& token_id = call->path_parameters.at("token_id");
  BULKHEAD_RETURN_IF_ERROR(check_token_id(token_id));
  call->subject_id = token_id;
  call->context.revocations->revoke_token(
      call->subject_id, [call](const std::vector<std::string>& pending_zones) {
        if (pending_zones.size() == call->context.zones.size()) {
          return call->fail(explain_unstored_revocation(call->context));
        }
        call->respond({{"id", call->subject_id}, {"pending_zones", pending_zones}});
      });
  return {};
}

}  // namespace

void add_token_routes(Router& router) {
  router.add_route({"POST", "/v1/tokens", Access::kOperator, issue_token});
  router.add_route({"GET", "/v1/tokens/self", Access::kTenant, show_own_token});
  router.add_route({"DELETE", "/v1/tokens/{token_id}", Access::kOperator, revoke_token});
}

}  // namespace bulkhead
