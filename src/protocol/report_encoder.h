#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <vector>

#include "common/types.h"
#include "protocol/recovery.pb.h"

namespace bulkhead {

// A standby that follows its writer changes with every write, and not in a way that placement
// reacts to. Every report has the progress of any other copy.
inline bool is_copy_in_progress(const pb::CopyReport& copy) {
  constexpr std::uint64_t kCaughtUpBytes = 4 * kMiB;
  return !copy.is_listed() || copy.remaining_bytes() >= kCaughtUpBytes ||
         copy.stream_state() == pb::CopyReport::LAGGING ||
         (copy.state() != pb::CopyReport::COPYING && copy.state() != pb::CopyReport::CAUGHT_UP);
}

// The last report that the leader has applied, or has received if it takes no changes yet.
inline std::uint64_t get_handled_report_number(const pb::Grants& grants) {
  return grants.acknowledged_report_number() != 0 ? grants.acknowledged_report_number()
                                                  : grants.report_number();
}

// A node's entries for one pair in the lists of a report.
struct PairEntries {
  std::optional<pb::ReplicaReport> degraded_replica;
  std::optional<pb::CopyReport> copy;
  std::optional<pb::CandidateReport> candidate;
  // The inventory. `write_count` never restarts here: the encoder sends the differences.
  std::optional<pb::ReplicaReport> replica;
  std::optional<pb::CachedCopyReport> cached_copy;
  std::optional<pb::KeptCopyReport> kept_copy;
};

// Writes the lists of a node's reports ("Reports" in docs/internals/recovery.md). They are whole
// until the leader asks for a full report, and from then on hold only the entries that have
// changed.
//
// An entry has a state, whose changes are sent promptly, and figures such as its stored bytes,
// which are refreshed at the leader's pace. Every field that is not a known figure is state.
class ReportEncoder {
 public:
  // The entries that describe_pair() must set. It may set more.
  enum class Section : std::uint8_t { kRecovery, kInventory };

  struct Source {
    absl::FunctionRef<void(PairId, Section, PairEntries&)> describe_pair;
    absl::FunctionRef<std::vector<PairId>()> list_pair_ids;
  };

  // `stream_id` is not 0, and differs from those of the node's earlier processes.
  explicit ReportEncoder(std::uint64_t stream_id) : stream_id_(stream_id) {}

  // Call once the zone has FeatureLevel::kLevel4, and so no leader that would misread changes.
  void enable_changes() { are_changes_enabled_ = true; }
  // Call for each new connection. The controller's stand-in for placement gets other lists.
  void begin_session(bool is_with_controller);
  // Call when any entry of the pair may have changed.
  void mark_changed(PairId id);
  void mark_recovery_changed(PairId id) { changed_recovery_ids_.insert(id); }
  // Returns whether the leader asks for a full report.
  bool apply_grants(const pb::Grants& grants);

  // `report` has its number, and all other fields but the lists of PairEntries.
  void encode_report(const Source& source, pb::NodeReport& report, Time now);

 private:
  static constexpr std::size_t kListsPerSection = 3;

  // Hashes of what was last sent of a section's entries. A state of 0 means no entry.
  struct SentSection {
    std::array<std::uint64_t, kListsPerSection> states{};
    std::array<std::uint32_t, kListsPerSection> figures{};

    [[nodiscard]] bool is_empty() const { return states == decltype(states){}; }
  };
  struct SentInventory {
    SentSection lists;
    std::uint64_t write_count = 0;
    Time counted_at;
    std::uint64_t report_number = 0;  // Of the last report that had the replica.
  };
  // Which of a pair's entries are written: each level includes the earlier ones.
  enum class Selection : std::uint8_t { kChangedState, kChangedFigures, kAll };
  // A paced pass over the pairs, which finds the changes of figures.
  struct RefreshPass {
    std::vector<PairId> remaining_ids;
    Time started_at;
    std::size_t initial_count = remaining_ids.size();

    // The pairs that are due by `now`, if the pass takes `duration`.
    std::vector<PairId> take_slice(Duration duration, Time now);
  };
  class SectionWriter;

  void encode_whole_lists(const Source& source, pb::NodeReport& report, Time now);
  void encode_whole_inventory(const Source& source, pb::NodeReport& report, Time now);
  void encode_changes(const Source& source, pb::NodeReport& report, Time now);
  void encode_inventory_changes(const Source& source, pb::NodeReport& report, Time now);
  void encode_recovery_entries(const Source& source, PairId id, Selection selection,
                               pb::NodeReport& report);
  void encode_inventory_entries(const Source& source, PairId id, Selection selection,
                                pb::NodeReport& report, Time now);
  void encode_cached_candidates(const Source& source, pb::NodeReport& report, Time now);
  [[nodiscard]] bool are_inventory_changes_due(Time now);
  [[nodiscard]] bool is_whole_inventory_due(const Source& source, Time now);
  [[nodiscard]] std::vector<PairId> list_all_pair_ids(const Source& source) const;

  const std::uint64_t stream_id_;
  bool are_changes_enabled_ = false;
  bool is_with_controller_ = false;

  // Both hold only pairs that have an entry.
  absl::flat_hash_map<PairId, SentSection> sent_recovery_;
  absl::flat_hash_map<PairId, SentInventory> sent_inventory_;
  std::vector<std::uint64_t> sent_unreachable_ids_;
  absl::flat_hash_set<PairId> changed_recovery_ids_;
  absl::flat_hash_set<PairId> changed_inventory_ids_;
  Time inventory_sent_at_;
  RefreshPass inventory_pass_;
  std::size_t degraded_count_ = 0;  // Of the sent entries.

  // While the lists are whole.
  bool has_leader_answered_ = false;  // One that takes no changes.
  bool has_leader_degraded_list_ = false;
  bool has_leader_inventory_ = false;
  bool has_degraded_list_changed_ = false;
  bool has_inventory_changed_ = false;

  // While they are changes, which is from the first full report on.
  bool is_full_report_due_ = false;
  std::uint64_t full_report_number_ = 0;
  std::uint64_t acknowledged_number_ = 0;  // Or that of the full report, if it is later.
  std::uint64_t previous_number_ = 0;      // Of this session's last report, or 0.
  // The last report that had an entry or a removal of each pair.
  absl::flat_hash_map<PairId, std::uint64_t> unacknowledged_numbers_;
  Duration figure_interval_{};
  RefreshPass recovery_pass_;
  Time inventory_examined_at_;
  Time storm_seen_at_ = Time::min();
};

}  // namespace bulkhead
