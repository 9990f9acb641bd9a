#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "api_client/client_config.h"
#include "api_client/retry_policy.h"
#include "http/client.h"

namespace bulkhead {

struct ApiRequest {
  std::string method;
  std::string target;
  nlohmann::json body;               // Null for none.
  std::string idempotency_key = {};  // If it is empty, each call of a change generates one.
};

std::string generate_idempotency_key();

// "/v1/zones/ZONE" followed by `suffix`.
std::string make_zone_target(std::string_view zone, std::string_view suffix);

// A blocking client of the regional API (docs/openapi.yaml). A call keeps one idempotency key
// across its attempts. Errors are those of decode_api_error().
class ApiClient {
 public:
  static constexpr RetryLimits kProbeLimits{.timeout = std::chrono::seconds(1), .retry_count = 0};

  static Result<std::unique_ptr<ApiClient>> create(const ClientConfig& config,
                                                   const RetryLimits& limits);

  Result<nlohmann::json> call(const ApiRequest& api_request);
  // For information that is not worth a long wait: one attempt, within kProbeLimits.
  Result<nlohmann::json> probe(const ApiRequest& api_request);
  // Returns the results in the order of `api_requests`.
  std::vector<Result<nlohmann::json>> call_in_parallel(const std::vector<ApiRequest>& api_requests,
                                                       const RetryLimits& limits);

  [[nodiscard]] const RetryLimits& get_limits() const { return limits_; }
  // For other blocking clients of the same thread.
  [[nodiscard]] EventLoop& get_loop() { return *loop_; }

 private:
  struct PendingCall;

  [[nodiscard]] HttpRequest make_request(const ApiRequest& api_request) const;
  void start_attempt(PendingCall& pending);
  void handle_response(PendingCall& pending, const Result<HttpResponse>& response);

  ClientConfig config_;
  RetryLimits limits_;
  std::unique_ptr<EventLoop> loop_;
  std::vector<std::unique_ptr<HttpClient>> clients_;
  std::size_t preferred_index_ = 0;
  std::size_t pending_count_ = 0;
};

}  // namespace bulkhead
