#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

namespace bulkhead {

// Grows with the order of arrival.
using CallId = std::uint64_t;

enum class CallPriority { kHigh, kNormal };

// Serves tenants in turn, and a tenant's calls by priority and then in order. Priority does not
// cross tenants, because any tenant can send high-priority calls.
class FairQueue {
 public:
  void push(CallId id, const std::string& tenant, CallPriority priority);
  void remove(CallId id);
  // Empty unless `is_eligible` holds for a tenant with a call. It passes over the other tenants.
  std::optional<CallId> pop_next(absl::FunctionRef<bool(const std::string&)> is_eligible);
  // These two require a queue that is not empty.
  CallId pop_next();
  // Removes the call that the tenant with the most calls would have served last.
  CallId pop_excess();

  [[nodiscard]] std::size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    std::string tenant;
    CallPriority priority;
  };

  std::map<CallId, Entry> entries_;
  std::map<std::string, std::set<std::pair<CallPriority, CallId>>> calls_by_tenant_;
  std::set<std::pair<std::size_t, std::string>> tenants_by_call_count_;
  std::string last_served_tenant_;
};

}  // namespace bulkhead
