#pragma once

#include <cstdint>

#include "io/network.h"

namespace bulkhead {

// `unsent_bytes` have yet to reach the kernel. All zero unless `socket` is a TCP socket.
TransferCounts read_tcp_counters(int socket, std::uint64_t unsent_bytes);

}  // namespace bulkhead
