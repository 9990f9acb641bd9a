#pragma once

#include <gtest/gtest.h>

#include "protocol/data.pb.h"
#include "server/kept_copy_reporter.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {

using namespace std::chrono_literals;

// A pair of real nodes, and the controller's plan of their snapshots.
class ServerSnapshotTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kFirst{0, kBlockSize};
  static constexpr ByteRange kSecond{kMiB, kBlockSize};

  explicit ServerSnapshotTest(FeatureLevel level = kNewestFeatureLevel)
      : ScriptedZone({.feature_level = level}) {
    plan.set_volume_id(kVolumeId);
    set_snapshot_rate(kGiB);
  }

  void set_snapshot_rate(std::uint64_t rate) {
    for (Server& server : servers) server.grants.set_granted_snapshot_rate(rate);
  }
  Store& get_store(std::size_t index) { return *servers.at(index).shard->get_store(); }
  pb::SnapshotReport& get_report(std::size_t index) {
    return servers.at(index).snapshot_reports[kVolumeId];
  }
  // 0 unless the node reports the snapshot whole and undamaged.
  std::uint64_t find_cut_id(std::size_t index, std::uint64_t id) {
    for (const pb::HeldSnapshot& held : get_report(index).snapshots()) {
      if (held.snapshot_id() == id && !held.is_partial() && !held.is_damaged())
        return held.cut_id();
    }
    return 0;
  }
  void send_update(std::size_t index, const pb::ConfigUpdate& update) {
    pb::ControllerToNode message;
    *message.mutable_update() = update;
    servers.at(index).controller_connection->send(message);
  }
  void publish_plan() {
    pb::ConfigUpdate update;
    *update.add_snapshot_plans() = plan;
    for (std::size_t index = 0; index < servers.size(); ++index) send_update(index, update);
    world.run_for(20ms);
  }
  void request_snapshot(std::uint64_t id) {
    config.clear_operations();
    config.add_operations()->mutable_snapshot()->set_snapshot_id(id);
    publish_config({0, 1});
  }
  void commit_snapshot(std::uint64_t id) {
    ASSERT_TRUE(world.run_until(
        [&] { return find_cut_id(0, id) != 0 && find_cut_id(0, id) == find_cut_id(1, id); }, 10s));
    config.clear_operations();
    publish_config({0, 1});
    pb::SnapshotPlan::Entry& entry = *plan.add_snapshots();
    entry.set_snapshot_id(id);
    entry.set_cut_id(find_cut_id(0, id));
    entry.mutable_label()->set_secret("reader");
    publish_plan();
  }
  void create_snapshot(std::uint64_t id) {
    request_snapshot(id);
    commit_snapshot(id);
  }
  void delete_snapshots() {
    for (const auto& entry : plan.snapshots()) plan.add_deleted_snapshot_ids(entry.snapshot_id());
    plan.clear_snapshots();
    publish_plan();
  }
  // Snapshot 1 has 'a' and zeros, and the head 'b' and 'c'.
  void diverge_from_snapshot() {
    ASSERT_TRUE(write_value(volume_, kFirst, 'a'));
    create_snapshot(1);
    ASSERT_TRUE(write_value(volume_, kFirst, 'b'));
    ASSERT_TRUE(write_value(volume_, kSecond, 'c'));
  }
  void fill_volume(char value) {
    for (std::uint64_t offset = 0; offset < kVolumeSize; offset += kMiB)
      ASSERT_TRUE(write_value(volume_, {offset, kMiB}, value));
  }
  void replace_peer(std::size_t source, std::size_t target, pb::CopyGrant::Purpose purpose) {
    world.run_for(2s);
    grant_copy(source, target, purpose, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers.at(source).grants.clear_copies();
    commit_epoch(source, target, {0, 1, 2, 3});
  }
  pb::SnapshotRefusal revert_volume(std::size_t mirror, bool is_check = false, int plan_index = 0) {
    pb::VolumeOperation& operation = *config.add_operations();
    const std::uint64_t number = config.version();
    operation.set_number(number);
    operation.mutable_revert()->set_snapshot_id(plan.snapshots(plan_index).snapshot_id());
    operation.mutable_revert()->set_is_check(is_check);
    operation.mutable_revert()->set_cut_id(plan.snapshots(plan_index).cut_id());
    publish_config({0, mirror});
    EXPECT_TRUE(world.run_until(
        [&] { return get_report(mirror).progress().last_revert_number() == number; }, 10s));
    config.clear_operations();
    publish_config({0, mirror});
    return get_report(mirror).progress().revert_refusal();
  }
  // Only node 0 logs the revert to the first snapshot.
  void strand_revert() {
    pb::VolumeOperation& operation = *config.add_operations();
    operation.set_number(config.version());
    operation.mutable_revert()->set_snapshot_id(plan.snapshots(0).snapshot_id());
    operation.mutable_revert()->set_cut_id(plan.snapshots(0).cut_id());
    strand_write([&] { publish_config({0, 1}); });
  }
  void crash_server(std::size_t index) {
    kill_server(index);
    world.get_fabric().unblock_link(get_host(0), get_host(1));
    world.get_fabric().unblock_link(get_host(1), get_host(0));
  }
  // Its cutover ends the pending operations.
  void remirror(std::size_t source, std::size_t target) {
    world.run_for(2s);
    grant_copy(source, target, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers.at(source).grants.clear_copies();
    config.clear_operations();
    commit_epoch(source, target, {source, target});
    world.run_for(5s);
  }
  // Creates another volume on two nodes.
  PairId create_pair(std::size_t primary, std::size_t mirror, std::uint64_t size,
                     std::uint64_t origin_cut_id = 0) {
    pb::ConfigUpdate update;
    pb::VolumeConfig& other = *update.add_configs() = config;
    other.set_volume_id(kVolumeId + ++other_count_);
    other.set_size_bytes(size);
    *other.mutable_primary() = servers.at(primary).member;
    *other.mutable_mirror() = servers.at(mirror).member;
    if (origin_cut_id != 0) other.mutable_origin()->set_cut_id(origin_cut_id);
    for (const std::size_t index : {primary, mirror}) {
      if (servers.at(index).shard) send_update(index, update);
    }
    world.run_for(1s);
    return PairId(other.volume_id());
  }
  Replica& get_replica(std::size_t index, PairId id) {
    return *servers.at(index).shard->get_node()->get_replicas().find_replica(id);
  }
  char read_stored(std::size_t index, ImageId image, ByteRange range) {
    std::optional<ReadResult> content;
    get_store(index).read(image, range, [&](ReadResult result) { content = std::move(result); });
    EXPECT_TRUE(world.run_until([&] { return content.has_value(); }, 1s));
    return content.value().bad_blocks.empty() ? content->data.as_string_view().front() : '?';
  }

  // Sends `message` as a client, and returns the node's reply.
  pb::ServerMessage call_node(std::size_t index, pb::ClientMessage message) {
    std::unique_ptr<Connection>& connection = connections_[index];
    if (!connection) {
      connection = reader_.connect({servers.at(index).member.address(), Role::kServer, "a"});
      connection->set_handlers({.on_frame =
                                    [this](const Frame& frame) {
                                      ASSERT_TRUE(frame.parse_into(reply_.emplace()));
                                      payload_ = frame.payload.as_string_view();
                                      if (!reply_->has_config_changed()) return;
                                      announced_members_ = reply_->config_changed().config();
                                      reply_.reset();
                                    },
                                .on_closed = [](const Status&) {}});
    }
    message.set_volume_id(kVolumeId);
    reply_.reset();
    connection->send(message);
    EXPECT_TRUE(world.run_until([&] { return reply_.has_value(); }, 5s));
    return reply_.value_or(pb::ServerMessage());
  }
  static pb::ClientMessage make_request(std::uint64_t id, ByteRange range) {
    pb::ClientMessage message;
    pb::SnapshotRequest& request = *message.mutable_snapshot();
    request.set_snapshot_id(id);
    request.set_secret("reader");
    request.set_offset(range.offset);
    request.set_length(range.length);
    return message;
  }
  StatusCode get_error_code(std::size_t index, const pb::ClientMessage& message) {
    return static_cast<StatusCode>(call_node(index, message).io().error().code());
  }
  std::optional<char> read_snapshot(std::size_t index, std::uint64_t id, ByteRange range) {
    if (call_node(index, make_request(id, range)).io().has_error()) return std::nullopt;
    return payload_.at(0);
  }

  AttachedVolume& volume_ = open_client();
  pb::VolumeConfig announced_members_;

 private:
  sim::Process reader_{world, {Role::kAgent, "", "reader"}};
  std::map<std::size_t, std::unique_ptr<Connection>> connections_;
  std::optional<pb::ServerMessage> reply_;
  std::string payload_;
  std::uint64_t other_count_ = 0;
};

}  // namespace bulkhead
