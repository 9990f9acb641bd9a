#include "client/connection_pool.h"

namespace bulkhead {
namespace {

constexpr Duration kIdleConnectionTimeout = std::chrono::seconds(2);

}  // namespace

std::unique_ptr<Connection> ConnectionPool::take_connection(const std::string& zone,
                                                            const std::string& address) {
  const auto [first, end] = entries_.equal_range({zone, address});
  if (first == end) return network_.connect({.address = address, .zone = zone});
  // The most recently used one, so that surplus connections expire.
  return std::move(entries_.extract(std::prev(end)).mapped().connection);
}

void ConnectionPool::return_connection(const std::string& zone, const std::string& address,
                                       std::unique_ptr<Connection> connection) {
  const auto entry = entries_.emplace(std::pair(zone, address), runtime_);
  connection->set_handlers({.on_frame = [](const Frame&) {},
                            .on_closed = [this, entry](const Status&) { entries_.erase(entry); }});
  entry->second.connection = std::move(connection);
  entry->second.timer.start(kIdleConnectionTimeout, [this, entry] { entries_.erase(entry); });
}

}  // namespace bulkhead
