#include "protocol/report_encoder.h"

#include <algorithm>
#include <string_view>

#include "common/injected_bug.h"
#include "common/saturating.h"
#include "protocol/timing.h"

namespace bulkhead {
namespace {

// Inventory changes wait this long after the last ones, so a failover and its cutover share one.
constexpr Duration kInventoryChangeInterval = std::chrono::seconds(1);
// On a node with this many degraded replicas they wait longer, because no writer waits for them and
// they are a quarter of the leader's work in a storm. It expects them within 5 s.
constexpr std::size_t kStormDegradedCount = 32;
constexpr Duration kStormInventoryDelay = std::chrono::seconds(3);
constexpr Duration kMinInventoryFigureInterval = std::chrono::seconds(5);
// The pairs that one report refreshes in each section.
constexpr std::size_t kRefreshCountPerReport = 512;

void clear_figures(pb::ReplicaReport& entry) {
  entry.clear_stored_bytes();
  entry.clear_pinned_bytes();
  entry.clear_last_sequence();
  entry.clear_write_count();
  entry.clear_degraded_ms();
  entry.clear_writer_wait_ms();
}

void clear_figures(pb::CopyReport& entry) {
  entry.clear_bytes_per_second();
  if (is_copy_in_progress(entry)) return;
  entry.clear_state();
  entry.clear_remaining_bytes();
  entry.clear_written_bytes_per_second();
}

void clear_figures(pb::CandidateReport& entry) {
  entry.clear_stored_bytes();
  entry.clear_watermark();
}

void clear_figures(pb::CachedCopyReport& entry) {
  entry.clear_stored_bytes();
  entry.clear_watermark();
}

void clear_figures(pb::KeptCopyReport& entry) { entry.clear_stored_bytes(); }

// Never 0.
std::uint64_t hash_message(const google::protobuf::MessageLite& message) {
  thread_local std::string bytes;
  message.SerializeToString(&bytes);
  return std::hash<std::string_view>()(bytes) | 1ULL << 63;
}

template <typename Entry>
std::uint64_t hash_state(const std::optional<Entry>& entry) {
  if (!entry) return 0;
  Entry state = *entry;
  clear_figures(state);
  return hash_message(state);
}

// The order of a hash table differs between runs, and that of a report must not.
std::vector<PairId> sort_unique(std::vector<PairId> ids) {
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

std::vector<PairId> take_sorted(absl::flat_hash_set<PairId>& ids) {
  const absl::flat_hash_set<PairId> taken = std::exchange(ids, {});
  return sort_unique({taken.begin(), taken.end()});
}

template <typename Map>
std::vector<PairId> list_keys(const Map& map, std::vector<PairId> other_ids = {}) {
  for (const auto& [id, value] : map) other_ids.push_back(id);
  return sort_unique(std::move(other_ids));
}

}  // namespace

// Writes one pair's entries of a section, list by list, and records them as sent.
class ReportEncoder::SectionWriter {
 public:
  SectionWriter(PairId id, Selection selection, SentSection& sent, pb::NodeReport& report)
      : id_(id), selection_(selection), sent_(sent), report_(report) {}

  // Returns whether the entry differs from the one sent, in what the selection covers.
  template <typename Entry>
  bool write_entry(std::optional<Entry>& entry, google::protobuf::RepeatedPtrField<Entry>& list,
                   void (pb::ReportChanges::*add_removed_id)(std::uint64_t),
                   bool refreshes_figures = true) {
    const std::size_t index = list_index_++;
    const std::uint64_t state = hash_state(entry);
    bool is_changed = std::exchange(sent_.states.at(index), state) != state;
    if (!is_changed && selection_ == Selection::kChangedState) return false;
    const auto figures =
        static_cast<std::uint32_t>(entry && refreshes_figures ? hash_message(*entry) : 0);
    is_changed |= std::exchange(sent_.figures.at(index), figures) != figures;
    if (!is_changed && selection_ != Selection::kAll) return false;
    if (entry) {
      *list.Add() = *std::move(entry);
    } else if (report_.has_changes()) {
      (report_.mutable_changes()->*add_removed_id)(id_);
    }
    has_written_ = true;
    return is_changed;
  }
  [[nodiscard]] bool has_written() const { return has_written_; }

 private:
  const PairId id_;
  const Selection selection_;
  SentSection& sent_;
  pb::NodeReport& report_;
  std::size_t list_index_ = 0;
  bool has_written_ = false;
};

// The nodes of a zone begin their passes together, and a large zone's would saturate the leader.
std::vector<PairId> ReportEncoder::RefreshPass::take_slice(Duration duration, Time now) {
  const Duration remaining_time = duration - (now - started_at) - kReportInterval;
  const std::size_t undue_count =
      remaining_time > Duration::zero()
          ? static_cast<std::size_t>(static_cast<double>(initial_count) *
                                     to_seconds(remaining_time) / to_seconds(duration))
          : 0;
  const std::size_t count =
      std::min(kRefreshCountPerReport, subtract_saturating(remaining_ids.size(), undue_count));
  const auto begin = remaining_ids.end() - static_cast<std::ptrdiff_t>(count);
  std::vector<PairId> slice(begin, remaining_ids.end());
  remaining_ids.erase(begin, remaining_ids.end());
  return slice;
}

void ReportEncoder::begin_session(bool is_with_controller) {
  if (std::exchange(is_with_controller_, is_with_controller) != is_with_controller)
    full_report_number_ = 0;
  has_leader_answered_ = has_leader_degraded_list_ = has_leader_inventory_ = false;
  is_full_report_due_ = false;
  previous_number_ = 0;
}

void ReportEncoder::mark_changed(PairId id) {
  changed_recovery_ids_.insert(id);
  changed_inventory_ids_.insert(id);
}

bool ReportEncoder::apply_grants(const pb::Grants& grants) {
  has_leader_answered_ = !grants.has_acknowledged_report_number();
  has_leader_degraded_list_ = grants.has_degraded_list();
  figure_interval_ = to_duration(grants.figure_interval_ms());
  if (grants.acknowledged_report_number() > acknowledged_number_) {
    acknowledged_number_ = grants.acknowledged_report_number();
    absl::erase_if(unacknowledged_numbers_,
                   [this](const auto& entry) { return entry.second <= acknowledged_number_; });
  }
  // A request for an earlier report has crossed the full report that answers it.
  is_full_report_due_ |= grants.baseless_report_number() > full_report_number_;
  return is_full_report_due_;
}

void ReportEncoder::encode_report(const Source& source, pb::NodeReport& report, Time now) {
  if (are_changes_enabled_) report.set_stream_id(stream_id_);
  if (std::exchange(is_full_report_due_, false)) {
    report.set_is_full(true);
    full_report_number_ = acknowledged_number_ = report.number();
    unacknowledged_numbers_.clear();
    recovery_pass_ = {.started_at = now};
  }
  const bool is_whole = report.is_full() || full_report_number_ == 0;
  is_whole ? encode_whole_lists(source, report, now) : encode_changes(source, report, now);

  const auto& unreachable_ids = report.unreachable_node_ids();
  if (!is_whole && previous_number_ != 0 &&
      std::ranges::equal(unreachable_ids, sent_unreachable_ids_)) {
    report.clear_unreachable_node_ids();
    report.mutable_changes()->set_are_unreachable_nodes_omitted(true);
  } else {
    sent_unreachable_ids_.assign(unreachable_ids.begin(), unreachable_ids.end());
  }
  previous_number_ = report.number();
}

std::vector<PairId> ReportEncoder::list_all_pair_ids(const Source& source) const {
  return list_keys(sent_recovery_, list_keys(sent_inventory_, source.list_pair_ids()));
}

void ReportEncoder::encode_whole_lists(const Source& source, pb::NodeReport& report, Time now) {
  std::vector<PairId> ids = take_sorted(changed_recovery_ids_);
  if (report.is_full() || previous_number_ == 0) {
    std::ranges::copy(source.list_pair_ids(), std::back_inserter(ids));
  }
  for (const PairId id : list_keys(sent_recovery_, std::move(ids))) {
    encode_recovery_entries(source, id, Selection::kAll, report);
  }
  if (!std::exchange(has_degraded_list_changed_, false) && has_leader_degraded_list_ &&
      !report.is_full()) {
    report.clear_degraded_replicas();
    report.set_is_degraded_list_omitted(true);
  }
  for (const pb::CandidateReport& candidate : report.candidates()) {
    if (candidate.is_standby())
      report.set_provisioned_bytes(report.provisioned_bytes() + candidate.size_bytes());
  }
  if (report.is_full() || is_whole_inventory_due(source, now)) {
    encode_whole_inventory(source, report, now);
  }
}

// During a takeover, every node tries the standby several times, and it need not parse them all.
bool ReportEncoder::is_whole_inventory_due(const Source& source, Time now) {
  if (!has_leader_answered_) return false;
  if (!has_leader_inventory_ || now - inventory_pass_.started_at >= kMinInventoryFigureInterval)
    return true;
  if (now - inventory_sent_at_ < kInventoryChangeInterval) return false;
  // In a link flap every server's replicas change state, which an inventory need not repeat.
  return std::ranges::any_of(take_sorted(changed_inventory_ids_), [&](PairId id) {
    PairEntries entries;
    source.describe_pair(id, Section::kInventory, entries);
    const auto sent = sent_inventory_.find(id);
    return std::array{hash_state(entries.replica), hash_state(entries.cached_copy),
                      hash_state(entries.kept_copy)} !=
           (sent == sent_inventory_.end() ? SentSection() : sent->second.lists).states;
  });
}

void ReportEncoder::encode_whole_inventory(const Source& source, pb::NodeReport& report, Time now) {
  changed_inventory_ids_.clear();
  has_inventory_changed_ = false;
  inventory_pass_ = {.started_at = now};
  report.mutable_inventory();
  for (const PairId id : list_all_pair_ids(source)) {
    encode_inventory_entries(source, id, Selection::kAll, report, now);
  }
  if (std::exchange(has_leader_inventory_, true) && !has_inventory_changed_ && !report.is_full()) {
    return report.clear_inventory();
  }
  inventory_sent_at_ = now;
}

void ReportEncoder::encode_changes(const Source& source, pb::NodeReport& report, Time now) {
  const bool is_resumed = previous_number_ == 0;
  report.mutable_changes()->set_base_number(is_resumed ? acknowledged_number_ : previous_number_);
  // The leader may have any report since the acknowledged one, and entries replace older ones.
  if (is_resumed && !is_bug_injected("drop_unacknowledged_changes")) {
    for (const PairId id : list_keys(unacknowledged_numbers_)) {
      encode_recovery_entries(source, id, Selection::kAll, report);
      encode_inventory_entries(source, id, Selection::kAll, report, now);
    }
  }
  for (const PairId id : take_sorted(changed_recovery_ids_)) {
    encode_recovery_entries(source, id, Selection::kChangedState, report);
  }
  // In a small zone every periodic report has a pass, although their times vary.
  if (recovery_pass_.remaining_ids.empty() &&
      now - recovery_pass_.started_at >= std::max(figure_interval_, kReportInterval / 2)) {
    recovery_pass_ = {list_keys(sent_recovery_), now};
  }
  for (const PairId id : recovery_pass_.take_slice(figure_interval_, now)) {
    encode_recovery_entries(source, id, Selection::kChangedFigures, report);
  }
  encode_cached_candidates(source, report, now);
  if (are_inventory_changes_due(now)) encode_inventory_changes(source, report, now);
  const pb::ReportChanges& changes = report.changes();
  if (report.inventory().ByteSizeLong() != 0 || !changes.removed_replica_ids().empty() ||
      !changes.removed_cached_copy_ids().empty() || !changes.removed_kept_copy_ids().empty()) {
    inventory_sent_at_ = now;
  } else {
    report.clear_inventory();
  }
}

// Between its removal and the next inventory, the leader would know of no such copy.
void ReportEncoder::encode_cached_candidates(const Source& source, pb::NodeReport& report,
                                             Time now) {
  for (const PairId id : convert_integers<PairId>(report.changes().removed_candidate_ids())) {
    PairEntries entries;
    source.describe_pair(id, Section::kInventory, entries);
    if (entries.cached_copy)
      encode_inventory_entries(source, id, Selection::kChangedState, report, now);
  }
}

bool ReportEncoder::are_inventory_changes_due(Time now) {
  if (degraded_count_ >= kStormDegradedCount) storm_seen_at_ = now;
  if (now - inventory_sent_at_ < kInventoryChangeInterval) return false;
  if (now < storm_seen_at_ + kInventoryChangeInterval &&
      now - inventory_examined_at_ < kStormInventoryDelay) {
    return false;
  }
  inventory_examined_at_ = now;
  return true;
}

// The pass also finds a change of state for which mark_changed() was not called.
void ReportEncoder::encode_inventory_changes(const Source& source, pb::NodeReport& report,
                                             Time now) {
  for (const PairId id : take_sorted(changed_inventory_ids_)) {
    encode_inventory_entries(source, id, Selection::kChangedState, report, now);
  }
  if (inventory_pass_.remaining_ids.empty() &&
      now - inventory_pass_.started_at >= std::max(figure_interval_, kMinInventoryFigureInterval)) {
    inventory_pass_ = {list_all_pair_ids(source), now};
  }
  for (const PairId id : inventory_pass_.take_slice(figure_interval_, now)) {
    encode_inventory_entries(source, id, Selection::kChangedFigures, report, now);
    if (!sent_recovery_.contains(id))
      encode_recovery_entries(source, id, Selection::kChangedState, report);
  }
}

void ReportEncoder::encode_recovery_entries(const Source& source, PairId id, Selection selection,
                                            pb::NodeReport& report) {
  PairEntries entries;
  source.describe_pair(id, Section::kRecovery, entries);
  if (entries.copy && is_copy_in_progress(*entries.copy)) changed_recovery_ids_.insert(id);
  const auto sent = sent_recovery_.try_emplace(id).first;
  SectionWriter writer(id, selection, sent->second, report);
  degraded_count_ += (entries.degraded_replica ? 1 : 0) - (sent->second.states[0] != 0 ? 1 : 0);
  // A degraded replica takes no writes, and placement counts its ages on by itself.
  has_degraded_list_changed_ |=
      writer.write_entry(entries.degraded_replica, *report.mutable_degraded_replicas(),
                         &pb::ReportChanges::add_removed_degraded_ids, /*refreshes_figures=*/false);
  writer.write_entry(entries.copy, *report.mutable_copies(),
                     &pb::ReportChanges::add_removed_copy_ids);
  writer.write_entry(entries.candidate, *report.mutable_candidates(),
                     &pb::ReportChanges::add_removed_candidate_ids);
  if (sent->second.is_empty()) sent_recovery_.erase(sent);
  if (writer.has_written() && report.has_changes()) unacknowledged_numbers_[id] = report.number();
}

void ReportEncoder::encode_inventory_entries(const Source& source, PairId id, Selection selection,
                                             pb::NodeReport& report, Time now) {
  const auto [sent, is_new] = sent_inventory_.try_emplace(id);
  // Writes are counted only once in a report.
  if (!is_new && sent->second.report_number == report.number()) return;
  PairEntries entries;
  source.describe_pair(id, Section::kInventory, entries);
  const std::uint64_t write_count = entries.replica ? entries.replica->write_count() : 0;
  // The count is lower if the replica was deleted and created again.
  if (entries.replica && write_count >= sent->second.write_count)
    entries.replica->set_write_count(write_count - sent->second.write_count);

  pb::Inventory& inventory = *report.mutable_inventory();
  const int replica_index = inventory.replicas_size();
  SectionWriter writer(id, selection, sent->second.lists, report);
  has_inventory_changed_ |= writer.write_entry(entries.replica, *inventory.mutable_replicas(),
                                               &pb::ReportChanges::add_removed_replica_ids);
  has_inventory_changed_ |=
      writer.write_entry(entries.cached_copy, *inventory.mutable_cached_copies(),
                         &pb::ReportChanges::add_removed_cached_copy_ids);
  has_inventory_changed_ |= writer.write_entry(entries.kept_copy, *inventory.mutable_kept_copies(),
                                               &pb::ReportChanges::add_removed_kept_copy_ids);
  if (inventory.replicas_size() > replica_index) {
    pb::ReplicaReport& replica = *inventory.mutable_replicas(replica_index);
    if (!is_new && replica.write_count() != 0)
      replica.set_write_period_ms(to_milliseconds(now - sent->second.counted_at));
    sent->second.write_count = write_count;
    sent->second.report_number = report.number();
  }
  if (is_new || selection != Selection::kChangedState || writer.has_written())
    sent->second.counted_at = now;
  if (sent->second.lists.is_empty()) sent_inventory_.erase(sent);
  if (writer.has_written() && report.has_changes()) unacknowledged_numbers_[id] = report.number();
}

}  // namespace bulkhead
