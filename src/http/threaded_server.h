#pragma once

#include <cstddef>
#include <memory>

#include "http/server.h"

namespace bulkhead {

// Like HttpServer::listen on a TCP address, but `thread_count` further threads do the handshakes,
// encryption and parsing, each for its part of the connections. `handler` still runs on `loop`,
// which a flood of connections therefore does not delay.
Result<std::unique_ptr<HttpServer>> listen_on_threads(EventLoop& loop, HttpServerOptions options,
                                                      std::size_t thread_count,
                                                      HttpHandler handler);

}  // namespace bulkhead
