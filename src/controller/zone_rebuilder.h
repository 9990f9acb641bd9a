#pragma once

#include <map>
#include <set>

#include "controller/node_listener.h"
#include "controller/zone_state.h"

namespace bulkhead {

// Brings etcd up to date from the nodes' stored configs, after etcd was restored or lost. It grants
// nothing meanwhile, and ends when the reports cease. Nodes that have not reported by then are
// marked as unreported, and the volumes of which they may hold a later config as unconfirmed. The
// rebuild is resumed for those volumes when such a node returns or is removed.
class ZoneRebuilder {
 public:
  // The reports have ceased when no further node has reported for this long.
  static constexpr Duration kQuietPeriod = std::chrono::seconds(3);
  // Added to versions, epochs and incarnations, to pass any that no report showed.
  static constexpr std::uint64_t kCounterGap = 1024;

  // After `on_done`, which must not destroy the rebuilder, `zone` has to be loaded again.
  ZoneRebuilder(Runtime& runtime, ZoneState& zone, NodeListener& listener, Callback on_done);

 private:
  struct Volume {
    pb::VolumeRecord record;
    std::set<NodeId> holder_ids;
    std::set<NodeId> sealed_holder_ids;  // And those whose old disk may have forgotten a seal.
    // The complete candidates in the epoch of `record`, by source.
    std::map<NodeId, NodeId> candidate_ids;

    [[nodiscard]] bool is_unsealed_holder(NodeId id) const {
      return holder_ids.contains(id) && !sealed_holder_ids.contains(id);
    }
  };

  void wait_for_reports();
  void handle_register(Connection& connection, const pb::Register& registration);
  void merge_node(const pb::Register& registration);
  // `source_id` is 0 unless the node is a complete candidate.
  void merge_config(NodeId node_id, const pb::VolumeConfig& config, NodeId source_id);
  void retire_replaced_disks();
  void set_counter_floor();
  [[nodiscard]] bool lacks_replica(const Volume& volume, NodeId id) const;
  void redo_lost_cutover(Volume& volume);
  [[nodiscard]] bool is_missing(const NodeState& node) const;
  [[nodiscard]] static bool has_current_members(const Volume& volume);
  [[nodiscard]] bool was_deleted(const Volume& volume) const;
  void rename_duplicates();
  void store_nodes(Callback on_stored);
  void store_volumes();
  void finish_rebuild();

  Runtime& runtime_;
  ZoneState& zone_;
  NodeListener& listener_;
  Callback on_done_;
  std::map<VolumeId, Volume> volumes_;  // Those in doubt.
  std::set<NodeId> reported_node_ids_;
  bool is_storing_ = false;
  std::uint64_t counter_floor_ = 0;  // The lowest version and epoch of a rebuilt record.
  Timer timer_;
};

}  // namespace bulkhead
