#include "api/fair_queue.h"

#include "common/check.h"

namespace bulkhead {

void FairQueue::push(CallId id, const std::string& tenant, CallPriority priority) {
  entries_.emplace(id, Entry{tenant, priority});
  auto& calls = calls_by_tenant_[tenant];
  tenants_by_call_count_.erase({calls.size(), tenant});
  calls.emplace(priority, id);
  tenants_by_call_count_.emplace(calls.size(), tenant);
}

void FairQueue::remove(CallId id) {
  const auto node = entries_.extract(id);
  BULKHEAD_CHECK(!node.empty(), "call {} is not queued", id);
  const auto& [tenant, priority] = node.mapped();
  auto& calls = calls_by_tenant_.at(tenant);
  tenants_by_call_count_.erase({calls.size(), tenant});
  calls.erase({priority, id});
  if (calls.empty()) {
    calls_by_tenant_.erase(tenant);
  } else {
    tenants_by_call_count_.emplace(calls.size(), tenant);
  }
}

std::optional<CallId> FairQueue::pop_next(absl::FunctionRef<bool(const std::string&)> is_eligible) {
  auto next = calls_by_tenant_.upper_bound(last_served_tenant_);
  for (std::size_t count = 0; count < calls_by_tenant_.size(); ++count, ++next) {
    if (next == calls_by_tenant_.end()) next = calls_by_tenant_.begin();
    if (!is_eligible(next->first)) continue;
    last_served_tenant_ = next->first;
    const CallId id = next->second.begin()->second;
    remove(id);
    return id;
  }
  return std::nullopt;
}

CallId FairQueue::pop_next() {
  const std::optional<CallId> id = pop_next([](const std::string&) { return true; });
  BULKHEAD_CHECK(id.has_value(), "the queue is empty");
  return *id;
}

CallId FairQueue::pop_excess() {
  const CallId id = calls_by_tenant_.at(tenants_by_call_count_.rbegin()->second).rbegin()->second;
  remove(id);
  return id;
}

}  // namespace bulkhead
