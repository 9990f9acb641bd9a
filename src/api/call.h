#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "api/backup_jobs.h"
#include "api/json_views.h"
#include "api/key_service.h"
#include "api/revocation_list.h"
#include "api/token.h"
#include "api/zone_client.h"
#include "http/message.h"

namespace bulkhead {

// What the calls of one API instance share.
struct ApiContext {
  Runtime& runtime;
  TokenKeys keys;
  ZoneClients zones;
  std::unique_ptr<RevocationList> revocations;
  std::unique_ptr<BackupJobs> backup_jobs;
  KeyService key_service;

  // Fails for an unknown zone, and for one whose revocations this instance has not read yet.
  Result<ZoneClient*> find_zone(std::string_view name);
  [[nodiscard]] std::vector<std::string> list_zone_names() const;
};

// A routed and authorized request.
struct RoutedCall {
  using Parameters = std::map<std::string, std::string, std::less<>>;

  ApiContext& context;
  HttpRequest request;
  Parameters path_parameters;
  Parameters query;
  TokenClaims claims;
  Time deadline;
  std::string idempotency_key;  // Empty if the caller sent none.
  std::string subject_id;       // The volume or token that the call created or changed.
  absl::AnyInvocable<void(RoutedCall&, Result<HttpResponse>)> on_finished;

  // Call one of these, once.
  void respond(const JsonView& body, int http_status = 200) {
    on_finished(*this, make_json_response(http_status, body));
  }
  void fail(const Status& error) { on_finished(*this, error); }

  [[nodiscard]] Result<ZoneClient*> find_path_zone() const;
  [[nodiscard]] Result<std::uint32_t> get_query_count(std::string_view key, std::uint32_t minimum,
                                                      std::uint32_t maximum,
                                                      std::uint32_t default_value) const;
  [[nodiscard]] Result<std::uint32_t> get_page_size() const;
  // Returns 0 if the query has no parameter `key`.
  [[nodiscard]] Result<std::uint64_t> get_query_revision(std::string_view key) const;
  // Has the caller's tenant, role and quota.
  [[nodiscard]] pb::ControllerRequest make_controller_request() const;
  // As above, with the query parameter `revision`.
  [[nodiscard]] Result<pb::ControllerRequest> make_zone_change_request() const;
  // Like make_controller_request(), but an operator acts for the tenant of the query parameter
  // `tenant`.
  [[nodiscard]] Result<pb::ControllerRequest> make_tenant_request() const;
  [[nodiscard]] CallTicket make_ticket(CallPriority priority = CallPriority::kNormal) const;
  // For one of several zones, so that a zone that hangs leaves time to report on the others.
  [[nodiscard]] CallTicket make_short_ticket() const;
};

using CallPointer = std::shared_ptr<RoutedCall>;

// Returns a completion that fails `call` with an error, and passes a reply to `on_reply`.
template <typename Function>
auto forward_errors(CallPointer call, Function on_reply) {
  return [call = std::move(call), on_reply = std::move(on_reply)](const auto& reply) mutable {
    reply.ok() ? on_reply(call, *reply) : call->fail(reply.status());
  };
}

// For a change that calls no zone. Otherwise a revoked token could use an instance that has just
// started.
Status check_revocations_are_known(const RoutedCall& call);
std::optional<std::string_view> find_bearer_token(const HttpRequest& request);

// Calls the zone's placement service, and responds with the recovery status that it returns.
void send_recovery_request(const CallPointer& call, ZoneClient& zone, pb::PlacementRequest request);

}  // namespace bulkhead
