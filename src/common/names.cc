#include "common/names.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace bulkhead {

bool is_plain_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '.' ||
           character == '_';
  });
}

Status check_name(std::string_view field, std::string_view name) {
  if (is_plain_name(name) && name.size() <= kMaxNameSize && absl::ascii_isalnum(name.front())) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "{} '{}' is invalid: use 1 to {} letters, digits, '.', '_' or '-', beginning "
                    "with a letter or digit",
                    field, name, kMaxNameSize);
}

Status check_printable(std::string_view field, std::string_view text, std::size_t max_length) {
  if (!text.empty() && text.size() <= max_length &&
      std::ranges::all_of(text, absl::ascii_isprint)) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument, "{} must be 1 to {} printable ASCII characters",
                    field, max_length);
}

}  // namespace bulkhead
