#pragma once

#include <memory>

#include "common/status.h"
#include "common/types.h"
#include "io/runtime.h"

namespace bulkhead {

class Ring;

struct EventLoopOptions {
  // How long to poll before blocking, while events are frequent and processors are idle.
  Duration busy_poll_limit = std::chrono::milliseconds(1);
};

// The production Runtime, on io_uring and CLOCK_BOOTTIME. It must outlive everything that uses it.
// A timer fires only after the socket data that had arrived by its deadline was delivered, so a
// pause of this process does not look like the silence of a peer.
class EventLoop final : public Runtime {
 public:
  static Result<std::unique_ptr<EventLoop>> create(const EventLoopOptions& options = {});
  ~EventLoop() override;

  // Handles events until stop(). May be called again afterwards.
  void run();
  // Makes the current or else the next run() return. Thread-safe.
  void stop();
  // Runs `callback` on the loop's thread, in posting order. Thread-safe.
  void post(Callback callback);

  // The longest time for which one iteration has kept events waiting, in the last one to two
  // minutes.
  [[nodiscard]] Duration get_longest_turn() const;

  Time get_time() override;
  WallTime get_wall_time() override;
  std::uint64_t get_random() override;
  TimerId schedule(Duration delay, Callback callback) override;
  void cancel(TimerId id) override;
  void add_remote_requests(std::ptrdiff_t count) override;

  // For the implementations of streams and disks.
  Ring& get_ring();
  // Counts disk operations in flight: +1 at submission, -1 at completion.
  void add_disk_operations(int count);
  // Runs `callback` after the zero-delay timers of this iteration, just before submission. A
  // callback may schedule another, which follows all the others.
  void schedule_flush(Callback callback);
  // Queues processor-heavy work, such as a TLS handshake step. Each iteration spends half a
  // millisecond on the queue, or a third of its time if that is more, so a crowd of new connections
  // does not delay the established ones. The newest work runs first: in order of arrival, a long
  // queue would serve only peers that have already given up (journal/controller-scale.md).
  // Urgent work runs before all other.
  void schedule_background(Callback callback, bool is_urgent = false);
  // How long the oldest background work that is not urgent has waited. Zero if there is none.
  [[nodiscard]] Duration get_background_delay() const;
  // Returns a function that is like post(), but may outlive the loop and then does nothing.
  absl::AnyInvocable<void(Callback)> create_poster();

 private:
  struct State;
  explicit EventLoop(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace bulkhead
