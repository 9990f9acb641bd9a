#include "api/call.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

namespace bulkhead {
namespace {

constexpr Duration kShortTimeout = std::chrono::milliseconds(1500);
constexpr std::uint32_t kDefaultPageSize = 100;
constexpr std::uint32_t kMaxPageSize = 1000;

}  // namespace

Result<ZoneClient*> ApiContext::find_zone(std::string_view name) {
  const auto zone = zones.find(name);
  if (zone == zones.end()) {
    return make_error(StatusCode::kNotFound, "zone '{}' does not exist; the zones are {}", name,
                      fmt::join(list_zone_names(), ", "));
  }
  if (!revocations->has_read_zone(zone->first)) {
    return make_shed_error(
        StatusCode::kUnavailable,
        fmt::format("the controller of zone {} has not answered since this API instance started",
                    name));
  }
  return &zone->second;
}

std::vector<std::string> ApiContext::list_zone_names() const {
  std::vector<std::string> names;
  names.reserve(zones.size());
  for (const auto& [name, client] : zones) names.push_back(name);
  return names;
}

Result<ZoneClient*> RoutedCall::find_path_zone() const {
  return context.find_zone(path_parameters.at("zone"));
}

Result<std::uint32_t> RoutedCall::get_query_count(std::string_view key, std::uint32_t minimum,
                                                  std::uint32_t maximum,
                                                  std::uint32_t default_value) const {
  const auto parameter = query.find(key);
  if (parameter == query.end()) return default_value;
  std::uint32_t value = 0;
  if (absl::SimpleAtoi(parameter->second, &value) && value >= minimum && value <= maximum) {
    return value;
  }
  return make_error(StatusCode::kInvalidArgument, "{} is '{}', not an integer from {} to {}", key,
                    parameter->second, minimum, maximum);
}

Result<std::uint32_t> RoutedCall::get_page_size() const {
  return get_query_count("page_size", 1, kMaxPageSize, kDefaultPageSize);
}

Result<std::uint64_t> RoutedCall::get_query_revision(std::string_view key) const {
  const auto parameter = query.find(key);
  std::uint64_t revision = 0;
  if (parameter == query.end()) return revision;
  if (absl::SimpleHexAtoi(parameter->second, &revision) && revision != 0) return revision;
  return make_error(StatusCode::kInvalidArgument, "{0} is '{1}', not the field '{0}' of a response",
                    key, parameter->second);
}

pb::ControllerRequest RoutedCall::make_controller_request() const {
  pb::ControllerRequest result;
  result.set_tenant(claims.tenant);
  result.set_is_operator(claims.is_operator);
  result.set_supports_encryption(true);
  result.mutable_quota()->set_volume_count(claims.quota_volume_count);
  result.mutable_quota()->set_size_bytes(claims.quota_size_bytes);
  pb::IoLimits& ceilings = *result.mutable_quota()->mutable_limit_ceilings();
  ceilings.set_iops(claims.quota_iops);
  ceilings.set_bytes_per_second(claims.quota_bytes_per_second);
  if (request.method != "GET") {
    // The request is resent after a reconnection, so it needs a key in any case.
    result.set_idempotency_key(idempotency_key.empty()
                                   ? fmt::format("{:016x}", context.runtime.get_random())
                                   : idempotency_key);
    result.set_is_key_generated(idempotency_key.empty());
  }
  return result;
}

Result<pb::ControllerRequest> RoutedCall::make_zone_change_request() const {
  BULKHEAD_ASSIGN_OR_RETURN(revision, get_query_revision("revision"));
  pb::ControllerRequest result = make_controller_request();
  result.set_revision(revision);
  return result;
}

Result<pb::ControllerRequest> RoutedCall::make_tenant_request() const {
  pb::ControllerRequest result = make_controller_request();
  const auto tenant = query.find("tenant");
  if (tenant == query.end() || tenant->second == claims.tenant) return result;
  if (!claims.is_operator) {
    return absl::PermissionDeniedError("only an operator may act for another tenant");
  }
  // More likely an unset variable than a request for the operator's own volumes.
  if (tenant->second.empty()) return absl::InvalidArgumentError("tenant is empty");
  result.set_tenant(tenant->second);
  result.clear_quota();
  return result;
}

CallTicket RoutedCall::make_ticket(CallPriority priority) const {
  return {claims.tenant, priority, deadline, claims.is_operator};
}

CallTicket RoutedCall::make_short_ticket() const {
  CallTicket ticket = make_ticket();
  ticket.deadline = std::min(deadline, context.runtime.get_time() + kShortTimeout);
  return ticket;
}

Status check_revocations_are_known(const RoutedCall& call) {
  if (call.context.revocations->has_read_most_zones()) return {};
  return make_shed_error(StatusCode::kUnavailable,
                         "most zones have not answered since this API instance started");
}

std::optional<std::string_view> find_bearer_token(const HttpRequest& request) {
  constexpr absl::string_view kScheme = "Bearer ";
  const std::string_view header = find_header(request.headers, "Authorization").value_or("");
  if (!absl::StartsWithIgnoreCase({header.data(), header.size()}, kScheme)) return std::nullopt;
  return header.substr(kScheme.size());
}

void send_recovery_request(const CallPointer& call, ZoneClient& zone,
                           pb::PlacementRequest request) {
  const Result<std::uint64_t> revision = call->get_query_revision("settings_revision");
  if (!revision.ok()) return call->fail(revision.status());
  request.set_settings_revision(*revision);
  const CallTicket ticket = request.has_get_recovery_status()
                                ? call->make_short_ticket()
                                : call->make_ticket(CallPriority::kHigh);
  zone.call_placement(
      std::move(request), ticket,
      forward_errors(call, [&zone](const CallPointer& call, const pb::PlacementReply& reply) {
        call->respond(render_recovery_status(zone.get_name(), reply.recovery_status()));
      }));
}

}  // namespace bulkhead
