#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <cstdint>

namespace bulkhead {

// Admits the bytes that a node sends through relays.
class RelayScheduler {
 public:
  // May send one message with a payload of up to `max_size` bytes, and must begin a piece for it.
  using Turn = absl::AnyInvocable<void(std::size_t max_size)>;

  // Turns run from the event loop, in the order of their requests.
  virtual void request_turn(Turn turn) = 0;
  // Charges a message with a payload of `size` bytes and its acknowledgement, on both hops. Until
  // end_piece(size), the message may yet cross either hop at any time.
  virtual void begin_piece(std::size_t size) = 0;
  virtual void end_piece(std::size_t size) = 0;
  // Ends a piece of a stream that has ended, once its kRelayPieceLifetime is over.
  virtual void abandon_piece(std::size_t size) = 0;
  // A stream with more unacknowledged bytes than this must not request a turn.
  [[nodiscard]] virtual std::uint64_t get_window_size() const = 0;

 protected:
  ~RelayScheduler() = default;
};

}  // namespace bulkhead
