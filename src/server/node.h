#pragma once

#include <memory>
#include <string>
#include <vector>

#include "recovery/catch_up.h"
#include "recovery/copy_manager.h"
#include "recovery/copy_target.h"
#include "recovery/member_comparer.h"
#include "recovery/repair_scheduler.h"
#include "recovery/repair_source.h"
#include "recovery/repairer.h"
#include "recovery/scrubber.h"
#include "recovery/snapshot_holder_tracker.h"
#include "recovery/snapshot_manager.h"
#include "recovery/snapshot_source.h"
#include "replication/former_member_poller.h"
#include "replication/health_prober.h"
#include "replication/pair_manager.h"
#include "replication/replicator.h"
#include "security/zone_identity.h"
#include "server/client_service.h"
#include "server/controller_session.h"
#include "server/io_dispatcher.h"
#include "server/placement_session.h"
#include "server/rejoin_allowance.h"
#include "server/relay_manager.h"
#include "server/snapshot_reporter.h"
#include "server/space_reporter.h"
#include "server/write_gate.h"

namespace bulkhead {

struct NodeOptions {
  std::string zone;
  // Replaces the identity that the node has stored. See DiskLabel::is_zone_forced.
  std::optional<ZoneIdentity> forced_zone_identity;
  std::string server_name;
  std::uint32_t shard_index = 0;
  std::vector<NodeId> server_node_ids;  // Of all shards that the server runs.
  std::string rack;
  std::string domain;  // Empty without a label.
  std::string address;
  std::string recovery_address;
  std::uint64_t bandwidth_bytes_per_second = 0;
  // Shared by the server's shards. If null, the node is the only one.
  std::shared_ptr<BandwidthAccount> bandwidth_account;
  // Shared by the shards of the disk, which have these ids. Null if the node has its own space.
  std::shared_ptr<SpacePool> pool;
  std::vector<NodeId> pool_node_ids;
  std::uint64_t mtu = 1500;
  std::uint64_t log_size_limit = kMaxLogSize;     // Used only if the disk is blank.
  std::uint64_t pending_write_limit = 64 * kMiB;  // See WriteGate.
  std::uint64_t stream_memory_limit = 64 * kMiB;  // See StreamPool.
  bool trusts_lease_clock = false;                // See RoleProver.
  bool compresses_copies = true;  // Off only in tests whose uniform data must take time to copy.
  std::vector<std::string> controllers;
  std::vector<std::string> placements;
  Scrubber::Options scrub;
  CipherFactory create_relay_cipher;  // Without one, the node never relays.
};

// One shard of a server: connects its services to each other and to its two ports. To destroy it,
// first make sure that the store runs no more completions.
class Node {
 public:
  // `check_disk_health` is called a few times a second; see MonitoredDisk.
  Node(Runtime& runtime, Network& network, Store& store, NodeOptions options,
       absl::AnyInvocable<NodeHealth()> check_disk_health);

  Status start();
  // Hands over the node's primaries if it can, stops serving, and tells the controller.
  // Does nothing if the node is stopping already.
  void stop(Callback on_stopped);
  // Gives up the lease, so that the mirrors take over at once. Replaces a stop() that is under way.
  void stop_after_disk_failure(Callback on_stopped);

  [[nodiscard]] ReplicaTable& get_replicas() { return replicas_; }
  [[nodiscard]] CreditManager& get_credits() { return replicator_.get_credits(); }
  [[nodiscard]] const Lease& get_lease() const { return lease_; }
  [[nodiscard]] const ClientService& get_clients() const { return clients_; }
  [[nodiscard]] const ActivityReporter& get_activity() const { return activity_; }
  [[nodiscard]] const RelayManager& get_relays() const { return relays_; }
  [[nodiscard]] const Repairer& get_repairer() const { return repairer_; }
  [[nodiscard]] const Scrubber& get_scrubber() const { return scrubber_; }
  // The disk's file has been deleted, so its content ends with the process. The node acknowledges
  // no more writes, and serves reads and copies until its volumes have moved.
  void handle_unlinked_disk();
  [[nodiscard]] bool is_disk_unlinked() const { return pairs_.is_disk_volatile(); }
  [[nodiscard]] const CopyManager& get_copies() const { return copies_; }
  [[nodiscard]] const PlacementSession& get_placement_session() const { return placement_; }
  [[nodiscard]] const SnapshotSource& get_snapshot_source() const { return snapshot_source_; }

 private:
  [[nodiscard]] pb::NodeDescription describe_node() const;
  NodeHealth check_health();
  void update_replica(PairId id);
  [[nodiscard]] bool can_compare_replicas() const;
  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_primary_message(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  void handle_mirror_message(NodeId sender, const pb::PeerMessage& message);
  void handle_relayed_message(const std::shared_ptr<PeerChannel>& relay,
                              const pb::PeerMessage& message, Buffer payload);
  void handle_recovery_request(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  void handle_recovery_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  void limit_writes(Replica& replica, std::uint64_t bytes_per_second);
  void fill_report(pb::NodeReport& report);
  void apply_grants(const pb::Grants& grants, Time expires_at);
  void stop_serving();
  void wait_for_role_swaps(Time deadline);

  Runtime& runtime_;
  Network& network_;
  Store& store_;
  NodeOptions options_;
  absl::AnyInvocable<NodeHealth()> check_disk_health_;
  const Time started_at_ = runtime_.get_time();
  bool has_reported_no_lease_ = false;
  Lease lease_;
  RejoinAllowance rejoin_allowance_;
  WriteGate write_gate_;
  IoDispatcher io_dispatcher_{runtime_};

  PeerLinks peer_links_;
  PeerLinks recovery_links_;
  InboundPeers inbound_peers_;
  InboundPeers inbound_recovery_;
  ReplicaTable replicas_;

  HolderLocator holder_locator_;
  Repairer repairer_;
  RepairSource repair_source_;
  CatchUp catch_up_;
  PairManager pairs_;
  Replicator replicator_;
  FormerMemberPoller former_members_;
  HealthProber health_prober_;

  RepairScheduler repair_scheduler_;
  Scrubber scrubber_;
  ChecksumReader checksum_reader_{runtime_, store_, io_dispatcher_.get_scheduler()};
  ComparisonPacer comparison_pacer_{runtime_, rejoin_allowance_.get_pacer(), checksum_reader_};
  MemberComparer member_comparer_{runtime_,         store_,           replicas_,
                                  replicator_,      recovery_links_,  inbound_recovery_,
                                  checksum_reader_, comparison_pacer_};
  std::shared_ptr<BandwidthAccount> bandwidth_account_;
  DelayProber delay_prober_;
  CopyManager copies_;
  CopyTarget copy_target_;
  SnapshotSource snapshot_source_{runtime_,
                                  store_,
                                  replicas_.get_snapshots(),
                                  inbound_recovery_,
                                  io_dispatcher_.get_scheduler(),
                                  *bandwidth_account_,
                                  options_.mtu,
                                  [this] { placement_.schedule_report(); }};
  SnapshotManager snapshots_{runtime_,
                             store_,
                             replicas_,
                             replicator_.get_space(),
                             recovery_links_,
                             io_dispatcher_.get_scheduler(),
                             [this] { return lease_.is_valid(runtime_.get_time()); }};
  SnapshotHolderTracker snapshot_holders_{
      runtime_,
      replicas_.get_snapshots(),
      holder_locator_,
      {.query_config = [this](PairId id) { controller_.query_configs({id}); },
       .on_holder_returned = [this](PairId id) { snapshots_.retry_fetches(id); }}};
  SnapshotReporter snapshot_reporter_{
      runtime_, store_, replicas_, replicator_.get_space(), replicator_.get_credits(), [this] {
        controller_.schedule_heartbeat();
      }};
  SpaceReporter space_reporter_{runtime_, store_, replicas_, replicator_.get_space()};
  ActivityReporter activity_{runtime_, store_, replicas_};
  ClientService clients_;
  RelayManager relays_;
  ControllerSession controller_;
  PlacementSession placement_;

  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Listener> recovery_listener_;
  Callback on_stopped_;
  std::uint64_t mirrored_bytes_ = 0;
  bool is_stopping_ = false;
  Timer stop_timer_;
};

}  // namespace bulkhead
