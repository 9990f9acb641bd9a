#pragma once

#include <cstddef>
#include <string_view>

#include "common/status.h"

namespace bulkhead {

inline constexpr std::size_t kMaxNameSize = 63;

// Whether `name` is one or more letters, digits, '-', '.' and '_'.
bool is_plain_name(std::string_view name);
// Checks the name of a volume, a tenant or a zone. `field` says which, in the error.
Status check_name(std::string_view field, std::string_view name);
// Checks for 1 to `max_length` printable ASCII characters.
Status check_printable(std::string_view field, std::string_view text, std::size_t max_length);

}  // namespace bulkhead
