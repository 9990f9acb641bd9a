#include "api_client/api_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <deque>

#include "api_client/api_error.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

using nlohmann::json;

// Leaves the API time to report which zone did not answer.
constexpr Duration kReplyMargin = std::chrono::milliseconds(500);

bool is_retryable(int http_status) {
  return http_status == 429 || (http_status >= 502 && http_status <= 504);
}

// Whether another instance may do better. `pending` shows that this one has reached the zone.
bool may_be_cut_off(const HttpResponse& response) {
  if (response.status < 502 || response.status > 504) return false;
  json body = json::parse(response.body, nullptr, false);
  return !body.is_object() || !body["error"].is_object() || body["error"]["code"] != "pending";
}

Duration get_retry_after(const HttpResponse& response) {
  std::uint32_t seconds = 0;
  const std::string text(find_header(response.headers, "Retry-After").value_or(""));
  return absl::SimpleAtoi(text, &seconds) ? std::chrono::seconds(seconds) : Duration::zero();
}

Result<json> decode_response(const HttpResponse& response) {
  json body = json::parse(response.body, nullptr, false);
  if (response.status / 100 == 2 && body.is_object()) return body;
  if (body.is_object() && body["error"].is_object()) return decode_api_error(body["error"]);
  return make_error(
      is_retryable(response.status) ? StatusCode::kUnavailable : StatusCode::kInternal,
      "the reply with HTTP status {} is not from a Bulkhead API\nCheck `api` in "
      "the client configuration.",
      response.status);
}

}  // namespace

struct ApiClient::PendingCall {
  HttpRequest request;
  RetryPolicy policy;
  std::size_t client_index = 0;
  Result<json> result = Result<json>();
};

std::string generate_idempotency_key() { return absl::BytesToHexString(generate_random_bytes(16)); }

std::string make_zone_target(std::string_view zone, std::string_view suffix) {
  return fmt::format("/v1/zones/{}{}", encode_url_component(zone), suffix);
}

Result<std::unique_ptr<ApiClient>> ApiClient::create(const ClientConfig& config,
                                                     const RetryLimits& limits) {
  BULKHEAD_ASSIGN_OR_RETURN(tls,
                            TlsContext::load({.ca = config.ca}, TlsContext::Reloading::kOnChange));
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create({.busy_poll_limit = Duration::zero()}));
  auto client = std::make_unique<ApiClient>();
  client->config_ = config;
  client->limits_ = limits;
  client->loop_ = std::move(loop);
  for (const std::string& address : config.api_addresses) {
    const HttpClientOptions options{.connect = {.address = address,
                                                .tls = tls,
                                                .role = Role::kApi,
                                                .timeout = std::chrono::seconds(2)}};
    client->clients_.push_back(std::make_unique<HttpClient>(*client->loop_, options));
  }
  client->preferred_index_ = client->loop_->get_random() % client->clients_.size();
  return client;
}

Result<json> ApiClient::call(const ApiRequest& api_request) {
  return std::move(call_in_parallel({api_request}, limits_).front());
}

Result<json> ApiClient::probe(const ApiRequest& api_request) {
  return std::move(call_in_parallel({api_request}, kProbeLimits).front());
}

std::vector<Result<json>> ApiClient::call_in_parallel(const std::vector<ApiRequest>& api_requests,
                                                      const RetryLimits& limits) {
  std::deque<PendingCall> pending_calls;
  pending_count_ = api_requests.size();
  for (const ApiRequest& api_request : api_requests) {
    pending_calls.push_back({.request = make_request(api_request),
                             .policy = RetryPolicy(limits, clients_.size(), loop_->get_time()),
                             .client_index = preferred_index_});
    start_attempt(pending_calls.back());
  }
  if (pending_count_ > 0) loop_->run();
  std::vector<Result<json>> results;
  results.reserve(pending_calls.size());
  for (PendingCall& pending : pending_calls) results.push_back(std::move(pending.result));
  return results;
}

HttpRequest ApiClient::make_request(const ApiRequest& api_request) const {
  HttpRequest request{.method = api_request.method,
                      .target = api_request.target,
                      .headers = {{"Authorization", "Bearer " + config_.token}}};
  if (api_request.method != "GET") {
    request.headers.emplace_back("Idempotency-Key", api_request.idempotency_key.empty()
                                                        ? generate_idempotency_key()
                                                        : api_request.idempotency_key);
  }
  if (!api_request.body.is_null()) {
    request.headers.emplace_back("Content-Type", "application/json");
    request.body = api_request.body.dump(-1, ' ', false, json::error_handler_t::replace);
  }
  return request;
}

void ApiClient::start_attempt(PendingCall& pending) {
  const Duration timeout = pending.policy.get_attempt_timeout(loop_->get_time());
  HttpRequest request = pending.request;
  request.headers.emplace_back("Bulkhead-Timeout-Ms", std::to_string(to_milliseconds(timeout)));
  clients_[pending.client_index]->send(
      std::move(request), timeout + kReplyMargin,
      [this, &pending](Result<HttpResponse> response) { handle_response(pending, response); });
}

void ApiClient::handle_response(PendingCall& pending, const Result<HttpResponse>& response) {
  const Time now = loop_->get_time();
  const double jitter_fraction = to_seconds(draw_jitter(*loop_, std::chrono::seconds(1)));
  const std::string& address = config_.api_addresses[pending.client_index];
  std::optional<Duration> delay;
  if (response.ok()) {
    if (may_be_cut_off(*response))
      pending.client_index = (pending.client_index + 1) % clients_.size();
    preferred_index_ = pending.client_index;
    pending.result = decode_response(*response);
    if (is_retryable(response->status)) {
      delay = pending.policy.handle_rejection(get_retry_after(*response), jitter_fraction, now);
    }
  } else {
    const bool is_untrusted = response.status().code() == StatusCode::kUnauthenticated;
    pending.result = make_error(
        StatusCode::kUnavailable, "cannot call the API at {}: {}\nCheck that {}.", address,
        get_message(response.status()),
        is_untrusted
            ? "`ca` in the client configuration is this region's CA, and `api` an api process"
            : "an api process is running at `api` of the client configuration");
    pending.client_index = (pending.client_index + 1) % clients_.size();
    delay = pending.policy.handle_connection_failure(jitter_fraction, now);
  }
  if (delay) {
    loop_->schedule(*delay, [this, &pending] { start_attempt(pending); });
  } else if (--pending_count_ == 0) {
    loop_->stop();
  }
}

}  // namespace bulkhead
