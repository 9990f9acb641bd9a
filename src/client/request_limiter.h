#pragma once

#include <deque>

#include "common/token_bucket.h"
#include "io/runtime.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

// Holds the requests of one attachment to its volume's I/O limits, where no single server sees all
// of them: those of a volume's segments, and those of a snapshot, which either member may answer.
class RequestLimiter {
 public:
  // It must live as long as the limiter's event loop may run its timer.
  class Waiter {
   public:
    // admit_request() now succeeds until the next charge.
    virtual void handle_turn() = 0;
    // Runs during a long wait, for a waiter that is not notified when the limits change.
    virtual void refresh_limits() {}

   protected:
    ~Waiter() = default;
  };

  explicit RequestLimiter(Runtime& runtime)
      : runtime_(runtime), timer_(runtime), refresh_timer_(runtime) {}

  // Ignores limits with a lower `change_count` than the present ones.
  void set_limits(const pb::IoLimits& limits, std::uint64_t change_count);
  // Whether `waiter` may send a request now. If not, it gets a turn later.
  bool admit_request(Waiter& waiter) { return !is_limited_ || take_turn(waiter); }
  void charge_request(std::uint64_t transfer_size);

 private:
  bool take_turn(Waiter& waiter);
  [[nodiscard]] Duration get_delay() const;
  void grant_turns();
  void schedule_refresh();

  Runtime& runtime_;
  std::uint64_t change_count_ = 0;
  bool is_limited_ = false;
  TokenBucket request_bucket_;
  TokenBucket byte_bucket_;
  std::deque<Waiter*> waiters_;
  Waiter* granted_waiter_ = nullptr;
  Timer timer_;
  Timer refresh_timer_;
  std::size_t refresh_count_ = 0;
};

}  // namespace bulkhead
