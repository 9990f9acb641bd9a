#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "controller/controller.h"
#include "placement/placement_service.h"
#include "protocol/admin.pb.h"
#include "protocol/controller_record.pb.h"
#include "protocol/node_record.pb.h"
#include "protocol/placement.pb.h"
#include "protocol/rpc_client.h"
#include "sim/sim_etcd.h"
#include "sim/system/server_host.h"

namespace bulkhead::sim {

inline constexpr char kZoneName[] = "a";
inline constexpr char kEtcdHostName[] = "etcd";

struct ZoneOptions {
  std::size_t server_count = 4;
  std::size_t rack_count = 4;
  std::size_t domain_count = 0;  // The racks go to them in turn. Added servers have no label.
  std::uint64_t server_capacity = 16 * kMiB;
  std::size_t shard_count = 1;
  bool is_prefilled = false;  // See ZoneFiller.
  // A replica may find no target, until the operator adds servers.
  bool is_nearly_full = false;
  std::uint64_t overcommit_ratio = 1;  // The operator sets it.
  std::uint64_t server_bytes_per_second = 16 * kMiB;
  std::uint64_t budget_bytes_per_second = 4 * kMiB;
  std::uint64_t pending_write_limit = NodeOptions().pending_write_limit;
  std::uint64_t stream_memory_limit = NodeOptions().stream_memory_limit;
  std::size_t backlog_queue_size = ControllerOptions().backlog_queue_size;
  bool trusts_lease_clock = false;
  Scrubber::Options scrub;
  placement::Policy policy;
};

// One zone of production daemons: servers, and two controllers and two placement services on a
// simulated etcd. It also mirrors the records that etcd has committed.
class Zone {
 public:
  using ControllerClient = RpcClient<pb::ControllerRequest, pb::ControllerReply>;
  using PlacementClient = RpcClient<pb::PlacementRequest, pb::PlacementReply>;
  // The versions of a volume's record, in the order of their commits.
  using RecordHistory = std::vector<pb::VolumeRecord>;

  Zone(World& world, Verdict& verdict, const ZoneOptions& options);
  void start();
  // Starts a new server in a rack of its own.
  void add_server(std::uint64_t capacity);

  [[nodiscard]] const ZoneOptions& get_options() const { return options_; }
  EtcdCluster& get_etcd() { return etcd_; }
  [[nodiscard]] const auto& get_servers() const { return servers_; }
  [[nodiscard]] const auto& get_control_hosts() const { return control_hosts_; }
  // That of the leading placement service, or null.
  [[nodiscard]] const placement::Scheduler* find_scheduler() const;
  [[nodiscard]] std::vector<Host*> list_hosts() const;
  [[nodiscard]] static std::vector<std::string> list_controller_addresses();

  // Clients with the identity of `api`, on a host that never fails.
  ControllerClient& get_controller_client() { return controller_client_; }
  PlacementClient& get_placement_client() { return placement_client_; }

  // Repeats the request until a controller gives a definite answer, whichever that is.
  void call_until_answered(const pb::ControllerRequest& request);

  // Before a restore: the pair counts as deleted from now on.
  void abandon_pair(VolumeId id);
  // After a rebuild: drops the segments of a pending resize that no server had stored.
  void forget_lost_segments();
  // Replaces etcd by an empty one, and commits `operations`.
  void restore_etcd(const std::vector<Etcd::Operation>& operations);
  [[nodiscard]] bool is_rebuilding();
  // Whether the volume was deleted before a restore, which may have lost its tombstone.
  [[nodiscard]] bool was_deleted_before_restore(VolumeId id) const {
    return deleted_before_restore_ids_.contains(id);
  }
  void add_restore_observer(std::function<void()> observer) {
    restore_observers_.push_back(std::move(observer));
  }
  // Sees the live records of those volumes, which get_volumes() and the other observers omit.
  void set_resurrection_observer(std::function<void(const pb::VolumeRecord&)> observer) {
    resurrection_observer_ = std::move(observer);
  }

  [[nodiscard]] const std::map<VolumeId, RecordHistory>& get_volumes() const { return volumes_; }
  [[nodiscard]] const pb::NodeRecord* find_node_record(NodeId id) const;
  // The server that has or had the disk `id`.
  [[nodiscard]] ServerHost& get_server(NodeId id) const;
  [[nodiscard]] std::size_t get_shard_index(NodeId id) const {
    return get_server(id).get_shard_index(id);
  }
  // Of all servers, those whose stores are open.
  [[nodiscard]] std::vector<Shard*> list_shards() const;
  [[nodiscard]] std::array<ServerHost*, 2> get_members(const pb::VolumeRecord& record) const;
  void add_record_observer(std::function<void(const RecordHistory&)> observer);
  void add_frame_observer(std::function<void(const SentFrame&)> observer);
  void add_delivery_observer(std::function<void(const SentFrame&, Duration delay)> observer);

 private:
  void record_commit(const Etcd::Operation& operation);
  void record_volume(pb::VolumeRecord record);

  World& world_;
  Verdict& verdict_;
  ZoneOptions options_;
  EtcdCluster etcd_;
  std::map<VolumeId, RecordHistory> volumes_;
  std::map<NodeId, pb::NodeRecord> nodes_;
  std::set<VolumeId> deleted_before_restore_ids_;
  std::set<VolumeId> unrebuilt_ids_;  // No controller has committed them since the last restore.
  bool is_restoring_ = false;
  std::vector<std::function<void()>> restore_observers_;
  std::function<void(const pb::VolumeRecord&)> resurrection_observer_;
  std::vector<std::function<void(const RecordHistory&)>> record_observers_;
  std::vector<std::function<void(const SentFrame&)>> frame_observers_;
  std::vector<std::function<void(const SentFrame&, Duration)>> delivery_observers_;
  std::vector<std::unique_ptr<ServerHost>> servers_;
  std::vector<std::unique_ptr<Host>> control_hosts_;
  Process api_process_;
  ControllerClient controller_client_;
  PlacementClient placement_client_;
};

std::array<NodeId, 2> get_member_ids(const pb::VolumeRecord& record);
// Whether `record` has a member that its predecessor lacks.
bool is_cutover(const pb::VolumeRecord& previous, const pb::VolumeRecord& record);
int count_cutovers(const Zone::RecordHistory& history);
// Whether a call that failed with `status` should be repeated.
bool is_transient(const Status& status);
// Whether a frame is on a connection to a server's recovery port.
bool is_recovery_frame(const SentFrame& frame);

}  // namespace bulkhead::sim
