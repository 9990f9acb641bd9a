#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "controller/nodes/node_listener.h"
#include "controller/state/completion_counter.h"
#include "controller/state/zone_state.h"

namespace bulkhead {

// Brings etcd up to date from the nodes' stored configs, after etcd was restored or lost. It grants
// nothing meanwhile, and ends when the reports cease. A server that no record names may still be
// late, so a config stays unconfirmed unless its own two members vouch for it or an operator
// accepts it. The rebuild is resumed for those volumes when a node reports late or is removed, and
// when the operator decides. A segmented volume's record is confirmed only with all its segments.
class ZoneRebuilder {
 public:
  // The reports have ceased when no further node has reported for this long.
  static constexpr Duration kQuietPeriod = std::chrono::seconds(3);
  // Added to the highest version, epoch or incarnation, to pass any that no report showed.
  static constexpr std::uint64_t kCounterGap = 1 << 20;
  static constexpr std::size_t kVolumesPerStep = 4096;

  // After `on_done`, which must not destroy the rebuilder, `zone` has to be loaded again.
  ZoneRebuilder(Runtime& runtime, ZoneState& zone, NodeListener& listener, Callback on_done);

 private:
  enum class Phase { kCollecting, kReservingCounters, kStoring };
  struct Volume {
    pb::VolumeRecord record;
    std::set<NodeId> holder_ids;
    std::set<NodeId> sealed_holder_ids;     // And those whose old disk may have forgotten a seal.
    std::set<NodeId> source_ids;            // Those that have reported a seal.
    std::set<NodeId> restarted_holder_ids;  // Their disks may have forgotten a later config.
    pb::SnapshotSummary snapshot_summary;   // The latest.
    std::uint64_t pending_snapshot_id = 0;  // In the latest config of a first segment.
    // The complete candidates in the epoch of `record`, by source.
    std::map<NodeId, NodeId> candidate_ids;
    bool has_hint = false;
    bool has_first_hint = false;  // A node has a hint of its latest config, with its first members.
    bool has_live_segment = false;  // Other than its own pair.

    [[nodiscard]] bool is_unsealed_holder(NodeId id) const {
      return holder_ids.contains(id) && !sealed_holder_ids.contains(id);
    }
  };

  using Visitor = void (ZoneRebuilder::*)(VolumeId, Volume&);

  void visit_volumes(Visitor visitor, Callback on_visited, std::size_t first_index = 0);
  void load_volume(VolumeId id, Volume& volume);
  void collect_reports();
  void wait_for_reports();
  void handle_register(Connection& connection, const pb::Register& registration);
  void merge_report(const pb::Register& registration);
  void merge_node(const pb::Register& registration);
  void merge_tombstone(std::uint64_t volume_id);
  // Returns null if the config is malformed, or its volume is not in doubt.
  Volume* merge_config(const pb::VolumeConfig& config);
  void retire_replaced_disks();
  void reserve_counters();
  void handle_reservation(Connection& connection, NodeId id, std::uint64_t stored_floor);
  void store_records();
  [[nodiscard]] bool lacks_replica(const Volume& volume, NodeId id) const;
  void redo_lost_cutover(Volume& volume);
  static void make_source_primary(Volume& volume);
  void record_lifted_seals(Volume& volume) const;
  [[nodiscard]] bool is_missing(const NodeState& node) const;
  [[nodiscard]] bool has_current_members(const Volume& volume) const;
  [[nodiscard]] bool is_requested(pb::ControlRebuild::Action action, VolumeId id) const;
  [[nodiscard]] bool is_discarded(VolumeId id) const;
  [[nodiscard]] bool is_zone_accepted() const;
  [[nodiscard]] bool is_accepted(const Volume& volume) const;
  [[nodiscard]] bool is_known_only_from_backup(const Volume& volume) const;
  [[nodiscard]] bool is_blank(const Volume& volume) const;
  [[nodiscard]] bool is_unfinished_clone(const Volume& volume) const;
  [[nodiscard]] bool was_deleted(const Volume& volume) const;
  [[nodiscard]] bool is_confirmed(const Volume& volume) const;
  [[nodiscard]] bool are_segments_confirmed(const pb::VolumeRecord& record) const;
  [[nodiscard]] bool is_whole_volume_confirmed(const Volume& volume) const;
  [[nodiscard]] bool may_lack_fence(const Volume& volume) const;
  void link_segment(VolumeId id, Volume& volume);
  void adopt_latest_change(pb::VolumeRecord& record) const;
  void settle_volume(VolumeId id, Volume& volume);
  void confirm_volume(VolumeId id, Volume& volume);
  void claim_name(pb::VolumeRecord* record);
  void fence_segment(VolumeId id, Volume& volume);
  void store_nodes(Callback on_stored);
  void store_volumes();
  void store_volume(VolumeId id, Volume& volume);
  void finish_rebuild();

  ZoneState& zone_;
  NodeListener& listener_;
  Callback on_done_;
  std::map<VolumeId, Volume> volumes_;  // Those in doubt.
  std::vector<VolumeId> volume_ids_;    // The keys of `volumes_`, once it is loaded.
  std::map<std::pair<std::string, std::string>, pb::VolumeRecord*> records_by_name_;
  std::set<NodeId> reported_node_ids_;
  std::set<NodeId> unreserved_node_ids_;  // They have reported, and not stored `counter_floor_`.
  absl::flat_hash_set<VolumeId> deleted_ids_;
  // Only the deletion of a volume deletes a segment, so any of its tombstones proves it.
  absl::flat_hash_set<VolumeId> deleted_segmented_ids_;
  Phase phase_ = Phase::kCollecting;
  std::size_t missing_count_ = 0;    // Known in Phase::kStoring.
  std::uint64_t counter_floor_ = 0;  // The version and epoch of every rebuilt record.
  std::size_t unconfirmed_count_ = 0;
  std::optional<CompletionCounter> writes_;
  Timer timer_;
};

}  // namespace bulkhead
