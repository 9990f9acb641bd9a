#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <vector>

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

std::vector<std::string> split_names(std::string_view names) {
  return absl::StrSplit(std::string(names), ',', absl::SkipEmpty());
}

std::vector<std::string>& get_injected_bugs() {
  thread_local std::vector<std::string> names = [] {
    const char* value = std::getenv("BULKHEAD_INJECTED_BUGS");
    return split_names(value != nullptr ? value : "");
  }();
  return names;
}

}  // namespace

bool is_bug_injected(std::string_view name) {
  const auto& names = get_injected_bugs();
  return std::find(names.begin(), names.end(), name) != names.end();
}

void set_injected_bugs(std::string_view comma_separated_names) {
  get_injected_bugs() = split_names(comma_separated_names);
}

}  // namespace bulkhead
