#pragma once

#include <spdlog/spdlog.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead::sim {

struct Violation {
  std::string check;  // Such as "stale_read".
  std::string details;
};

// Keeps the first violation of a run. Later ones are usually its consequences.
class Verdict {
 public:
  // Unless `only_check` is empty, a run goes on through the violations of all other checks.
  explicit Verdict(std::string only_check = "") : only_check_(std::move(only_check)) {}

  template <typename... Arguments>
  void report(const char* check, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    report({check, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  void report(const Violation& violation) {
    if (violation_ || !is_checked(violation.check)) return;
    violation_ = violation;
    spdlog::error("VIOLATION {}: {}", violation.check, violation.details);
  }

  // For a fault outside of what the checks assume. Suspensions of one check nest.
  void suspend_checks(const std::vector<std::string>& checks) {
    suspended_checks_.insert(checks.begin(), checks.end());
  }

  void resume_checks(const std::vector<std::string>& checks) {
    for (const std::string& check : checks) suspended_checks_.extract(check);
  }

  [[nodiscard]] bool is_checked(const std::string& check) const {
    return (only_check_.empty() || check == only_check_) && !suspended_checks_.contains(check);
  }
  [[nodiscard]] bool is_only_check(const std::string& check) const { return check == only_check_; }
  [[nodiscard]] const std::optional<Violation>& get_violation() const { return violation_; }

 private:
  std::string only_check_;
  std::optional<Violation> violation_;
  std::multiset<std::string> suspended_checks_;
};

}  // namespace bulkhead::sim
