#include "api/errors.h"

#include "protocol/error.h"

namespace bulkhead {
namespace {

constexpr absl::string_view kShedMarker = "bulkhead/shed";
constexpr std::string_view kRetryRemedy = "Repeat the call after the time in Retry-After.";

ApiError classify_error(const Status& status) {
  std::string cause = get_message(status);
  if (get_reason(status) == pb::Error::OPERATION_PENDING) {
    return {503, "pending", std::move(cause),
            "Repeat the call with the same Idempotency-Key after the time in Retry-After."};
  }
  if (get_reason(status) == pb::Error::REVISION_MISMATCH) {
    return {412, "revision_mismatch", std::move(cause),
            "Read the current revision, and repeat the call with it if the call still applies."};
  }
  if (get_reason(status) == pb::Error::THROTTLED) {
    return {429, "throttled", std::move(cause), kRetryRemedy};
  }
  switch (status.code()) {
    case StatusCode::kInvalidArgument:
      return make_http_error(400, std::move(cause));
    case StatusCode::kUnauthenticated:
      return {401, "unauthenticated", std::move(cause),
              "Send a valid token as 'Authorization: Bearer TOKEN'; an operator can issue one."};
    case StatusCode::kPermissionDenied:
      return {403, "permission_denied", std::move(cause), "Ask an operator to make this call."};
    case StatusCode::kOutOfRange:
      return {403, "quota_exceeded", std::move(cause),
              "Delete volumes, or ask an operator for a token with a larger quota."};
    case StatusCode::kNotFound:
      return {404, "not_found", std::move(cause), "Check the zone and the name or id."};
    case StatusCode::kAlreadyExists:
      return {409, "already_exists", std::move(cause),
              "Choose another name or Idempotency-Key, or use the existing volume."};
    case StatusCode::kFailedPrecondition:
    case StatusCode::kAborted:
      return {409, "conflict", std::move(cause), "Resolve the cause, then repeat the call."};
    case StatusCode::kResourceExhausted:
      if (is_shed_error(status)) {
        return {429, "overloaded", std::move(cause),
                "Send fewer calls at once, and repeat this one after the time in Retry-After."};
      }
      return {507, "zone_full", std::move(cause),
              "Use another zone or a smaller size, delete volumes, or add servers."};
    case StatusCode::kUnavailable:
      return {503, "unavailable", std::move(cause), kRetryRemedy};
    case StatusCode::kCancelled:
      return {409, "cancelled", std::move(cause), "Repeat the call to resume the job."};
    case StatusCode::kDataLoss:
      return {500, "data_loss", std::move(cause), "Ask an operator to check the damaged data."};
    case StatusCode::kDeadlineExceeded:
      return {503, "timeout", std::move(cause),
              "The call may have taken effect. Repeat it with the same Idempotency-Key after the "
              "time in Retry-After."};
    default:
      return {500, "internal", std::move(cause), "Ask an operator to check the zone's logs."};
  }
}

}  // namespace

ApiError to_api_error(const Status& status) {
  ApiError error = classify_error(status);
  for (const auto& [reason, name] : kPublicReasons) {
    if (reason == get_reason(status)) error.reason = name;
  }
  return error;
}

ApiError make_http_error(int http_status, std::string cause) {
  switch (http_status) {
    case 404:
      return {404, "not_found", std::move(cause), "Use a path of docs/openapi.yaml."};
    case 405:
      return {405, "method_not_allowed", std::move(cause), "Use a method in the Allow header."};
    case 413:
    case 431:
      return {http_status, "request_too_large", std::move(cause), "Send a smaller request."};
    default:
      return {http_status, "invalid_argument", std::move(cause), "Correct the request."};
  }
}

Status make_shed_error(StatusCode code, const std::string& cause) {
  Status status(code, cause);
  status.SetPayload(kShedMarker, {});
  return status;
}

bool is_shed_error(const Status& status) { return status.GetPayload(kShedMarker).has_value(); }

}  // namespace bulkhead
