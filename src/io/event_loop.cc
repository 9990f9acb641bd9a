#include "io/event_loop.h"

#include <malloc.h>
#include <poll.h>
#include <sched.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <deque>
#include <vector>

#include "common/check.h"
#include "common/object_cache.h"
#include "io/busy_poll_policy.h"
#include "io/mailbox.h"
#include "io/processor_load.h"
#include "io/ring.h"
#include "io/timer_queue.h"

namespace bulkhead {
namespace {

constexpr Duration kTurnWindow = std::chrono::minutes(1);
// A chain of zero-delay timers yields to I/O after this many links.
constexpr int kMaxImmediateRounds = 8;
constexpr Duration kMinBackgroundBudget = std::chrono::microseconds(500);
constexpr Duration kMaxBackgroundBudget = std::chrono::milliseconds(25);
// Behind a longer disk queue, a wakeup is a negligible part of the latency.
constexpr int kMaxPolledDiskOperationCount = 8;
// Likewise behind this many requests to other processes. A brief poll still saves their senders the
// wakeup if replies are frequent.
constexpr std::ptrdiff_t kMaxPolledRemoteRequestCount = 8;
constexpr Duration kBriefPollLimit = std::chrono::microseconds(50);
constexpr Duration kTrimInterval = std::chrono::seconds(2);

Time read_clock() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

}  // namespace

struct EventLoop::State {
  struct BackgroundWork {
    Callback callback;
    Time scheduled_at;
  };

  void watch_mailbox() {
    ring->start_poll(mailbox->get_event().get(), POLLIN, [this](int, std::uint32_t) {
      watch_mailbox();
      for (Callback& callback : mailbox->take_callbacks(false)) callback();
    });
  }

  void run_deferred_work() {
    for (int round = 0; round < kMaxImmediateRounds && timers.has_immediates(); ++round) {
      timers.run_immediates();
    }
    while (!flushes.empty()) {
      running_flushes.swap(flushes);
      for (Callback& callback : running_flushes) callback();
      running_flushes.clear();
    }
  }

  // The budget grows with the loop's other work, or a saturated loop would finish no handshake.
  void run_background_work(Time iteration_start) {
    if (background.empty()) return;
    const Time now = read_clock();
    const Time deadline = now + std::clamp((now - std::min(now, iteration_start)) / 2,
                                           kMinBackgroundBudget, kMaxBackgroundBudget);
    do {
      Callback callback = std::move(background.front().callback);
      background.pop_front();
      if (urgent_background_count > 0) --urgent_background_count;
      callback();
    } while (!background.empty() && read_clock() < deadline);
  }

  void wait_for_events(Time now) {
    const bool has_work = timers.has_immediates() || !flushes.empty() || !background.empty();
    const Duration timeout = std::min(timers.get_next_deadline(), next_trim) - now;
    if (has_work || timeout <= Duration::zero() || ring->has_pending_completions()) {
      return ring->submit_and_wait(Duration::zero());
    }
    if (options.busy_poll_limit <= Duration::zero() ||
        disk_operation_count > kMaxPolledDiskOperationCount || !poll_policy.should_poll(now)) {
      return ring->submit_and_wait(timeout);
    }
    ring->submit_and_wait(Duration::zero());
    if (ring->has_pending_completions()) return;
    const Duration poll_limit = remote_request_count > kMaxPolledRemoteRequestCount
                                    ? std::min(options.busy_poll_limit, kBriefPollLimit)
                                    : options.busy_poll_limit;
    const Time poll_end = std::min(read_clock() + poll_limit, now + timeout);
    while (!ring->has_pending_completions() && read_clock() < poll_end) {
      // The kernel finishes a durable write on a worker that is bound to this processor.
      ::sched_yield();
    }
    const bool found_event = ring->has_pending_completions();
    poll_policy.record_poll(found_event);
    ring->submit_and_wait(found_event ? Duration::zero() : now + timeout - read_clock());
  }

  void record_turn(Time start, Time end) {
    if (end >= next_turn_window) {
      longest_turns = {Duration::zero(), longest_turns[0]};
      next_turn_window = end + kTurnWindow;
    }
    longest_turns[0] = std::max(longest_turns[0], end - start);
  }

  // Returns the memory of a past burst to the system.
  void trim_memory(Time now) {
    next_trim = now + kTrimInterval;
    reset_object_cache(/*is_enabled=*/true);
    const std::size_t pooled_bytes = Buffer::trim_pool();
    peak_pooled_bytes = std::max(peak_pooled_bytes, pooled_bytes);
    if (peak_pooled_bytes > kMiB && pooled_bytes < kMiB / 2) {
      ::malloc_trim(0);
      peak_pooled_bytes = 0;
    }
  }

  EventLoopOptions options;
  std::unique_ptr<Ring> ring;
  std::shared_ptr<Mailbox> mailbox = std::make_shared<Mailbox>();
  TimerQueue timers;
  std::vector<Callback> flushes;
  std::vector<Callback> running_flushes;
  std::deque<BackgroundWork> background;
  std::ptrdiff_t urgent_background_count = 0;  // They are at the front.
  ProcessorLoad processor_load;
  BusyPollPolicy poll_policy{[this] { return processor_load.has_idle_processors(read_clock()); }};
  int disk_operation_count = 0;
  std::ptrdiff_t remote_request_count = 0;
  Time next_trim;
  Time next_turn_window;
  std::array<Duration, 2> longest_turns{};  // Of the present window and the one before.
  std::size_t peak_pooled_bytes = 0;
  std::array<std::uint64_t, 32> random_values{};
  std::size_t random_count = 0;
};

Result<std::unique_ptr<EventLoop>> EventLoop::create(const EventLoopOptions& options) {
  auto state = std::make_unique<State>();
  if (!state->mailbox->get_event().is_open()) return make_system_error(errno, "eventfd failed");
  BULKHEAD_ASSIGN_OR_RETURN(ring, Ring::create());
  state->options = options;
  state->ring = std::move(ring);
  state->watch_mailbox();
  return std::unique_ptr<EventLoop>(new EventLoop(std::move(state)));
}

EventLoop::EventLoop(std::unique_ptr<State> state) : state_(std::move(state)) {}

EventLoop::~EventLoop() {
  // Pending callbacks may own objects whose destructors use the loop.
  state_->mailbox->take_callbacks(true);
  state_->urgent_background_count = 0;
  std::exchange(state_->background, {});
  std::exchange(state_->flushes, {});
  state_->timers.clear();
  state_->ring->abandon_operations();
}

void EventLoop::run() {
  State& state = *state_;
  reset_object_cache(/*is_enabled=*/true);
  state.run_deferred_work();
  Time turn_start = read_clock();
  while (!state.mailbox->take_stop_request()) {
    // Only timers that expired before the sockets were polled may fire. One that expires during
    // the wait fires in the next iteration, which does not block.
    const Time cutoff = read_clock();
    state.record_turn(turn_start, cutoff);
    if (cutoff >= state.next_trim) state.trim_memory(cutoff);
    const bool had_background_work = !state.background.empty();  // Then the wait does not block.
    state.wait_for_events(cutoff);
    turn_start = read_clock();
    state.ring->dispatch_completions();
    state.timers.run_expired(cutoff);
    state.run_background_work(had_background_work ? cutoff : Time::max());
    state.run_deferred_work();
  }
  state.record_turn(turn_start, read_clock());
  state.ring->submit_and_wait(Duration::zero());
  reset_object_cache(/*is_enabled=*/false);
}

Duration EventLoop::get_longest_turn() const { return std::ranges::max(state_->longest_turns); }

void EventLoop::stop() { state_->mailbox->request_stop(); }

void EventLoop::post(Callback callback) { state_->mailbox->post(std::move(callback)); }

Time EventLoop::get_time() { return read_clock(); }

WallTime EventLoop::get_wall_time() { return std::chrono::system_clock::now(); }

std::uint64_t EventLoop::get_random() {
  auto& values = state_->random_values;
  if (state_->random_count == 0) {
    BULKHEAD_CHECK(::getentropy(values.data(), sizeof(values)) == 0, "errno={}", errno);
    state_->random_count = values.size();
  }
  return values[--state_->random_count];
}

Runtime::TimerId EventLoop::schedule(Duration delay, Callback callback) {
  if (delay <= Duration::zero()) return state_->timers.add_immediate(std::move(callback));
  const Time now = read_clock();
  return state_->timers.add_timer(now + std::min(delay, Time::max() - now), std::move(callback));
}

void EventLoop::cancel(TimerId id) { state_->timers.cancel(id); }

void EventLoop::add_remote_requests(std::ptrdiff_t count) { state_->remote_request_count += count; }

Ring& EventLoop::get_ring() { return *state_->ring; }

void EventLoop::add_disk_operations(int count) { state_->disk_operation_count += count; }

void EventLoop::schedule_flush(Callback callback) {
  state_->flushes.push_back(std::move(callback));
}

void EventLoop::schedule_background(Callback callback, bool is_urgent) {
  auto& queue = state_->background;
  queue.insert(queue.begin() + state_->urgent_background_count,
               State::BackgroundWork{std::move(callback), read_clock()});
  if (is_urgent) ++state_->urgent_background_count;
}

// The work that is not urgent is ordered from the newest to the oldest.
Duration EventLoop::get_background_delay() const {
  const auto& queue = state_->background;
  if (std::ssize(queue) == state_->urgent_background_count) return {};
  return read_clock() - queue.back().scheduled_at;
}

absl::AnyInvocable<void(Callback)> EventLoop::create_poster() {
  return [mailbox = state_->mailbox](Callback callback) { mailbox->post(std::move(callback)); };
}

}  // namespace bulkhead
