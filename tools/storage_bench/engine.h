#pragma once

#include <memory>

#include "io/disk.h"
#include "io/event_loop.h"
#include "storage/store.h"

namespace bulkhead {

// One volume on one layout.
class Engine {
 public:
  virtual ~Engine() = default;
  virtual void write_durably(std::uint64_t offset, Buffer data, Callback completion) = 0;
  virtual void read(ByteRange range, absl::AnyInvocable<void(ReadResult)> completion) = 0;
};

std::unique_ptr<Engine> create_copy_on_write_engine(EventLoop& loop, Disk& disk,
                                                    std::uint64_t capacity, std::uint64_t size);

}  // namespace bulkhead
