#pragma once

#include <map>
#include <vector>

#include "protocol/feature_level.h"
#include "protocol/leader_link.h"
#include "protocol/membership.pb.h"
#include "protocol/node_health.h"
#include "replication/lease.h"
#include "replication/replica_table.h"
#include "server/exit_connection.h"
#include "server/kept_copy_reporter.h"
#include "server/periodic_sender.h"

namespace bulkhead {

// The node's side of membership.proto: registration, heartbeats, the lease and config updates.
class ControllerSession final : public LeaseSource {
 public:
  struct Handlers {
    Callback on_lease_regained;
    Callback on_prompt_lease;  // A lease has arrived that a read may wait for.
    absl::AnyInvocable<void(Duration)> on_activity_interval;
    Callback on_registered;
    Callback on_state_stored;  // get_feature_level() may have risen.
    Callback on_refused;       // The controller does not admit the node. It keeps asking.
    absl::AnyInvocable<NodeHealth()> check_health;
    absl::AnyInvocable<void(pb::Heartbeat&)> fill_heartbeat;
    absl::AnyInvocable<void(const pb::ConfigUpdate&)> on_update;  // After its configs.
    absl::AnyInvocable<void(const std::string&)> on_placement_message;
    absl::AnyInvocable<void(const pb::ControllerToNode&)> on_holder_message;
  };

  ControllerSession(Runtime& runtime, Network& network, LeaderOptions leader, Store& store,
                    ReplicaTable& replicas, PeerLinks& peers, Lease& lease,
                    pb::NodeDescription description, Handlers handlers);

  Status start();
  // The zone's level, as far as this node has heard and stored it. Its peers may hear later.
  [[nodiscard]] FeatureLevel get_feature_level() const override {
    return to_feature_level(durable_state_.feature_level());
  }
  void update_replica(PairId id);
  void schedule_heartbeat() { heartbeats_.schedule_send(); }
  [[nodiscard]] std::uint64_t get_next_heartbeat_number() const override {
    return heartbeats_.get_next_number();
  }
  void request_prompt_lease(std::uint64_t heartbeat_number) override;
  // Call once the node has left its pairs, and before its last flush.
  void record_clean_stop();
  // Gives up the lease for good. The node has stopped serving, and its store is durable or
  // has failed.
  void announce_stop();
  void save_standing_rejoin_rate(std::uint64_t rate);
  void save_relay_stopped(bool is_stopped);

  // These drop the message unless the node is registered.
  void send_message(const pb::NodeToController& message) {
    if (is_registered_) link_.send(message);
  }
  void send_proposal(const pb::Proposal& proposal);
  void query_configs(const std::vector<PairId>& ids);
  // Returns false unless the node is registered.
  bool send_placement_message(std::string placement_message);

 private:
  void send_registration(bool includes_configs);
  void handle_frame(const Frame& frame);
  void handle_registered(const pb::Registered& registered);
  void handle_refusal(const std::string& refusal);
  void store_counter_floor(std::uint64_t counter_floor);
  // Returns whether `state_` has changed.
  bool remember_tombstones(const google::protobuf::RepeatedPtrField<pb::VolumeConfig>& configs);
  // Likewise.
  bool update_hints(const pb::ConfigUpdate& update);
  void save_state();
  void query_unlisted_replicas();
  void handle_update(const pb::ConfigUpdate& update);
  void handle_lease(const pb::Lease& lease);
  void handle_disconnect(const Status& status);
  void schedule_keepalive();
  void send_heartbeat(std::uint64_t number);
  [[nodiscard]] pb::DiskMark get_mark() const;
  [[nodiscard]] pb::ReplicaCondition derive_condition(PairId id) const;
  // Runs `callback` once the store is durable, unless the connection has changed by then.
  void run_after_flush(Callback callback);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  PeerLinks& peers_;
  Lease& lease_;
  std::string zone_;
  pb::NodeDescription description_;
  Handlers handlers_;

  pb::NodeState state_;
  pb::NodeState durable_state_;
  CallbackScope connection_scope_;
  std::string last_refusal_;
  bool is_registered_ = false;
  bool is_stopped_ = false;
  std::uint64_t registered_instance_ = 0;  // Register listed the replicas up to this instance.
  std::uint64_t applied_update_number_ = 0;
  std::uint64_t awaited_heartbeat_number_ = 0;  // Reads wait for its lease.
  std::uint64_t prompt_heartbeat_number_ = 0;   // The last that has asked for a prompt lease.
  std::map<PairId, pb::ReplicaCondition> conditions_;  // All that are not PAIRED.
  absl::btree_set<PairId> unreported_ids_;
  KeptCopyReporter kept_copies_{replicas_};
  std::string unreported_address_;
  Duration exit_watch_delay_{};  // Zero once the session's first lease has arrived.
  ExitConnection exit_connection_;
  Timer keepalive_timer_{runtime_};
  PeriodicSender heartbeats_;
  LeaderLink link_;
};

}  // namespace bulkhead
