#pragma once

#include <memory>
#include <string>

#include "client/block_client.h"
#include "io/event_loop.h"

namespace bulkhead::load {

// Reaches a volume through libnbd, an independent NBD client. Only read() and write() are
// supported. Callbacks run on `loop`, which must have stopped before the volume is destroyed.
Result<std::unique_ptr<AttachedVolume>> connect_libnbd_volume(EventLoop& loop,
                                                              const std::string& uri);

}  // namespace bulkhead::load
