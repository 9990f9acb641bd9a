#pragma once

#include <map>
#include <memory>

#include "io/network.h"
#include "io/runtime.h"
#include "storage/store.h"

namespace bulkhead {

// Bounds the memory of a node's writes that are not durable yet. While the store is over the
// limit, a connection that delivers a payload is not read any further, so the bound is the limit
// plus one frame for each connection.
class WriteGate {
 public:
  WriteGate(Runtime& runtime, const Store& store, std::uint64_t pending_bytes_limit)
      : runtime_(runtime), store_(store), limit_(pending_bytes_limit), timer_(runtime) {}

  // The result must not outlive the gate. A paused connection cannot answer pings, so it sends
  // `pong` unasked: an overloaded node must not look dead.
  std::unique_ptr<Connection> wrap_connection(std::unique_ptr<Connection> connection,
                                              std::unique_ptr<google::protobuf::MessageLite> pong);

 private:
  class GatedConnection;

  [[nodiscard]] bool is_over_limit() const { return store_.get_pending_bytes() > limit_; }
  void pause_connection(GatedConnection& connection);
  void check_paused_connections();

  Runtime& runtime_;
  const Store& store_;
  std::uint64_t limit_;
  std::uint64_t last_connection_id_ = 0;
  std::map<std::uint64_t, GatedConnection*> paused_connections_;
  Timer timer_;
};

}  // namespace bulkhead
