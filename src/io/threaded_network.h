#pragma once

#include <memory>

#include "io/tcp_network.h"

namespace bulkhead {

struct ThreadedNetworkOptions {
  // A listener starts its threads once it has this many connections, handshakes included.
  std::size_t min_connection_count = 200;
  std::size_t thread_count = 4;
};

// A TCP network for a process that all of a zone's servers connect to. A crowded listener leaves
// the sockets, TLS and framing of its further connections to threads, which would otherwise take
// all of `loop`'s time (journal/controller-scale.md). Every callback still runs on `loop`.
//
// The frames of such a connection arrive up to 1 ms later, and not always before a timer that
// expired after they reached the socket: see get_receive_delay(). Its get_unsent_bytes() is as of
// its last received frame. The network must outlive its listeners.
std::unique_ptr<Network> create_threaded_network(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                                 Encryption encryption,
                                                 const ThreadedNetworkOptions& options = {});

}  // namespace bulkhead
