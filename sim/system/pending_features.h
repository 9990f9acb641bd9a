#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

namespace bulkhead::sim {

// Fault kinds, workloads and checks that the product does not pass yet. They are off unless
// --enable names them. The change that fixes the product removes the name from this list.
inline constexpr std::string_view kPendingFeatures[]{"departing_writers"};

struct PendingFeatures {
  std::vector<std::string> enabled_names;

  [[nodiscard]] bool is_enabled(std::string_view name) const {
    return std::ranges::count(kPendingFeatures, name) == 0 ||
           std::ranges::count(enabled_names, name) + std::ranges::count(enabled_names, "all") > 0;
  }
};

}  // namespace bulkhead::sim
