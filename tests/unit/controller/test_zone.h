#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <list>
#include <map>
#include <set>

#include "controller/controller.h"
#include "sim/sim_etcd.h"
#include "sim/stalling_network.h"

namespace bulkhead {

// A scripted node: it speaks the membership protocol and stores configs, but no data.
class FakeNode {
 public:
  FakeNode(sim::World& world, NodeId id, const std::string& name);

  void send(const pb::NodeToController& message) { link_.send(message); }
  void send_heartbeat();
  void propose(pb::Proposal::Kind kind, VolumeId id, Epoch epoch, NodeId candidate_id = NodeId());
  void set_condition(VolumeId id, pb::ReplicaCondition::State state);
  void reconnect() { link_.reconnect(absl::CancelledError("test")); }
  [[nodiscard]] bool has_lease() { return process.get_time() < lease_expires_at_; }
  [[nodiscard]] bool is_primary(VolumeId id) const;

  sim::Process process;
  pb::NodeDescription description;
  pb::DiskMark mark;
  std::map<VolumeId, pb::VolumeConfig> configs;
  std::map<VolumeId, NodeId> source_node_ids;  // Of the complete candidates.
  std::vector<VolumeId> sealed_volume_ids;
  std::map<VolumeId, pb::KeptCopy> kept_copies;
  std::map<VolumeId, pb::KeptCopy> older_copies;  // Each is listed after a discard.
  std::set<VolumeId> undersized_ids;
  std::optional<pb::SpaceReport> space_report;
  std::set<NodeId> down_node_ids;
  std::map<NodeId, pb::AbsentNode> absent_peers;  // Of the updates.
  std::vector<VolumeId> deleted_volume_ids;
  std::map<VolumeId, pb::VolumeConfig> hints;
  std::set<VolumeId> unchecked_volume_ids;
  std::vector<pb::SnapshotReport> snapshot_reports;
  std::set<VolumeId> unavailable_volume_ids;
  std::uint32_t feature_level = 0;
  std::uint64_t counter_floor = 0;
  std::optional<pb::ZoneIdentity> zone_identity;
  std::string refusal;  // The last one.
  pb::Registered last_registered;
  bool is_restart = false;
  NodeHealth health = NodeHealth::kHealthy;
  Duration flush_time{};  // Delays the first heartbeat, and each acknowledgement.
  std::vector<pb::CopyPosition> copy_positions;  // The answer to a survey.
  bool answers_surveys = true;
  std::vector<pb::WitnessWaiver> waivers;  // Each makes its replicas LONE.
  bool is_stopped = false;
  bool keeps_set_aside_copy = false;  // After a promotion.
  bool is_behind_proxy = false;

 private:
  void send_registration(bool includes_configs);
  void handle_frame(const Frame& frame);
  void apply_configs(const google::protobuf::RepeatedPtrField<pb::VolumeConfig>& updates);

  LeaderLink link_;
  Timer heartbeat_timer_;
  std::list<Timer> flush_timers_;
  std::map<VolumeId, pb::ReplicaCondition::State> conditions_;
  std::vector<VolumeId> unkept_ids_;
  std::vector<Time> heartbeat_times_;
  std::uint64_t applied_update_number_ = 0;
  Time lease_expires_at_ = Time::min();
};

// Two controllers, etcd, a scripted placement service, and nodes 1 to 4.
class ZoneTest : public testing::Test {
 protected:
  struct ControllerProcess {
    ControllerProcess(sim::World& world, sim::EtcdCluster& cluster, const std::string& name);
    sim::Process process;
    sim::StallingNetwork network{process};
    sim::SimEtcd etcd;
    Controller controller;
  };
  using Client = RpcClient<pb::ControllerRequest, pb::ControllerReply>;
  using PendingReply = std::shared_ptr<std::optional<Result<pb::ControllerReply>>>;

  ZoneTest();
  ~ZoneTest() override { set_injected_bugs(""); }

  // `text` is a ControllerRequest in text format. The tenant is "alice" unless it names another.
  PendingReply start_call(const std::string& text, Duration timeout = std::chrono::seconds(10));
  PendingReply start_call(pb::ControllerRequest request,
                          Duration timeout = std::chrono::seconds(10));
  Result<pb::ControllerReply> wait_for_reply(const PendingReply& reply);
  Result<pb::ControllerReply> call(const std::string& text) {
    return wait_for_reply(start_call(text));
  }
  StatusCode get_code(const std::string& text) { return call(text).status().code(); }
  // Expects success.
  pb::Volume call_for_volume(const std::string& text);
  VolumeId create_volume(const std::string& name);
  pb::Volume get_volume(const std::string& name);

  std::vector<Etcd::Entry> read_all_keys();
  // Like a restore by hand, it leaves no kRebuildKey.
  void roll_back_etcd(const std::vector<Etcd::Entry>& backup);
  // Restores `backup`, and lets the rebuild run.
  void lose_etcd(std::vector<Etcd::Entry> backup = {});
  // Repeats the call while the rebuild runs.
  StatusCode control_rebuild(const char* action, VolumeId id = VolumeId());
  // Of the node's server. Lets a rebuild that it resumes run.
  void force_removal(NodeId id);
  pb::ZoneStatus get_zone_status();

  FakeNode& get_node(NodeId id) { return nodes_.at(id - 1); }
  ControllerProcess& get_leader();
  void replace_leader();
  void set_node_capacity(std::uint64_t capacity_bytes);
  // Returns the time until `predicate` holds, and expects that it does.
  Duration wait_until(absl::FunctionRef<bool()> predicate);

  sim::World world_;
  sim::EtcdCluster etcd_{world_};
  std::deque<ControllerProcess> controllers_;
  std::deque<FakeNode> nodes_;

  // Placement answers with this error, or else with nodes 1 and 2; 3 and 4 for an odd segment.
  Status placement_status_;
  std::optional<std::array<NodeId, 2>> new_holder_ids_;  // Overrides that for the fetch of a clone.
  pb::RecoveryStatus recovery_status_;                   // The answer to GetRecoveryStatus.
  bool is_placement_silent_ = false;
  std::vector<pb::PlacementRequest> placement_requests_;

 private:
  void accept_placement_client(std::unique_ptr<Connection> connection);

  sim::Process placement_process_{world_, {Role::kPlacement, "a", "placement"}};
  std::unique_ptr<Listener> placement_listener_;
  std::vector<std::unique_ptr<Connection>> placement_connections_;
  sim::Process api_process_{world_, {Role::kApi, "", "api"}};
  Client client_;
};

LeaderOptions get_controller_options();

}  // namespace bulkhead
