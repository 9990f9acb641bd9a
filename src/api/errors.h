#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace bulkhead {

// An error as callers see it.
struct ApiError {
  int http_status = 500;
  std::string_view code;
  std::string cause;
  std::string_view remedy;
  std::string_view reason{};  // Empty unless it is one of kPublicReasons.

  [[nodiscard]] bool is_retryable() const { return http_status == 429 || http_status == 503; }
};

ApiError to_api_error(const Status& status);
// For an error that the HTTP layer or the router found.
ApiError make_http_error(int http_status, std::string cause);

// The error of a call that was rejected for load before it reached its zone. `code` is
// kResourceExhausted if the caller's tenant has more than its share, otherwise kUnavailable.
Status make_shed_error(StatusCode code, const std::string& cause);
bool is_shed_error(const Status& status);

}  // namespace bulkhead
