#pragma once

#include <utility>

#include "io/event_loop.h"

namespace bulkhead {

// Calls `start` with a completion, and runs `loop` until the completion has received its Value. For
// programs that have nothing else to do meanwhile. Nothing else may run or stop `loop`.
template <typename Value, typename Function>
Value wait_for_value(EventLoop& loop, const Function& start) {
  Value result;
  start([&](Value value) {
    result = std::move(value);
    loop.stop();
  });
  loop.run();
  return result;
}

}  // namespace bulkhead
