#pragma once

#include <vector>

#include "io/event_loop.h"
#include "io/socket.h"

namespace bulkhead {

using ResolveCallback = absl::AnyInvocable<void(Result<std::vector<SocketAddress>>)>;

// Resolves on another thread, and runs `callback` on `loop` unless that is destroyed first.
// Concurrent requests for one address share a lookup, so a slow name costs one thread and delays no
// other name.
void resolve_in_background(EventLoop& loop, const HostPort& address, ResolveCallback callback);

}  // namespace bulkhead
