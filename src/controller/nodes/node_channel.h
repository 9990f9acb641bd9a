#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "controller/state/zone_state.h"
#include "io/network.h"

namespace bulkhead {

// The ordered stream of configs and leases to one node, across its connections. It guarantees that
// a lease follows every config pushed before it, and so can tell when the node is no longer able to
// serve under an older config.
class NodeChannel {
 public:
  // `is_acknowledged` is false if the node's lease expired or was given up instead.
  using FenceCallback = absl::AnyInvocable<void(bool is_acknowledged)>;

  NodeChannel(Runtime& runtime, ZoneState& zone, NodeId node_id);

  // Sends `registered`, with every config that the node lacks, and opens the stream. Pushes while
  // the stream is closed are dropped, since the next call covers them.
  void open(Connection& connection, const pb::Register& registration, pb::Registered registered);
  void close();
  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  // Pushes to a silent node wait as ids. A third of a lost domain's configs would go to dead nodes.
  void set_silent(bool is_silent);
  // The stream must be open.
  [[nodiscard]] std::string get_client_address() const { return connection_->get_client_address(); }

  // Sends the volume's record as this node may see it, batched with other pushes.
  void push_config(VolumeId id);
  void push_conflict_choice(const pb::ConflictChoice& choice);
  // See ConfigUpdate.discarded_copies.
  void push_discard(const pb::KeptCopy& copy);
  // See ConfigUpdate.hints. Each replaces an unsent hint or release of the volume.
  void push_hint(const pb::VolumeConfig& hint);
  void push_hint_release(VolumeId id);
  // It follows the configs that were pushed before it.
  void push_origin_request(pb::OriginRequest request);
  // Tells the node that `peer` is presumed down or is up again, unless it has been told.
  void push_liveness(const NodeState& peer);
  // Tells the node if `peer_id` has stopped or is lost, unless it has been told. See AbsentNode.
  void push_absence(NodeId peer_id);
  void push_feature_level();
  // For a message that needs no order. Returns false if the stream is closed.
  bool try_send(const pb::ControllerToNode& message) {
    if (is_open()) connection_->send(message);
    return is_open();
  }

  // The caller has confirmed its leadership since `received_at`. The stream must be open. No
  // lease is sent while earlier configs wait for the connection.
  void send_lease(std::uint64_t heartbeat_number, Time received_at);
  // Sends the connection's last lease again if that was long ago. It grants nothing new, and keeps
  // a node whose heartbeats wait in the leader's backlog from reconnecting.
  void repeat_lease(Time now);
  void handle_acknowledgement(std::uint64_t update_number);
  void release_lease();
  [[nodiscard]] Time get_lease_expiry() const { return lease_expires_at_; }

  // Pushes the volume's config, and calls back, possibly at once, when the node has stored it or
  // all leases sent before it have expired.
  void fence(VolumeId id, FenceCallback callback);
  // Like fence(), for a caller that repeats it until the node has stored `version` of the record.
  // An acknowledgement of an earlier attempt counts, because a flush may take longer than a lease.
  void confirm_version(VolumeId id, std::uint64_t version, FenceCallback callback);
  // The last time at which the node had stored every config sent to it.
  [[nodiscard]] Time get_synchronized_at() const { return synchronized_at_; }

 private:
  struct Fence {
    std::optional<std::uint64_t> update_number;  // Empty if it was not sent on this stream.
    Time expires_at;
    FenceCallback callback;
  };

  // The first update that carried a version which confirm_version() has asked for.
  struct AwaitedVersion {
    std::uint64_t version = 0;
    std::optional<std::uint64_t> update_number;
  };

  void record_sent_version(VolumeId id, const pb::VolumeRecord* record);
  void add_missing_configs(const pb::Register& registration, pb::Registered& registered);
  // Empty unless that is news to the node, which it then no longer is.
  std::optional<pb::AbsentNode> take_new_absence(NodeId peer_id);
  // Returns whether that is news to the node.
  bool add_down_peer(NodeId peer_id);
  void schedule_flush();
  void flush();
  // Returns the size of what it has added.
  std::size_t add_config(VolumeId id, pb::ConfigUpdate& update);
  void send_update();
  void send_last_lease();
  void complete_fences();

  Runtime& runtime_;
  ZoneState& zone_;
  const NodeId node_id_;

  Connection* connection_ = nullptr;
  bool is_silent_ = false;
  absl::btree_set<VolumeId> unsent_volume_ids_;
  std::vector<pb::KeptCopy> unsent_discarded_copies_;
  std::vector<pb::ConflictChoice> unsent_conflict_choices_;
  std::map<VolumeId, std::optional<pb::VolumeConfig>> unsent_hints_;  // Empty for a release.
  absl::btree_set<NodeId> unsent_peer_ids_;
  std::vector<pb::OriginRequest> unsent_origin_requests_;
  std::vector<pb::AbsentNode> unsent_absences_;
  absl::btree_set<NodeId> down_peer_ids_;
  std::map<NodeId, std::uint64_t> told_stopped_incarnations_;  // 0 for a lost peer.
  std::uint64_t sent_update_number_ = 0;
  std::uint64_t acknowledged_update_number_ = 0;
  Time synchronized_at_ = Time::min();

  Time lease_expires_at_ = Time::min();
  std::optional<pb::Lease> last_lease_;
  Time lease_sent_at_;
  std::deque<Fence> fences_;  // In order of expiry and of update number.
  std::map<VolumeId, AwaitedVersion> awaited_versions_;
  Timer flush_timer_;
  Timer fence_timer_;
};

}  // namespace bulkhead
