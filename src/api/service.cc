#include "api/service.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <limits>

#include "api/json_reader.h"
#include "common/injected_bug.h"
#include "common/names.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxIdempotencyKeyLength = 128;
constexpr std::size_t kMaxAuditedTextLength = 1024;
constexpr std::uint64_t kMaxRetryAfterSeconds = 4;

// The design that bulkheads replace: one pool of workers and one queue for all zones.
std::shared_ptr<CallGate> create_shared_worker_pool(Runtime& runtime) {
  constexpr std::size_t kWorkerCount = 256;
  constexpr std::size_t kUnlimited = std::numeric_limits<std::size_t>::max();
  return std::make_shared<CallGate>(
      runtime, "the worker pool",
      BulkheadOptions{.concurrency = {kWorkerCount, kWorkerCount, kWorkerCount},
                      .breaker = {.failure_threshold = kUnlimited},
                      .max_queue_length = kUnlimited,
                      .max_queue_delay = ApiService::kMaxTimeout});
}

bool is_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  const char* end = text.data() + text.size();
  for (const char* next = text.data(); next != end;) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, end))) return false;
  }
  return true;
}

// The parameters become protobuf strings, which a zone cannot parse unless they are UTF-8.
Status check_parameters_are_utf8(const RoutedCall::Parameters& parameters) {
  for (const auto& [key, value] : parameters) {
    if (is_utf8(value)) continue;
    return make_error(StatusCode::kInvalidArgument, "parameter '{}' is invalid: it is not UTF-8",
                      key);
  }
  return {};
}

Result<Duration> read_timeout(const HttpRequest& request) {
  const auto text = find_header(request.headers, "Bulkhead-Timeout-Ms");
  if (!text) return ApiService::kDefaultTimeout;
  std::uint32_t milliseconds = 0;
  if (!absl::SimpleAtoi({text->data(), text->size()}, &milliseconds) || milliseconds == 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "header Bulkhead-Timeout-Ms is '{}', not a positive integer", *text);
  }
  return std::min<Duration>(std::chrono::milliseconds(milliseconds), ApiService::kMaxTimeout);
}

// No valid request has a secret in its target or body, but one may have a token there by mistake.
std::string quote_request_text(const std::string& text) {
  return text.substr(0, std::min(kMaxAuditedTextLength, find_token(text)));
}

HttpResponse make_routing_error(const HttpRequest& request, const Router::Match& match) {
  if (match.other_methods.empty()) {
    return make_error_response(make_http_error(404, fmt::format("no path {}", request.target)));
  }
  HttpResponse response = make_error_response(
      make_http_error(405, fmt::format("{} does not allow {}", request.target, request.method)));
  response.headers.emplace_back("Allow", fmt::format("{}", fmt::join(match.other_methods, ", ")));
  return response;
}

}  // namespace

ApiService::ApiService(Runtime& runtime, Network& network, TokenKeys keys, ApiOptions options)
    : context_{runtime, std::move(keys)},
      pacer_(runtime, options.max_connection_count * 3 / 4),
      write_audit_record_(std::move(options.write_audit_record)) {
  const auto shared_gate =
      is_bug_injected("shared_worker_pool") ? create_shared_worker_pool(runtime) : nullptr;
  for (const ZoneAddresses& zone : options.zones) {
    context_.zones.try_emplace(zone.name, runtime, network, zone, shared_gate);
  }
  context_.revocations = std::make_unique<RevocationList>(runtime, context_.zones);
  context_.backup_jobs = std::make_unique<BackupJobs>(runtime, std::move(options.backups));
  context_.key_service = std::move(options.key_service);
  if (!context_.backup_jobs->list_store_names().empty()) {
    for (auto& [name, zone] : context_.zones)
      backup_claimers_.emplace_back(runtime, zone, *context_.backup_jobs, context_.keys);
  }
}

void ApiService::handle_request(HttpRequest request, HttpResponder responder) {
  Result<HttpTarget> target = parse_target(request.target);
  if (!target.ok()) return responder(make_error_response(to_api_error(target.status())));
  Router::Match match = router_.match_request(request.method, target->segments);
  if (!match.route) return responder(make_routing_error(request, match));

  const auto call = std::make_shared<RoutedCall>(RoutedCall{
      context_, std::move(request), std::move(match.path_parameters), std::move(target->query)});
  call->on_finished = [this, responder = std::move(responder)](
                          const RoutedCall& finished_call, Result<HttpResponse> result) mutable {
    finish_call(finished_call, std::move(result), std::move(responder));
  };
  if (const Status status = start_call(*match.route, call); !status.ok()) call->fail(status);
}

std::string ApiService::resolve_tenant(const HttpRequest& request) const {
  const Result<TokenClaims> claims = authenticate_request(request);
  return claims.ok() ? claims->tenant : "";
}

Status ApiService::start_call(const Route& route, const CallPointer& call) {
  if (route.access == Access::kPublic) return route.handle(call);

  BULKHEAD_ASSIGN_OR_RETURN(claims, authenticate_request(call->request));
  call->claims = std::move(claims);
  if (route.access == Access::kOperator && !call->claims.is_operator) {
    return make_error(StatusCode::kPermissionDenied, "{} {} requires an operator's token",
                      route.method, route.path);
  }
  for (const auto& [key, value] : call->query) {
    if (std::ranges::find(route.query_keys, key) != route.query_keys.end()) continue;
    return make_error(StatusCode::kInvalidArgument, "query parameter '{}' is unknown", key);
  }
  BULKHEAD_RETURN_IF_ERROR(check_parameters_are_utf8(call->path_parameters));
  BULKHEAD_RETURN_IF_ERROR(check_parameters_are_utf8(call->query));
  // An ignored field could be a guard, such as a revision, that the caller relies on.
  if (route.method == "GET" || route.method == "DELETE")
    BULKHEAD_RETURN_IF_ERROR(JsonReader::parse(call->request.body).finish());
  BULKHEAD_ASSIGN_OR_RETURN(timeout, read_timeout(call->request));
  const Time now = context_.runtime.get_time();
  call->deadline = call->request.received_at.value_or(now) + timeout;
  if (call->deadline <= now || call->request.is_abandoned) {
    return make_shed_error(StatusCode::kDeadlineExceeded,
                           "the request expired before this API instance could read it");
  }
  if (const auto key = find_header(call->request.headers, "Idempotency-Key")) {
    BULKHEAD_RETURN_IF_ERROR(check_printable("Idempotency-Key", *key, kMaxIdempotencyKeyLength));
    call->idempotency_key = *key;
  }
  return route.handle(call);
}

Result<TokenClaims> ApiService::authenticate_request(const HttpRequest& request) const {
  const std::optional<std::string_view> token = find_bearer_token(request);
  if (!token) return absl::UnauthenticatedError("the request has no bearer token");
  Result<TokenClaims> claims = context_.keys.verify_token(*token, context_.runtime.get_wall_time());
  if (!claims.ok()) return claims;
  if (context_.revocations->is_revoked(claims->id)) {
    return make_error(StatusCode::kUnauthenticated, "token {} is revoked", claims->id);
  }
  if (const Status status = check_tenant_role(*claims); !status.ok()) {
    return absl::UnauthenticatedError(status.message());
  }
  return claims;
}

void ApiService::finish_call(const RoutedCall& call, Result<HttpResponse> result,
                             HttpResponder responder) {
  if (result.ok()) {
    ++response_counts_[result->status];
    audit_call(call, result->status);
    return responder(*std::move(result));
  }
  const ApiError error = to_api_error(result.status());
  ++response_counts_[error.http_status];
  const bool is_shed = is_shed_error(result.status());
  const bool is_unauthenticated = result.status().code() == StatusCode::kUnauthenticated;
  HttpResponse response = make_error_response(error);
  if (error.is_retryable()) {
    const std::uint64_t seconds = std::max(1U, get_retry_after_seconds(result.status())) +
                                  context_.runtime.get_random() % kMaxRetryAfterSeconds;
    response.headers.emplace_back("Retry-After", std::to_string(seconds));
  }
  if (is_unauthenticated) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (!is_shed && !is_unauthenticated) {
    audit_call(call, error.http_status);
    return responder(std::move(response));
  }
  pacer_.submit_rejection(
      [responder = std::move(responder), response = std::move(response)]() mutable {
        responder(std::move(response));
      });
}

void ApiService::audit_call(const RoutedCall& call, int http_status) {
  if (call.request.method == "GET" || !write_audit_record_) return;
  write_audit_record_(format_json({{"time", format_wall_time(context_.runtime.get_wall_time())},
                                   {"tenant", call.claims.tenant},
                                   {"token_id", call.claims.id},
                                   {"peer", call.request.peer_address},
                                   {"method", call.request.method},
                                   {"target", quote_request_text(call.request.target)},
                                   {"body", quote_request_text(call.request.body)},
                                   {"status", http_status},
                                   {"subject_id", call.subject_id}}));
}

}  // namespace bulkhead
