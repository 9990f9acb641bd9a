#pragma once

#include <map>
#include <set>

#include "controller/admin_server.h"
#include "controller/node_listener.h"
#include "controller/zone_state.h"

namespace bulkhead {

// Brings etcd up to date from the nodes' stored configs, after etcd was restored or lost. It grants
// nothing meanwhile. It waits for every recorded node and every node that a reported config names,
// because any of them may hold a volume's latest config; an operator removes the ones that are
// lost.
class ZoneRebuilder {
 public:
  // It also waits until no further node has reported for this long.
  static constexpr Duration kQuietPeriod = std::chrono::seconds(3);
  // Added to versions, epochs and incarnations, to pass any that no report showed.
  static constexpr std::uint64_t kCounterGap = 1024;

  // After `on_done`, which must not destroy the rebuilder, `zone` has to be loaded again.
  ZoneRebuilder(Runtime& runtime, ZoneState& zone, NodeListener& listener, Callback on_done);

  // Accepts only the forced removal of a server.
  void handle_call(const AdminCallPointer& call);

 private:
  struct Volume {
    pb::VolumeRecord record;
    std::set<NodeId> holder_ids;
    std::set<NodeId> complete_candidate_ids;  // In the epoch of `record`.
  };

  void handle_register(Connection& connection, const pb::Register& registration);
  void merge_config(NodeId node_id, const pb::VolumeConfig& config, bool is_complete_candidate);
  void retire_replaced_disks();
  [[nodiscard]] std::set<std::string> list_missing_servers() const;
  [[nodiscard]] std::string explain_wait() const;
  void check_progress();
  [[nodiscard]] bool lacks_replica(const Volume& volume, NodeId id) const;
  void redo_lost_cutover(Volume& volume);
  [[nodiscard]] bool was_deleted(const Volume& volume) const;
  void rename_duplicates();
  void store_nodes();
  void store_volumes();

  ZoneState& zone_;
  NodeListener& listener_;
  Callback on_done_;
  std::map<VolumeId, Volume> volumes_;
  std::set<NodeId> reported_node_ids_;
  bool is_storing_ = false;
  Timer timer_;
};

}  // namespace bulkhead
