#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <vector>

#include "controller/nodes/holder_surveyor.h"
#include "controller/nodes/node_channel.h"
#include "controller/nodes/node_listener.h"
#include "coordination/leader_election.h"

namespace bulkhead {

// The leader's side of the membership protocol: registration, heartbeats, leases and liveness.
class NodeService {
 public:
  struct Handlers {
    // News of a member may call for a failover of the volume.
    absl::AnyInvocable<void(VolumeId)> on_member_changed;
    absl::AnyInvocable<void(NodeId, const pb::Proposal&)> on_proposal;
    // Calls back when no proposal of the node's earlier processes can still change a membership.
    absl::AnyInvocable<void(NodeId, Callback)> settle_proposals;
    absl::AnyInvocable<void(NodeId, const pb::CopySurveyReply&)> on_survey_reply;
    // A node has proved that etcd lost committed changes.
    Callback on_lost_records;
    // A node that the last rebuild lacked is ready to report, or was taken out of service.
    Callback on_late_report;
  };

  NodeService(Runtime& runtime, const Network& network, LeaderElection& election, ZoneState& zone,
              NodeListener& listener, Handlers handlers);

  // The handlers may be called from here on.
  void start();

  NodeChannel& get_channel(NodeId id) { return get_session(id).channel; }
  // For an operator: takes the node out of service until it registers again.
  void retire_node(NodeId id, Callback on_stored);
  void announce_feature_level();
  // The last time by which every node in service had stored all configs sent to it.
  [[nodiscard]] Time get_synchronized_at() const;

 private:
  enum class Phase {
    kDisconnected,
    kRegistering,  // The new incarnation is being written to etcd.
    kRegistered,
    kActive,   // A heartbeat has arrived.
    kStopped,  // The node has said so, or its process has exited.
  };
  struct LeaseRequest {
    NodeId node_id;
    std::uint64_t incarnation = 0;
    std::uint64_t heartbeat_number = 0;
    Time received_at;
  };
  struct Session {
    Session(Runtime& runtime, ZoneState& zone, NodeId id)
        : node(zone.nodes.get_node(id)), channel(runtime, zone, id) {}
    // Once etcd has the incarnation, no older copy of the disk can pass for the current one.
    [[nodiscard]] bool can_get_lease() const {
      return lease_request && node.stored_mark.incarnation() >= incarnation;
    }
    [[nodiscard]] SessionState get_state() const;

    NodeState& node;
    NodeChannel channel;
    Phase phase = Phase::kDisconnected;
    std::uint64_t incarnation = 0;  // Differs for each registration.
    Duration last_heartbeat_at{};   // On the failure detector's clock.
    std::optional<LeaseRequest> lease_request;
    bool is_lease_expiring = false;
    bool has_direct_connection = false;  // See Heartbeat.client_address.
    bool is_rolled_back = false;         // Until the first heartbeat, which logs it.
  };

  Session& get_session(NodeId id);
  [[nodiscard]] bool is_large_zone() const;
  void take_out_of_service(NodeId id, Callback on_stored = {});
  Status check_registration(const pb::Register& registration);
  [[nodiscard]] bool is_superseded(const pb::Register& registration) const;
  void handle_register(Connection& connection, pb::Register registration);
  [[nodiscard]] bool is_ahead_of_etcd(const NodeState& node,
                                      const pb::Register& registration) const;
  void handle_message(NodeId id, const pb::NodeToController& message);
  bool try_send(NodeId id, const pb::ControllerToNode& message);
  void handle_heartbeat(Session& session, const pb::Heartbeat& heartbeat);
  // Returns the volumes for which decide_failover() may have changed.
  std::vector<VolumeId> update_conditions(NodeState& node, const pb::Heartbeat& heartbeat);
  void handle_closed(NodeId id, bool has_exited);
  void handle_exited(NodeId id, std::uint64_t incarnation);
  void release_exited_lease(Session& session);
  void record_exit(const Session& session);
  void store_mark(const NodeState& node);
  void store_some_marks();
  void set_liveness(Session& session, Liveness liveness);
  void report_node_changed(NodeId id);
  void push_to_peers(NodeId id);
  void announce_absence(NodeId id);
  void run_tick();
  void schedule_prompt_leases(Time now);
  void request_leases(Time now);
  void grant_leases(const std::vector<LeaseRequest>& requests);

  Runtime& runtime_;
  const Network& network_;
  LeaderElection& election_;
  ZoneState& zone_;
  NodeListener& listener_;
  Handlers handlers_;
  FailureDetector detector_;
  std::size_t registered_count_ = 0;  // The nodes that have registered in this term.
  std::deque<Session> sessions_;
  absl::flat_hash_map<NodeId, Session*> sessions_by_id_;
  // Since when leadership checks have been under way without a success.
  std::optional<Time> unconfirmed_since_;
  Time leases_requested_at_;
  std::uint32_t mark_group_ = 0;
  std::int64_t resigning_node_count_ = 0;
  HolderSurveyor holder_surveyor_{runtime_, zone_, std::bind_front(&NodeService::try_send, this)};
  Timer tick_timer_;
  Timer prompt_lease_timer_{runtime_};
  Timer mark_timer_;
};

}  // namespace bulkhead
