#pragma once

#include <cstddef>

namespace bulkhead {

// Of a zone's revoked tokens. The controller refuses a synchronization that would pass it.
inline constexpr std::size_t kMaxRevocationCount = 50'000;

}  // namespace bulkhead
