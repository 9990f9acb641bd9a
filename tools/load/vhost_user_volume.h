#pragma once

#include <memory>
#include <string>

#include "client/block_client.h"
#include "io/event_loop.h"

namespace bulkhead::load {

// Reaches a volume through one queue of vhost-user-blk, in the place of a guest. It supports what
// connect_libnbd_volume() does, for requests of up to 64 MiB, and does not reconnect either.
Result<std::unique_ptr<AttachedVolume>> connect_vhost_user_volume(EventLoop& loop,
                                                                  const std::string& socket_path);

}  // namespace bulkhead::load
