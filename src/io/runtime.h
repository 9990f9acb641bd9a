#pragma once

#include <cstdint>
#include <utility>

#include "common/types.h"

namespace bulkhead {

// The only source of time, randomness and scheduling for protocol logic, so that the same code
// runs on io_uring and in the simulator. One thread owns a runtime and everything that uses it.
class Runtime {
 public:
  using TimerId = std::uint64_t;

  virtual ~Runtime() = default;

  // Reads the clock; never cached, because leases depend on it.
  virtual Time get_time() = 0;
  // May step in either direction. For display and retention only.
  virtual WallTime get_wall_time() = 0;
  // Cryptographically secure, except in the simulator.
  virtual std::uint64_t get_random() = 0;

  // Prefer Timer. Returns a nonzero id. A zero `delay` runs `callback` after the events that are
  // ready now and before the loop sends or blocks, which is how work is batched.
  virtual TimerId schedule(Duration delay, Callback callback) = 0;
  // Does nothing if the timer has fired.
  virtual void cancel(TimerId id) = 0;
  // Adds `count`, which may be negative, to the requests that await another process. Only a hint.
  virtual void add_remote_requests(std::ptrdiff_t /*count*/) {}
};

// A duration drawn uniformly from [0, limit].
Duration draw_jitter(Runtime& runtime, Duration limit);

// A one-shot timer that its destructor cancels. The callback may restart or destroy it.
class Timer {
 public:
  explicit Timer(Runtime& runtime) : runtime_(runtime) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { stop(); }

  // Replaces the pending callback, if there is one.
  template <typename Function>
  void start(Duration delay, Function function) {
    stop();
    id_ = runtime_.schedule(delay, [this, function = std::move(function)]() mutable {
      id_ = 0;
      function();
    });
  }

  void stop() {
    if (id_ != 0) runtime_.cancel(std::exchange(id_, 0));
  }

  [[nodiscard]] bool is_pending() const { return id_ != 0; }

 private:
  Runtime& runtime_;
  Runtime::TimerId id_ = 0;
};

}  // namespace bulkhead
