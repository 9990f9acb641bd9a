#pragma once

#include <absl/strings/numbers.h>

#include <array>
#include <string_view>
#include <utility>

#include "common/status.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

inline constexpr absl::string_view kErrorReasonPayload = "bulkhead/reason";
inline constexpr absl::string_view kRetryAfterPayload = "bulkhead/retry_after_seconds";

// The values of `reason` in the API's errors.
inline constexpr auto kPublicReasons =
    std::to_array<std::pair<pb::Error::Reason, std::string_view>>(
        {{pb::Error::VOLUME_NOT_FOUND, "volume_not_found"},
         {pb::Error::SNAPSHOT_NOT_FOUND, "snapshot_not_found"},
         {pb::Error::SNAPSHOT_EXISTS, "snapshot_exists"},
         {pb::Error::OTHER_HOLDER, "other_holder"}});

inline Status add_reason(Status status, pb::Error::Reason reason) {
  if (reason != pb::Error::NONE) {
    status.SetPayload(kErrorReasonPayload, absl::Cord(pb::Error::Reason_Name(reason)));
  }
  return status;
}

inline pb::Error::Reason get_reason(const Status& status) {
  pb::Error::Reason reason = pb::Error::NONE;
  if (const auto name = status.GetPayload(kErrorReasonPayload)) {
    pb::Error::Reason_Parse(std::string(*name), &reason);
  }
  return reason;
}

inline Status add_retry_after(Status status, std::uint32_t seconds) {
  if (seconds != 0) status.SetPayload(kRetryAfterPayload, absl::Cord(std::to_string(seconds)));
  return status;
}

// 0 if `status` names no delay.
inline std::uint32_t get_retry_after_seconds(const Status& status) {
  std::uint32_t seconds = 0;
  const auto text = status.GetPayload(kRetryAfterPayload);
  return text && absl::SimpleAtoi(std::string(*text), &seconds) ? seconds : 0;
}

inline pb::Error to_wire_error(const Status& status) {
  pb::Error error;
  error.set_code(static_cast<int>(status.code()));
  error.set_message(get_message(status));
  error.set_reason(get_reason(status));
  error.set_retry_after_seconds(get_retry_after_seconds(status));
  return error;
}

// An absent pb::Error has code 0, which is OK.
inline Status to_status(const pb::Error& error) {
  return add_retry_after(
      add_reason({static_cast<StatusCode>(error.code()), error.message()}, error.reason()),
      error.retry_after_seconds());
}

}  // namespace bulkhead
