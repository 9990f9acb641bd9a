#include "io/address_cache.h"

#include <netinet/in.h>

#include <thread>

namespace bulkhead {
namespace {

// Only a connection attempt starts a refresh, so idle hosts cause no DNS traffic.
constexpr Duration kAddressRefreshInterval = std::chrono::seconds(1);

AddressCache::Addresses replace_ports(AddressCache::Addresses addresses, std::uint16_t port) {
  if (!addresses.ok()) return addresses;
  for (SocketAddress& address : *addresses) {
    // The port has the same offset in both IP families.
    reinterpret_cast<sockaddr_in*>(&address.storage)->sin_port = htons(port);
  }
  return addresses;
}

}  // namespace

AddressCache& AddressCache::get_instance() {
  static const auto kInstance = std::make_shared<AddressCache>(
      [](const std::string& host) {
        return bulkhead::resolve_address({host, 0}, false);
      },
      kAddressRefreshInterval);
  return *kInstance;
}

void AddressCache::resolve_address(EventLoop& loop, const HostPort& address,
                                   absl::AnyInvocable<void(Addresses)> callback) {
  Waiter waiter = [post = loop.create_poster(), port = address.port,
                   callback = std::move(callback)](const Addresses& addresses) mutable {
    post([addresses = replace_ports(addresses, port), callback = std::move(callback)]() mutable {
      callback(std::move(addresses));
    });
  };
  {
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[address.host];
    if (entry.addresses.empty()) {
      entry.waiters.push_back(std::move(waiter));
    } else {
      waiter(entry.addresses);
    }
  }
  refresh_host(address.host);
}

void AddressCache::refresh_host(const std::string& host) {
  {
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[host];
    if (std::chrono::steady_clock::now() < entry.refresh_at ||
        std::exchange(entry.is_lookup_running, true)) {
      return;
    }
  }
  try {
    // getaddrinfo cannot be interrupted, so the thread is detached and shares ownership.
    std::thread([self = shared_from_this(), host] {
      self->finish_lookup(host, self->lookup_(host));
    }).detach();
  } catch (const std::system_error& error) {
    finish_lookup(host, make_error(StatusCode::kUnavailable,
                                   "cannot start a thread to resolve {}: {}", host, error.what()));
  }
}

void AddressCache::finish_lookup(const std::string& host, const Addresses& result) {
  std::unique_lock lock(mutex_);
  Entry& entry = entries_.at(host);
  entry.is_lookup_running = false;
  if (result.ok()) {
    entry.addresses = *result;
    entry.refresh_at = std::chrono::steady_clock::now() + refresh_interval_;
  }
  std::vector<Waiter> waiters = std::exchange(entry.waiters, {});
  lock.unlock();
  for (Waiter& waiter : waiters) waiter(result);
}

void prefetch_host_address(const std::string& address) {
  const Result<HostPort> endpoint = parse_host_port(address);
  if (endpoint.ok() && !resolve_address(*endpoint, true).ok()) {
    AddressCache::get_instance().refresh_host(endpoint->host);
  }
}

}  // namespace bulkhead
