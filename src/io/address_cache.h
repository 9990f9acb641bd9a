#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "io/socket.h"

namespace bulkhead {

// Remembers the last addresses of each host name, so that a connection to a known host never waits
// for DNS. TLS authenticates every peer, so an outdated address costs only a failed attempt.
// Thread-safe.
class AddressCache : public std::enable_shared_from_this<AddressCache> {
 public:
  using Addresses = Result<std::vector<SocketAddress>>;
  // Blocks. The cache replaces the ports of the result.
  using Lookup = std::function<Addresses(const std::string& host)>;

  // The process's cache, which uses getaddrinfo.
  static AddressCache& get_instance();
  AddressCache(Lookup lookup, Duration refresh_interval)
      : lookup_(std::move(lookup)), refresh_interval_(refresh_interval) {}

  // Runs `callback` on `loop`, unless that is destroyed first. It waits only for the first
  // successful lookup of a host.
  void resolve_address(EventLoop& loop, const HostPort& address,
                       absl::AnyInvocable<void(Addresses)> callback);
  // Starts a lookup, unless one is running or has succeeded within the refresh interval. Each has
  // its own thread, so a slow name delays no other. A failure keeps the last addresses.
  void refresh_host(const std::string& host);

 private:
  using Waiter = absl::AnyInvocable<void(const Addresses&)>;
  struct Entry {
    std::vector<SocketAddress> addresses;
    Time refresh_at = Time::min();
    bool is_lookup_running = false;
    std::vector<Waiter> waiters;
  };

  void finish_lookup(const std::string& host, const Addresses& result);

  Lookup lookup_;
  Duration refresh_interval_;
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

// Looks up the host of "host:port" in the background, if it is a name.
void prefetch_host_address(const std::string& address);

}  // namespace bulkhead
