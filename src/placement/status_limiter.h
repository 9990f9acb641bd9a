#pragma once

#include <map>
#include <string>

#include "common/token_bucket.h"

namespace bulkhead::placement {

// Limits the cost of status requests. The operator and the controller, whose `tenant` is empty,
// have one rate. The active tenants have equal parts of another, so none can use up the others'.
class StatusLimiter {
 public:
  [[nodiscard]] bool is_allowed(const std::string& tenant, Time now) const;
  void charge_request(const std::string& tenant, double token_count, Time now);
  void remove_idle_tenants(Time now);

 private:
  struct Caller {
    TokenBucket bucket;
    Time charged_at;
  };

  std::map<std::string, Caller> callers_;
};

}  // namespace bulkhead::placement
