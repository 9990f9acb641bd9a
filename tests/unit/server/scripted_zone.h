#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <optional>

#include "client/block_client.h"
#include "common/check.h"
#include "protocol/admin.pb.h"
#include "server/shard.h"
#include "sim/process.h"
#include "sim/sim_disk.h"

namespace bulkhead {

// Four real nodes, one volume and a real client, around a control plane that does only what the
// test tells it to. Node 0 starts as the primary, and node 1 as the mirror.
class ScriptedZone {
 public:
  static constexpr PairId kVolumeId{7};
  static constexpr std::uint64_t kVolumeSize = 4 * kMiB;

  struct Server {
    std::unique_ptr<sim::Medium> medium;
    std::unique_ptr<sim::Process> process;
    std::unique_ptr<sim::SimDisk> disk;
    std::unique_ptr<Shard> shard;
    pb::Member member;
    Connection* controller_connection = nullptr;
    std::uint64_t incarnation = 0;  // The last one that was issued.
    pb::ReplicaCondition::State condition = pb::ReplicaCondition::PAIRED;  // The last one.
    bool gets_leases = true;
    bool has_announced_stop = false;
    absl::AnyInvocable<void(const Status&)> on_failure = [](const Status& status) {
      BULKHEAD_CHECK(status.ok(), "{}", get_message(status));
    };
    bool is_rolled_back = false;         // The answer to its next registration.
    bool is_volume_unconfirmed = false;  // In the answers to its registrations.
    pb::Grants grants;
    pb::NodeReport report;
    std::map<PairId, pb::SnapshotReport> snapshot_reports;
    std::vector<pb::PairActivity> activities;
    pb::SnapshotUsage snapshot_usage;  // The last one.
  };
  // Empty until the request completes.
  using PendingRead = std::shared_ptr<std::optional<Result<Buffer>>>;
  using PendingWrite = std::shared_ptr<std::optional<Status>>;

  struct Options {
    FeatureLevel feature_level = kNewestFeatureLevel;
    std::uint64_t min_witness_number = 1;  // 0 in a pair that a release before 0.4.0 has created.
    bool can_relay = false;  // Otherwise a cut link degrades the pair, as with an older client.
    std::uint64_t volume_size = kVolumeSize;

    [[nodiscard]] std::uint64_t get_capacity() const { return 4 * volume_size; }
  };

  ScriptedZone() : ScriptedZone(Options()) {}
  explicit ScriptedZone(const Options& options);

  void start_server(std::size_t index);
  // With a power loss. A hung disk keeps none of the writes in flight; any other keeps some.
  void kill_server(std::size_t index);
  sim::Process& get_controller() { return controller_; }
  sim::Process& get_placement() { return placement_; }
  static std::string get_host(std::size_t index) { return "server-" + std::to_string(index); }
  Replica* find_replica(std::size_t index);
  // The retained images of the volume, newest first.
  std::vector<Replica*> list_images(std::size_t index);
  // Whether the node runs, and holds at most a cached copy of the volume.
  bool is_released(std::size_t index);

  // Commits the next epoch, and tells the nodes in `recipients`.
  void commit_epoch(std::size_t primary, std::size_t mirror,
                    std::initializer_list<std::size_t> recipients);
  // Promotes the copy of the running node `index`, with `old_member` as its peer.
  void promote_copy(std::size_t index, std::size_t old_member);
  void publish_config(std::initializer_list<std::size_t> recipients);
  void force_new_attachment(std::initializer_list<std::size_t> recipients);
  void set_feature_level(FeatureLevel level);
  void announce_absence(std::size_t recipient, const pb::AbsentNode& node);
  // Forces the removal of the peer of the running node `index`, which then needs no witness. The
  // test may still bring that peer back.
  void remove_peer(std::size_t index);
  void grant_copy(std::size_t source, std::size_t target, pb::CopyGrant::Purpose purpose,
                  std::uint64_t bytes_per_second);
  [[nodiscard]] bool has_proposal(pb::Proposal::Kind kind) const;
  bool wait_for_proposal(pb::Proposal::Kind kind);
  // Flips a bit in every copy of a block of `value` on the server's disk.
  void corrupt_blocks(std::size_t index, char value);

  // Opens the present attachment in a new client.
  AttachedVolume& open_client(std::uint64_t lock_id = 0);
  sim::Process& get_client_process(int index) {
    return std::next(clients_.begin(), index)->process;
  }
  static PendingWrite start_write(AttachedVolume& volume, ByteRange range, char value);
  // Blocks the link between the members in both directions, after the mirror's confirmation and
  // before its receipt of the write that `start` begins. Only `primary` then has that write.
  void strand_write(absl::FunctionRef<void()> start, std::size_t primary = 0,
                    std::size_t mirror = 1);
  PendingWrite strand_write(AttachedVolume& volume, ByteRange range, char value);
  static PendingRead start_read(AttachedVolume& volume, ByteRange range);
  // Both run the world for at most 10 s. read_value() is empty unless all bytes are equal.
  bool write_value(AttachedVolume& volume, ByteRange range, char value);
  std::optional<char> read_value(AttachedVolume& volume, ByteRange range);

  sim::World world;
  std::array<Server, 4> servers;
  Scrubber::Options scrub_options{.interval = std::chrono::seconds(60)};  // For later starts.
  bool compresses_copies = false;                                         // Likewise.
  std::uint64_t stream_memory_limit = NodeOptions().stream_memory_limit;  // Likewise.
  pb::VolumeConfig config;
  pb::SnapshotPlan plan;  // The answer to every SnapshotReport.
  // If set, every query is answered with the config and this health.
  std::optional<pb::Volume::Health> queried_health;
  std::vector<pb::Proposal> proposals;
  std::vector<pb::AbsentNode> absent_nodes;        // In the answer to every registration.
  std::vector<std::size_t> absent_former_indexes;  // In the answer to a member with bad blocks.

 private:
  struct Client {
    Client(sim::World& world, const std::string& name, std::uint64_t lock_id)
        : process(world, {Role::kAgent, "", name}), client(process, process, lock_id) {}
    sim::Process process;
    BlockClient client;
    std::unique_ptr<AttachedVolume> volume;
  };

  template <typename Message>
  std::unique_ptr<Listener> serve(sim::Process& process,
                                  void (ScriptedZone::*handle)(Server&, Connection&,
                                                               const Message&));
  void handle_controller_message(Server& server, Connection& connection,
                                 const pb::NodeToController& message);
  void handle_report(Server& server, Connection& connection, const pb::NodeToPlacement& message);

  Options options_;
  sim::Process controller_{world, {Role::kController, "a", "controller"}};
  sim::Process placement_{world, {Role::kPlacement, "a", "placement"}};
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::uint64_t last_number_ = 0;
  std::list<Client> clients_;
};

}  // namespace bulkhead
