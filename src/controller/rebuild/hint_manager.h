#pragma once

#include <functional>
#include <map>
#include <set>

#include "controller/nodes/config_manager.h"

namespace bulkhead {

// Has two servers store a volume's record, so that a change outlives the loss of etcd together with
// one server. Those are the members of its first pair. While one of them is away, another node
// stores the config as a *hint* and reports it to a rebuild. See docs/operating/etcd-recovery.md.
class HintManager {
 public:
  using Completion = std::function<void(const Status&)>;

  HintManager(Runtime& runtime, ZoneState& zone, NodeService& nodes, ConfigManager& configs);

  // Calls back, possibly at once, when a rebuild would find the published record. Otherwise the
  // reason is OPERATION_PENDING: `deadline` has passed, or too few servers are up. `action` names
  // the change in that error.
  void store_record(VolumeId id, const char* action, Time deadline, const Completion& completion);
  // Likewise for every pair of a volume whose create has been committed. A rebuild drops a pair of
  // which no member has a replica, so hints alone are not enough.
  void store_new_volume(VolumeId id, Time deadline, const Completion& completion);
  // For a record that only the member `member_id` has stored. Calls back with whether a second
  // server has too.
  void store_second_copy(VolumeId id, NodeId member_id, absl::AnyInvocable<void(bool)> on_done);

 private:
  using NodeSet = std::set<NodeId>;
  using NodesCallback = absl::AnyInvocable<void(NodeSet)>;
  struct MemberAnswers {
    NodeSet acknowledged_ids;
    NodeSet stored_ids;  // Those of them that have a usable replica.
  };

  // The earliest times at which some nodes in service had stored every config sent to them.
  struct Contact {
    Time synchronized_at = Time::max();
    Time down_node_synchronized_at = Time::max();  // Of those that are down.

    void merge(const Contact& other);
  };

  void store_pair(VolumeId id, const char* action, bool needs_member, Time deadline,
                  const Completion& completion);
  // Calls back with the nodes that have acknowledged the volume's config. Unless `version` is 0, an
  // earlier acknowledgement of it counts. See NodeChannel::confirm_version().
  void push_config(VolumeId id, const NodeSet& node_ids, std::uint64_t version,
                   NodesCallback on_done);
  void push_to_members(VolumeId id, absl::AnyInvocable<void(MemberAnswers)> on_done);
  void store_hints(VolumeId id, const NodeSet& node_ids, NodesCallback on_done);
  // Up to `count` nodes that are up and have room for the hint, each of another server than the
  // rest and than `excluded_ids`.
  [[nodiscard]] NodeSet choose_holders(const pb::VolumeRecord& record, std::size_t count,
                                       const NodeSet& excluded_ids) const;
  [[nodiscard]] pb::VolumeConfig make_hint(const pb::VolumeRecord& record) const;
  [[nodiscard]] bool is_out_of_service(NodeId id) const;
  [[nodiscard]] bool is_durable(const NodeSet& member_ids, const MemberAnswers& answers,
                                std::size_t copy_count) const;
  void spread_tombstone(const pb::VolumeRecord& record);
  [[nodiscard]] Contact get_contact(NodeId id) const;
  // Of the nodes that may have a replica of the pair. `zone_contact` is that of all nodes.
  [[nodiscard]] Contact get_holder_contact(const pb::VolumeRecord& tombstone,
                                           const Contact& zone_contact) const;
  void scan_tombstones();
  void add_missing_hints(const pb::VolumeRecord& tombstone);
  void replace_unknown_hints();
  void retry_unstored_records();
  void scan_hints();
  void replace_lost_hints(VolumeId id);
  void release_if_stored(VolumeId id);
  void release_hints(VolumeId id);

  Runtime& runtime_;
  ZoneState& zone_;
  NodeService& nodes_;
  std::set<VolumeId> unstored_ids_;  // Their calls have ended as pending, or a holder is down.
  // The purges that a node with a replica may have missed, and their times. Nodes remember only
  // their latest tombstones, so these are stored as hints while such a node is down.
  std::map<VolumeId, Time> purge_times_;
  NodeSet retired_node_ids_;  // Those whose hints need no replacement any more.
  VolumeId last_purged_id_;
  VolumeId last_retried_id_;
  VolumeId last_scanned_id_;
  Timer scan_timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
