#pragma once

#include <memory>

#include "io/event_loop.h"
#include "io/network.h"
#include "security/tls_context.h"

namespace bulkhead {

enum class Encryption {
  // A loopback connection drops to plaintext after the mutual TLS handshake, if both ends agree.
  kBetweenMachines,
  // Also protects loopback traffic. It is off because it costs two thirds of the bulk throughput.
  // Turn it on if a local proxy forwards connections, or if another user can capture packets. See
  // journal/transport-security.md.
  kAlways,
};

// The production Network (docs/internals/wire-format.md). `tls` must have an identity. Its
// connections and listeners may outlive it.
std::unique_ptr<Network> create_tcp_network(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                            Encryption encryption);

}  // namespace bulkhead
