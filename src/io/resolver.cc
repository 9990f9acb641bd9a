#include "io/resolver.h"

#include <map>
#include <mutex>
#include <thread>

namespace bulkhead {
namespace {

struct Waiter {
  absl::AnyInvocable<void(Callback)> post;
  ResolveCallback callback;
};

struct Lookups {
  std::mutex mutex;
  std::map<std::string, std::vector<Waiter>> waiters;  // By address.
};

void finish_lookup(Lookups& lookups, const std::string& key,
                   const Result<std::vector<SocketAddress>>& result) {
  std::unique_lock lock(lookups.mutex);
  auto entry = lookups.waiters.extract(key);
  lock.unlock();
  for (Waiter& waiter : entry.mapped()) {
    waiter.post([result, callback = std::move(waiter.callback)]() mutable { callback(result); });
  }
}

}  // namespace

void resolve_in_background(EventLoop& loop, const HostPort& address, ResolveCallback callback) {
  // getaddrinfo cannot be interrupted, so its threads are detached and share ownership of this.
  static const auto kLookups = std::make_shared<Lookups>();
  const std::string key = format_host_port(address);
  {
    const std::lock_guard lock(kLookups->mutex);
    std::vector<Waiter>& waiters = kLookups->waiters[key];
    waiters.push_back({loop.create_poster(), std::move(callback)});
    if (waiters.size() > 1) return;
  }
  try {
    std::thread([lookups = kLookups, key, address] {
      finish_lookup(*lookups, key, resolve_address(address, false));
    }).detach();
  } catch (const std::system_error& error) {
    finish_lookup(*kLookups, key,
                  make_error(StatusCode::kUnavailable, "cannot start a thread to resolve {}: {}",
                             address.host, error.what()));
  }
}

}  // namespace bulkhead
