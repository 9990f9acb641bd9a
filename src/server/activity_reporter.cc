#include "server/activity_reporter.h"

namespace bulkhead {
namespace {

pb::IoRates compute_rates(const ActivityReporter::Totals& totals, Duration interval) {
  const auto per_second = [&](auto total) {
    return static_cast<float>(static_cast<double>(total) / to_seconds(interval));
  };
  pb::IoRates rates;
  rates.set_read_iops(per_second(totals.reads.count));
  rates.set_write_iops(per_second(totals.writes.count));
  rates.set_read_bytes_per_second(per_second(totals.reads.bytes));
  rates.set_write_bytes_per_second(per_second(totals.writes.bytes));
  rates.set_read_wait(per_second(to_seconds(totals.reads.wait)));
  rates.set_write_wait(per_second(to_seconds(totals.writes.wait)));
  rates.set_throttled_wait(per_second(to_seconds(totals.throttled_wait)));
  return rates;
}

}  // namespace

ActivityReporter::ActivityReporter(Runtime& runtime, Store& store, ReplicaTable& replicas)
    : runtime_(runtime), store_(store), replicas_(replicas), reported_at_(runtime.get_time()) {}

std::shared_ptr<ActivityReporter::Totals> ActivityReporter::get_totals(PairId id) {
  std::shared_ptr<Totals>& totals = entries_[id].totals;
  if (totals == nullptr) totals = std::make_shared<Totals>();
  return totals;
}

void ActivityReporter::record_stall(Totals& totals, const Stall& stall) {
  stall_durations_.record_duration(stall.get_duration());
  if (!totals.longest_stall || totals.longest_stall->get_duration() < stall.get_duration()) {
    totals.longest_stall = stall;
  }
}

// The delay spreads the first reports of a zone's nodes, which register together.
void ActivityReporter::restart_session() {
  for (auto& [id, entry] : entries_) entry.reported_idle_bytes.reset();
  const std::uint64_t delay_ms = 1 + store_.get_node_id() % to_milliseconds(interval_);
  due_at_ = runtime_.get_time() + to_duration(delay_ms);
}

void ActivityReporter::fill_heartbeat(pb::Heartbeat& heartbeat) {
  const Time now = runtime_.get_time();
  if (now < due_at_) return;
  for (const auto& [id, replica] : replicas_.get_replicas()) {
    if (replica.is_primary()) entries_.try_emplace(id);
  }
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    auto& [id, entry] = *iterator;
    const Replica* replica = replicas_.find_replica(id);
    if (replica != nullptr) report_pair(id, entry, now, heartbeat);
    if (entry.totals.use_count() == 1) entry.totals.reset();
    const bool is_needed = entry.totals != nullptr || (replica != nullptr && replica->is_primary());
    iterator = is_needed ? std::next(iterator) : entries_.erase(iterator);
  }
  reported_at_ = now;
  due_at_ = now + interval_;
}

void ActivityReporter::report_pair(PairId id, Entry& entry, Time now, pb::Heartbeat& heartbeat) {
  const Totals totals = entry.totals != nullptr ? std::exchange(*entry.totals, {}) : Totals();
  const std::uint64_t stored_bytes = store_.get_stored_bytes(id);
  const bool is_idle = totals.reads.count + totals.writes.count == 0;
  if (is_idle && entry.reported_idle_bytes == stored_bytes) return;
  entry.reported_idle_bytes = is_idle ? std::optional(stored_bytes) : std::nullopt;
  pb::PairActivity& activity = *heartbeat.add_activities();
  activity.set_pair_id(id);
  activity.set_stored_bytes(stored_bytes);
  if (!is_idle) *activity.mutable_rates() = compute_rates(totals, now - reported_at_);
  if (!totals.longest_stall) return;
  pb::WriteStall& stall = *activity.mutable_stall();
  stall.set_duration_ms(to_milliseconds(totals.longest_stall->get_duration()));
  stall.set_cause(totals.longest_stall->cause);
  stall.set_peer_node_id(totals.longest_stall->peer_id);
  stall.set_age_ms(to_milliseconds(now - totals.longest_stall->ended_at));
}

}  // namespace bulkhead
