#include "sim/scheduler.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/work_counter.h"

namespace bulkhead::sim {
namespace {

// An event id is the order of scheduling, followed by the index of the event's slot.
constexpr int kSlotIndexBits = 24;
constexpr std::uint64_t kSlotIndexMask = (std::uint64_t{1} << kSlotIndexBits) - 1;

}  // namespace

Scheduler::EventId Scheduler::schedule(Duration delay, Callback callback, Group* group) {
  if (free_slot_indexes_.empty()) {
    BULKHEAD_CHECK(slots_.size() <= kSlotIndexMask, "too many pending events");
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const EventId id = (++scheduled_count_ << kSlotIndexBits) | free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  delay = std::max(delay, Duration::zero());
  get_slot(id) = {id, group, get_group_time(group) + delay, std::move(callback)};
  queue_.push({now_ + delay, id});
  return id;
}

void Scheduler::cancel(EventId id) {
  if (id != 0 && get_slot(id).id == id) release_slot(id);
}

void Scheduler::cancel_group(const Group* group) {
  if (running_group_ == group) running_group_ = nullptr;
  // Destroying a callback may schedule events, which invalidates iterators.
  for (std::size_t index = 0; index < slots_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    if (slots_[index].group == group) cancel(slots_[index].id);
  }
}

void Scheduler::freeze_group(Group& group) {
  group.is_suspended = true;
  if (!group.frozen_at) group.frozen_at = now_;
}

Duration Scheduler::get_group_time(const Group* group) const {
  return group != nullptr ? group->frozen_at.value_or(now_) - group->earlier_frozen_time : now_;
}

void Scheduler::resume_group(Group& group) {
  group.is_suspended = false;
  group.earlier_frozen_time += now_ - std::exchange(group.frozen_at, {}).value_or(now_);
  for (const EventId id : std::exchange(group.deferred_ids, {})) queue_.push({now_, id});
}

void Scheduler::run_for(Duration duration) {
  const Duration deadline = now_ + duration;
  while (run_next_event(deadline)) {
  }
}

bool Scheduler::run_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const Duration deadline = now_ + timeout;
  while (!predicate()) {
    if (!run_next_event(deadline)) return predicate();
  }
  return true;
}

Scheduler::Slot& Scheduler::get_slot(EventId id) { return slots_[id & kSlotIndexMask]; }

Callback Scheduler::release_slot(EventId id) {
  free_slot_indexes_.push_back(id & kSlotIndexMask);
  return std::exchange(get_slot(id), {}).callback;
}

bool Scheduler::run_next_event(Duration deadline) {
  while (!queue_.empty() && queue_.top().time <= deadline) {
    const auto [time, id] = queue_.top();
    queue_.pop();
    const Slot& slot = get_slot(id);
    if (slot.id != id) continue;
    if (slot.group != nullptr && slot.group->is_suspended) {
      slot.group->deferred_ids.push_back(id);
      continue;
    }
    now_ = time;
    if (const Duration delay = slot.group_time - get_group_time(slot.group); delay.count() > 0) {
      queue_.push({now_ + delay, id});
      continue;
    }
    ++event_count_;
    add_to_digest(time.count() ^ id);
    running_group_ = slot.group;
    // A checker may run a world of its own inside an event, which is not that event's work.
    const std::uint64_t outer_work = std::exchange(work_unit_count, 0);
    release_slot(id)();
    const std::uint64_t work = std::exchange(work_unit_count, outer_work);
    if (work > kMaxTurnWork && running_group_ != nullptr && on_long_turn_) {
      on_long_turn_(running_group_->name, work);
    }
    running_group_ = nullptr;
    return true;
  }
  now_ = deadline;
  return false;
}

}  // namespace bulkhead::sim
