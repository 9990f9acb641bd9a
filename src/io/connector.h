#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "io/ring.h"
#include "io/socket.h"

namespace bulkhead {

struct ConnectedSocket {
  FileDescriptor descriptor;
  SocketAddress peer;
};

// Resolves an address and tries each result in turn. Destroying it, which the callback may do,
// abandons the attempt.
class Connector : public std::enable_shared_from_this<Connector> {
 public:
  using DoneCallback = absl::AnyInvocable<void(Result<ConnectedSocket>)>;

  Connector(EventLoop& loop, std::string address, DoneCallback on_done);
  ~Connector() { loop_.get_ring().cancel_operation(poll_id_); }

  // `on_done` runs from the event loop.
  void start(Duration timeout);

 private:
  void resolve_candidates();
  void try_candidates(Result<std::vector<SocketAddress>> candidates);
  void try_next_candidate(int previous_error);
  void wait_until_writable(std::unique_ptr<ConnectedSocket> socket);
  void finish(Result<ConnectedSocket> result);

  EventLoop& loop_;
  std::string address_;
  DoneCallback on_done_;
  std::vector<SocketAddress> candidates_;
  std::size_t next_index_ = 0;
  Ring::OperationId poll_id_ = 0;
  Timer start_timer_;
  Timer timeout_timer_;
};

}  // namespace bulkhead
