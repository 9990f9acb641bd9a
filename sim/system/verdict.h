#pragma once

#include <spdlog/spdlog.h>

#include <optional>
#include <set>
#include <string>

#include "common/status.h"

namespace bulkhead::sim {

struct Violation {
  std::string check;  // Such as "stale_read".
  std::string details;
};

// Keeps the first violation of a run. Later ones are usually its consequences.
class Verdict {
 public:
  template <typename... Arguments>
  void report(const char* check, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    report({check, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  void report(const Violation& violation) {
    if (violation_ || suspended_checks_.contains(violation.check)) return;
    violation_ = violation;
    spdlog::error("VIOLATION {}: {}", violation.check, violation.details);
  }

  // For a fault outside of what the checks assume. They stay off for the rest of the run.
  void suspend_checks(std::initializer_list<std::string> checks) {
    suspended_checks_.insert(checks);
  }

  [[nodiscard]] const std::optional<Violation>& get_violation() const { return violation_; }

 private:
  std::optional<Violation> violation_;
  std::set<std::string> suspended_checks_;
};

}  // namespace bulkhead::sim
