#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/format.h>

#include <string>
#include <utility>

namespace bulkhead {

using Status = absl::Status;
using StatusCode = absl::StatusCode;
template <typename Value>
using Result = absl::StatusOr<Value>;

template <typename... Arguments>
Status make_error(StatusCode code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

inline std::string get_message(const Status& status) { return std::string(status.message()); }

}  // namespace bulkhead

#define BULKHEAD_RETURN_IF_ERROR(expression)                                      \
  do {                                                                            \
    if (::bulkhead::Status status_ = (expression); !status_.ok()) return status_; \
  } while (false)

// Declares `name` with the value of a Result, or returns the Result's error.
#define BULKHEAD_ASSIGN_OR_RETURN(name, expression)       \
  auto name##_result = (expression);                      \
  if (!name##_result.ok()) return name##_result.status(); \
  auto& name = *name##_result  // NOLINT(bugprone-macro-parentheses)
