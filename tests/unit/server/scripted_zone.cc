#include "tests/unit/server/scripted_zone.h"

#include <cstdlib>

#include "common/check.h"
#include "common/injected_bug.h"
#include "sim/null_cipher.h"

namespace bulkhead {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(10);

}  // namespace

ScriptedZone::ScriptedZone(const Options& options) : options_(options) {
  // Drops the bugs of an earlier test, but not those of a control in tests/unit/CMakeLists.txt.
  const char* bugs = std::getenv("BULKHEAD_INJECTED_BUGS");
  set_injected_bugs(bugs != nullptr ? bugs : "");
  listeners_.push_back(serve(controller_, &ScriptedZone::handle_controller_message));
  listeners_.push_back(serve(placement_, &ScriptedZone::handle_report));
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].medium =
        std::make_unique<sim::Medium>(world, Store::compute_disk_size(options_.get_capacity()));
    start_server(index);
  }
  world.run_for(std::chrono::milliseconds(100));
  config.set_volume_id(kVolumeId);
  config.set_size_bytes(options_.volume_size);
  config.set_attachment_number(1);
  config.set_attachment_secret("secret");
  config.set_min_witness_number(options_.min_witness_number);
  commit_epoch(0, 1, {0, 1});
  world.run_for(std::chrono::milliseconds(100));
}

template <typename Message>
std::unique_ptr<Listener> ScriptedZone::serve(sim::Process& process,
                                              void (ScriptedZone::*handle)(Server&, Connection&,
                                                                           const Message&)) {
  const auto accept = [this, handle](std::unique_ptr<Connection> accepted) {
    // Clients learn this address from the servers, and get no answer.
    if (accepted->get_peer().role != Role::kServer) return;
    Connection& connection = *connections_.emplace_back(std::move(accepted));
    Server& server = servers.at(connection.get_peer().name.back() - '0');
    connection.set_handlers({.on_frame =
                                 [this, handle, &server, &connection](const Frame& frame) {
                                   Message message;
                                   BULKHEAD_CHECK(frame.parse_into(message));
                                   (this->*handle)(server, connection, message);
                                 },
                             .on_closed = [](const Status&) {}});
  };
  return *process.listen(process.get_identity().name + ":1", accept);
}

void ScriptedZone::handle_controller_message(Server& server, Connection& connection,
                                             const pb::NodeToController& message) {
  pb::ControllerToNode reply;
  if (message.has_registration()) {
    server.member = message.registration().description().member();
    server.controller_connection = &connection;
    reply.mutable_registered()->set_previous_incarnation(
        std::exchange(server.incarnation, ++last_number_));
    reply.mutable_registered()->set_incarnation(server.incarnation);
    reply.mutable_registered()->mutable_absent_peers()->Add(absent_nodes.begin(),
                                                            absent_nodes.end());
    reply.mutable_registered()->set_feature_level(to_number(options_.feature_level));
    reply.mutable_registered()->set_is_rolled_back(std::exchange(server.is_rolled_back, false));
    if (server.is_volume_unconfirmed) {
      reply.mutable_registered()->add_unconfirmed_volume_ids(kVolumeId);
    } else if (config.epoch() != 0) {
      *reply.mutable_registered()->add_configs() = config;
    }
  } else if (message.has_heartbeat()) {
    server.has_announced_stop = message.heartbeat().is_stopped();
    for (const pb::ReplicaCondition& condition : message.heartbeat().conditions())
      server.condition = condition.state();
    std::ranges::copy(message.heartbeat().activities(), std::back_inserter(server.activities));
    for (const pb::SnapshotUsage& usage : message.heartbeat().snapshot_usages())
      server.snapshot_usage = usage;
    for (const pb::SnapshotReport& report : message.heartbeat().snapshot_reports()) {
      server.snapshot_reports[PairId(report.volume_id())] = report;
      pb::ControllerToNode answer;
      *answer.mutable_update()->add_snapshot_plans() = plan;
      connection.send(answer);
    }
    // An empty reply keeps the connection.
    if (server.gets_leases)
      reply.mutable_lease()->set_heartbeat_number(message.heartbeat().number());
  } else if (message.has_query() && (config.is_deleted() || queried_health)) {
    *reply.mutable_update()->add_configs() = config;
    if (queried_health == pb::Volume::UNAVAILABLE)
      reply.mutable_update()->add_unavailable_volume_ids(kVolumeId);
  } else if (const Replica* replica = find_replica(&server - servers.data());
             message.has_query() && replica != nullptr && replica->is_member() &&
             (replica->get_bad_block_count() > 0 ||
              std::ranges::any_of(server.snapshot_reports[kVolumeId].snapshots(),
                                  &pb::HeldSnapshot::is_damaged))) {
    pb::FormerMembers& members = *reply.mutable_update()->add_former_members();
    members.set_volume_id(kVolumeId);
    for (const std::size_t index : absent_former_indexes)
      members.add_node_ids(servers.at(index).member.node_id());
  } else if (message.has_holder_request()) {
    reply.mutable_holder_list()->set_volume_id(kVolumeId);
    reply.mutable_holder_list()->set_is_complete(true);
    for (const Server& holder : servers) {
      if (holder.shard != nullptr) *reply.mutable_holder_list()->add_holders() = holder.member;
    }
  } else if (message.has_proposal()) {
    proposals.push_back(message.proposal());
    if (message.proposal().kind() == pb::Proposal::SUPERSEDE_WRITER) {
      config.set_min_witness_number(
          std::max(config.min_witness_number(), message.proposal().writer_number()));
      config.set_version(config.version() + 1);
      *reply.mutable_update()->add_configs() = config;
    }
  }
  connection.send(reply);
}

void ScriptedZone::handle_report(Server& server, Connection& connection,
                                 const pb::NodeToPlacement& message) {
  server.report = message.report();
  server.grants.set_number(++last_number_);
  server.grants.set_report_number(server.report.number());
  pb::PlacementToNode reply;
  *reply.mutable_grants() = server.grants;
  connection.send(reply);
}

void ScriptedZone::start_server(std::size_t index) {
  Server& server = servers.at(index);
  const std::string host = get_host(index);
  server.process = std::make_unique<sim::Process>(world, Identity{Role::kServer, "a", host});
  server.disk = std::make_unique<sim::SimDisk>(*server.process, *server.medium);
  server.shard = std::make_unique<Shard>(
      *server.process, *server.process, *server.disk, options_.get_capacity(),
      NodeOptions{
          .zone = "a",
          .server_name = host,
          .rack = host,
          .address = host + ":1",
          .recovery_address = host + ":2",
          .bandwidth_bytes_per_second = kGiB,
          .stream_memory_limit = stream_memory_limit,
          .compresses_copies = compresses_copies,
          .controllers = {"controller:1"},
          .placements = {"placement:1"},
          .scrub = scrub_options,
          .create_relay_cipher = options_.can_relay ? sim::NullCipher::create : CipherFactory()},
      [&server](const Status& status) { server.on_failure(status); });
}

void ScriptedZone::kill_server(std::size_t index) {
  Server& server = servers.at(index);
  std::optional<sim::Medium::Image> hung_image;
  if (server.medium->get_options().is_hung) hung_image = server.medium->get_image();
  server.process->crash();
  server.shard.reset();
  server.disk.reset();
  server.medium->lose_power();
  if (hung_image) server.medium->restore(*std::move(hung_image));
}

Replica* ScriptedZone::find_replica(std::size_t index) {
  Node* node = servers.at(index).shard->get_node();
  return node != nullptr ? node->get_replicas().find_replica(kVolumeId) : nullptr;
}

bool ScriptedZone::is_released(std::size_t index) {
  const Replica* replica = find_replica(index);
  return replica != nullptr ? replica->is_cached() : servers.at(index).shard->get_node() != nullptr;
}

void ScriptedZone::promote_copy(std::size_t index, std::size_t old_member) {
  config.set_history_id(config.epoch() + 1);
  config.set_forced_detach_number(config.attachment_number() + 1);
  config.set_attachment_number(config.attachment_number() + 2);
  commit_epoch(index, old_member, {index});
  world.run_for(std::chrono::seconds(1));
}

void ScriptedZone::commit_epoch(std::size_t primary, std::size_t mirror,
                                std::initializer_list<std::size_t> recipients) {
  config.set_epoch(config.epoch() + 1);
  *config.mutable_primary() = servers.at(primary).member;
  *config.mutable_mirror() = servers.at(mirror).member;
  publish_config(recipients);
}

void ScriptedZone::force_new_attachment(std::initializer_list<std::size_t> recipients) {
  config.set_forced_detach_number(config.attachment_number() + 1);
  config.set_attachment_number(config.attachment_number() + 2);
  config.set_attachment_secret(fmt::format("secret {}", config.attachment_number()));
  publish_config(recipients);
}

void ScriptedZone::publish_config(std::initializer_list<std::size_t> recipients) {
  config.set_version(config.version() + 1);
  pb::ControllerToNode message;
  message.mutable_update()->set_number(++last_number_);
  *message.mutable_update()->add_configs() = config;
  for (const std::size_t index : recipients) servers.at(index).controller_connection->send(message);
}

void ScriptedZone::set_feature_level(FeatureLevel level) {
  options_.feature_level = level;
  pb::ControllerToNode message;
  message.mutable_update()->set_feature_level(to_number(level));
  for (Server& server : servers) {
    if (server.shard != nullptr) server.controller_connection->send(message);
  }
}

void ScriptedZone::announce_absence(std::size_t recipient, const pb::AbsentNode& node) {
  pb::ControllerToNode message;
  *message.mutable_update()->add_absent_peers() = node;
  servers.at(recipient).controller_connection->send(message);
}

void ScriptedZone::remove_peer(std::size_t index) {
  BULKHEAD_CHECK(world.run_until(
      [&] { return find_replica(index) != nullptr && find_replica(index)->is_checked(); },
      kTimeout));
  pb::AbsentNode peer;
  peer.set_node_id(find_replica(index)->get_peer().node_id());
  peer.set_is_lost(true);
  announce_absence(index, peer);
}

void ScriptedZone::grant_copy(std::size_t source, std::size_t target,
                              pb::CopyGrant::Purpose purpose, std::uint64_t bytes_per_second) {
  servers.at(source).grants.clear_copies();
  pb::CopyGrant& grant = *servers.at(source).grants.add_copies();
  grant.set_volume_id(kVolumeId);
  grant.set_replaced_node_id(find_replica(source)->get_peer().node_id());
  *grant.mutable_target() = servers.at(target).member;
  grant.set_bytes_per_second(bytes_per_second);
  grant.set_purpose(purpose);
}

bool ScriptedZone::has_proposal(pb::Proposal::Kind kind) const {
  return std::ranges::any_of(proposals, [&](const pb::Proposal& proposal) {
    return proposal.kind() == kind && proposal.epoch() == config.epoch();
  });
}

bool ScriptedZone::wait_for_proposal(pb::Proposal::Kind kind) {
  return world.run_until([&] { return has_proposal(kind); }, std::chrono::seconds(30));
}

void ScriptedZone::corrupt_blocks(std::size_t index, char value) {
  sim::Medium& medium = *servers.at(index).medium;
  for (const auto& [offset, block] : sim::Medium::Image(medium.get_image())) {
    if (block && std::ranges::count(*block, value) == kBlockSize) medium.corrupt_block(offset);
  }
}

AttachedVolume& ScriptedZone::open_client(std::uint64_t lock_id) {
  Client& client =
      clients_.emplace_back(world, "client-" + std::to_string(clients_.size()), lock_id);
  client.volume = client.client.open_volume({.zone = "a", .config = config});
  return *client.volume;
}

ScriptedZone::PendingWrite ScriptedZone::start_write(AttachedVolume& volume, ByteRange range,
                                                     char value) {
  auto result = std::make_shared<PendingWrite::element_type>();
  volume.write(range.offset, Buffer::copy_from(std::string(range.length, value)),
               [result](const Status& status) { *result = status; });
  return result;
}

void ScriptedZone::strand_write(absl::FunctionRef<void()> start, std::size_t primary,
                                std::size_t mirror) {
  Replica& replica = *find_replica(primary);
  const Sequence sequence = replica.get_stored().last_sequence;
  // A write that waits for a move's limit is confirmed meanwhile, and so is not forwarded.
  WriteLimit& limit = replica.get_load().write_limit;
  limit.renew(/*bytes_per_second=*/1, servers.at(primary).process->get_time());
  BULKHEAD_CHECK(limit.charge_write(kMaxIoSize, *servers.at(primary).process).has_value());
  start();
  world.run_for(std::chrono::milliseconds(10));
  limit = {};
  servers.at(primary).shard->get_node()->get_replicas().notify_change(kVolumeId);
  BULKHEAD_CHECK(
      world.run_until([&] { return replica.get_stored().last_sequence > sequence; }, kTimeout));
  BULKHEAD_CHECK(find_replica(mirror)->get_stored().last_sequence <= sequence);
  world.get_fabric().block_link(get_host(primary), get_host(mirror));
  world.get_fabric().block_link(get_host(mirror), get_host(primary));
}

ScriptedZone::PendingWrite ScriptedZone::strand_write(AttachedVolume& volume, ByteRange range,
                                                      char value) {
  PendingWrite write;
  strand_write([&] { write = start_write(volume, range, value); });
  return write;
}

ScriptedZone::PendingRead ScriptedZone::start_read(AttachedVolume& volume, ByteRange range) {
  auto result = std::make_shared<PendingRead::element_type>();
  volume.read(range, [result](Result<Buffer> data) { *result = std::move(data); });
  return result;
}

bool ScriptedZone::write_value(AttachedVolume& volume, ByteRange range, char value) {
  const PendingWrite write = start_write(volume, range, value);
  return world.run_until([&] { return write->has_value(); }, kTimeout) && (*write)->ok();
}

std::optional<char> ScriptedZone::read_value(AttachedVolume& volume, ByteRange range) {
  const PendingRead read = start_read(volume, range);
  if (!world.run_until([&] { return read->has_value(); }, kTimeout) || !(*read)->ok()) return {};
  const std::string_view data = (**read)->as_string_view();
  if (data.find_first_not_of(data.front()) != std::string_view::npos) return {};
  return data.front();
}

std::vector<Replica*> ScriptedZone::list_images(std::size_t index) {
  return servers.at(index).shard->get_node()->get_replicas().get_images().list_images(kVolumeId);
}

}  // namespace bulkhead
