#pragma once

#include <utility>
#include <vector>

#include "client/block_client.h"

namespace bulkhead {

// Completes a request when all its pieces have, with the first error. Any other error replaces
// CANCELLED, which states that the next process continues every unfinished piece.
class PieceJoiner {
 public:
  explicit PieceJoiner(AttachedVolume::WriteCallback on_done) : on_done_(std::move(on_done)) {}

  void add_piece() { ++pending_count_; }
  void complete_piece(const Status& status) {
    if (!status.ok() && (status_.ok() || absl::IsCancelled(status_))) status_ = status;
    if (--pending_count_ == 0) on_done_(status_);
  }

 private:
  AttachedVolume::WriteCallback on_done_;
  std::size_t pending_count_ = 0;
  Status status_;
};

// Completes the requests that need no server, from the event loop.
class DeferredCompletions {
 public:
  explicit DeferredCompletions(Runtime& runtime) : timer_(runtime) {}

  template <typename Value, typename Function>
  void add(Value result, Function on_done) {
    add([result = std::move(result), on_done = std::move(on_done)]() mutable {
      on_done(std::move(result));
    });
  }

  void add(Callback callback) {
    callbacks_.push_back(std::move(callback));
    timer_.start(Duration::zero(), [this] {
      for (Callback& deferred : std::exchange(callbacks_, {})) deferred();
    });
  }

 private:
  std::vector<Callback> callbacks_;
  Timer timer_;
};

inline Status make_missing_write_error(ByteRange range) {
  return make_error(StatusCode::kAborted, "the volume has no write at offset {} with length {}",
                    range.offset, range.length);
}

inline Status check_request_range(ByteRange range, std::uint64_t volume_size) {
  if (range.offset <= volume_size && range.length <= volume_size - range.offset) return {};
  return make_error(StatusCode::kOutOfRange,
                    "offset {} with length {} ends past the volume's size of {} bytes",
                    range.offset, range.length, volume_size);
}

}  // namespace bulkhead
