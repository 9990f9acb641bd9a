#pragma once

#include <map>
#include <memory>
#include <string>

#include "io/network.h"
#include "io/runtime.h"

namespace bulkhead {

// Keeps idle connections to nodes for a short time, so that a reader of many segments needs one for
// each node or concurrent request, and not one for each segment.
class ConnectionPool {
 public:
  ConnectionPool(Runtime& runtime, Network& network) : runtime_(runtime), network_(network) {}

  // The caller must set the handlers.
  std::unique_ptr<Connection> take_connection(const std::string& zone, const std::string& address);
  // `connection` has no outstanding request.
  void return_connection(const std::string& zone, const std::string& address,
                         std::unique_ptr<Connection> connection);

 private:
  struct Entry {
    explicit Entry(Runtime& runtime) : timer(runtime) {}

    std::unique_ptr<Connection> connection;
    Timer timer;
  };

  Runtime& runtime_;
  Network& network_;
  std::multimap<std::pair<std::string, std::string>, Entry> entries_;  // By zone and address.
};

}  // namespace bulkhead
