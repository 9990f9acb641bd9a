#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

namespace bulkhead::csi {

// The clones whose last call has ended as pending, by the digest of their request. A new snapshot
// would restart their fetch. Losing an entry costs only that. Thread-safe.
class PendingClones {
 public:
  using Clock = std::chrono::steady_clock;

  // Kubernetes repeats a call within 5 minutes. A later call is a new request.
  static constexpr std::chrono::minutes kLifetime{6};

  void add_request(const std::string& digest, Clock::time_point now) {
    const std::scoped_lock lock(mutex_);
    expiry_times_[digest] = now + kLifetime;
  }

  // Removes the request, and returns whether it was pending.
  bool take_request(const std::string& digest, Clock::time_point now) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(expiry_times_, [now](const auto& entry) { return entry.second < now; });
    return expiry_times_.erase(digest) > 0;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, Clock::time_point> expiry_times_;
};

}  // namespace bulkhead::csi
