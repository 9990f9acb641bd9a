#include "api_client/api_error.h"

#include <algorithm>
#include <array>

#include "protocol/error.h"

namespace bulkhead {
namespace {

struct ErrorKind {
  std::string_view api_code;
  StatusCode code;
  std::string_view remedy;
};

constexpr auto kErrorKinds = std::to_array<ErrorKind>({
    {"invalid_argument", StatusCode::kInvalidArgument, ""},
    {"not_found", StatusCode::kNotFound, ""},
    {"already_exists", StatusCode::kAlreadyExists, ""},
    {"conflict", StatusCode::kFailedPrecondition, ""},
    {"cancelled", StatusCode::kCancelled, "Repeat the command to resume it."},
    {"data_loss", StatusCode::kDataLoss, ""},
    {"revision_mismatch", StatusCode::kAborted,
     "Another caller keeps changing the volume. Repeat the command."},
    {"pending", StatusCode::kUnavailable,
     "Unless the line above names a step to take, the zone completes the change by itself. "
     "`bulkhead volume show` lists a pending operation."},
    {"unauthenticated", StatusCode::kUnauthenticated,
     "Set `token` in the client configuration to one from an operator's `bulkhead token issue`."},
    {"permission_denied", StatusCode::kPermissionDenied,
     "Pass the --config of an operator. `bulkhead token show` shows this token's role."},
    {"quota_exceeded", StatusCode::kOutOfRange,
     "`bulkhead token show` shows the quota, and `bulkhead volume list` what uses it."},
    {"zone_full", StatusCode::kResourceExhausted,
     "`bulkhead status` shows an operator each zone's space."},
    {"overloaded", StatusCode::kUnavailable, "Run fewer commands at once, or raise --retries."},
    {"throttled", StatusCode::kUnavailable, "Repeat the command later, or raise --retries."},
    {"unavailable", StatusCode::kUnavailable,
     "Repeat the command later. `bulkhead status` shows an operator the zone's state."},
    {"timeout", StatusCode::kUnavailable,
     "Repeat the command once `bulkhead status` shows the zone. If it makes a change, that may "
     "have taken effect."},
});

}  // namespace

Status decode_api_error(const nlohmann::json& error) {
  const std::string cause = error.value("cause", "");
  const auto* kind = std::ranges::find(kErrorKinds, error.value("code", ""), &ErrorKind::api_code);
  if (kind == kErrorKinds.end()) {
    return make_error(StatusCode::kInternal, "{}\n{}", cause, error.value("remedy", ""));
  }
  pb::Error::Reason reason =
      kind->api_code == "pending" ? pb::Error::OPERATION_PENDING : pb::Error::NONE;
  for (const auto& [public_reason, name] : kPublicReasons) {
    if (name == error.value("reason", "")) reason = public_reason;
  }
  return add_reason(
      make_error(kind->code, "{}{}{}", cause, kind->remedy.empty() ? "" : "\n", kind->remedy),
      reason);
}

}  // namespace bulkhead
