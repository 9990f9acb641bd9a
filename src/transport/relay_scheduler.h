#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>

namespace bulkhead {

// Admits the bytes that a node sends through relays.
class RelayScheduler {
 public:
  // May send one message with a payload of up to `max_size` bytes, and must charge it.
  using Turn = absl::AnyInvocable<void(std::size_t max_size)>;

  // Turns run from the event loop, in the order of their requests.
  virtual void request_turn(Turn turn) = 0;
  // Charges one message with a payload of `size` bytes, on both hops.
  virtual void charge_message(std::size_t size) = 0;

 protected:
  ~RelayScheduler() = default;
};

}  // namespace bulkhead
