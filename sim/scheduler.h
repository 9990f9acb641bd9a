#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <queue>
#include <string>
#include <vector>

#include "common/types.h"

namespace bulkhead::sim {

// In the units of common/work_counter.h.
inline constexpr std::uint64_t kMaxTurnWork = 131072;

// The discrete-event queue. Events run in the order of their time, then of their scheduling.
class Scheduler {
 public:
  using EventId = std::uint64_t;

  // Events that are suspended or cancelled together, such as those of one process.
  struct Group {
    std::string name;
    bool is_suspended = false;
    std::vector<EventId> deferred_ids;
    // While a group is frozen its time stands still, so its events move by the same amount.
    std::optional<Duration> frozen_at;
    Duration earlier_frozen_time{};
  };

  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  ~Scheduler() { cancel_group(nullptr); }

  // True time since the start of the simulation. Processes see only their own clocks.
  [[nodiscard]] Duration get_time() const { return now_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }
  // A hash of the time and id of every event so far, to check determinism.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }
  void add_to_digest(std::uint64_t value) { digest_ = (digest_ ^ value) * 0x100000001b3; }

  // For traces: the group on whose behalf the current event runs, or null.
  [[nodiscard]] const Group* get_running_group() const { return running_group_; }
  void set_running_group(const Group* group) { running_group_ = group; }

  // Called with the group's name and the work of each event that exceeds kMaxTurnWork.
  using LongTurnHandler = absl::AnyInvocable<void(const std::string&, std::uint64_t)>;
  void set_long_turn_handler(LongTurnHandler handler) { on_long_turn_ = std::move(handler); }

  // Returns a nonzero id.
  EventId schedule(Duration delay, Callback callback, Group* group = nullptr);
  // Does nothing if the event has run.
  void cancel(EventId id);
  void cancel_group(const Group* group);
  void freeze_group(Group& group);
  // Ends a suspension or a freeze.
  void resume_group(Group& group);
  // get_time() without the periods in which `group` was frozen. `group` may be null.
  [[nodiscard]] Duration get_group_time(const Group* group) const;

  void run_for(Duration duration);
  // Evaluates `predicate` after every event. Returns false if `timeout` passes first.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> predicate,
                               Duration timeout = std::chrono::seconds(60));

 private:
  struct Slot {
    EventId id = 0;  // 0 while the slot is free.
    Group* group = nullptr;
    Duration group_time{};  // When the event is due.
    Callback callback;
  };
  struct QueueEntry {
    Duration time;
    EventId id;
    auto operator<=>(const QueueEntry&) const = default;
  };

  Slot& get_slot(EventId id);
  Callback release_slot(EventId id);
  bool run_next_event(Duration deadline);

  Duration now_{};
  const Group* running_group_ = nullptr;
  LongTurnHandler on_long_turn_;
  std::uint64_t scheduled_count_ = 0;
  std::uint64_t event_count_ = 0;
  std::uint64_t digest_ = 0;
  std::vector<Slot> slots_;
  std::vector<std::size_t> free_slot_indexes_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
};

}  // namespace bulkhead::sim
