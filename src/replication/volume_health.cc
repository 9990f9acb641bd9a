#include "replication/volume_health.h"

#include <algorithm>

namespace bulkhead {
namespace {

// Longer than the interval at which an allocation is retried, and shorter than the time in which
// the controller notices a silent member.
constexpr Duration kConfirmationLifetime = std::chrono::seconds(2);
constexpr Duration kHealthQueryInterval = std::chrono::seconds(1);
constexpr Duration kHealthQueryTimeout = std::chrono::seconds(1);

}  // namespace

void VolumeHealthTable::set_health(PairId id, VolumeHealth health) {
  const Time now = runtime_.get_time();
  entries_[id] = {health, now, health == VolumeHealth::kUnknown ? now : now + kHealthQueryInterval};
  unavailable_ids_.erase(id);
  if (health == VolumeHealth::kUnavailable) unavailable_ids_.insert(id);
}

void VolumeHealthTable::forget_volume(PairId id) {
  entries_.erase(id);
  unavailable_ids_.erase(id);
}

void VolumeHealthTable::request_confirmations(std::span<const PairId> ids) {
  const Time now = runtime_.get_time();
  std::vector<PairId> queried_ids;
  for (const PairId id : ids) {
    Entry& entry = entries_[id];
    if (now < entry.next_query_at) continue;
    entry.next_query_at = now + kHealthQueryInterval;
    entry.unanswered_since = entry.unanswered_since.value_or(now);
    queried_ids.push_back(id);
  }
  if (!queried_ids.empty()) query_handler_(queried_ids);
}

VolumeHealthTable::Entry VolumeHealthTable::get_entry(PairId id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? Entry() : found->second;
}

VolumeHealth VolumeHealthTable::get_health(PairId id) const {
  const Entry entry = get_entry(id);
  return entry.unanswered_since && !is_awaiting_answer(id)
             ? std::max(entry.health, VolumeHealth::kUnknown)
             : entry.health;
}

bool VolumeHealthTable::is_confirmed(PairId id) const {
  const Entry entry = get_entry(id);
  return entry.health <= VolumeHealth::kDegraded &&
         runtime_.get_time() < entry.answered_at + kConfirmationLifetime;
}

bool VolumeHealthTable::has_open_query(PairId id) const {
  return get_entry(id).unanswered_since.has_value();
}

bool VolumeHealthTable::is_awaiting_answer(PairId id) const {
  const std::optional<Time> since = get_entry(id).unanswered_since;
  return since && runtime_.get_time() < *since + kHealthQueryTimeout;
}

}  // namespace bulkhead
