#pragma once

#include <gtest/gtest.h>

#include "server/kept_copy_reporter.h"
#include "tests/unit/server/scripted_zone.h"
#include "tests/unit/server/tested_level.h"

namespace bulkhead {

using namespace std::chrono_literals;

// A zone in which the only target of a re-mirror is a former member.
class LastResortTargetTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kFirstBlock{0, kBlockSize};
  static constexpr ByteRange kSecondBlock{kBlockSize, kBlockSize};

  static constexpr PairId kFillerId{8};

  explicit LastResortTargetTest(FeatureLevel feature_level = get_tested_feature_level())
      : ScriptedZone({.feature_level = feature_level}) {}

  void SetUp() override {
    ASSERT_TRUE(write_value(writer_, kFirstBlock, 'a'));
    world.run_for(10s);
  }

  ReplicaTable& get_table(std::size_t index) {
    return servers.at(index).shard->get_node()->get_replicas();
  }
  void remirror(std::size_t source, std::size_t target) {
    world.run_for(2s);
    grant_copy(source, target, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers.at(source).grants.clear_copies();
    config.set_were_replicas_created(true);
    commit_epoch(source, target, {source, target});
    world.run_for(1s);
    ASSERT_TRUE(find_replica(source)->is_paired());
  }
  // A copy at this rate does not finish within the test.
  void begin_slow_copy(std::size_t source, std::size_t target) {
    world.run_for(2s);
    grant_copy(source, target, pb::CopyGrant::REMIRROR, 64 * kKiB);
    ASSERT_TRUE(world.run_until([&] { return find_replica(target)->is_copy_target(); }, 10s));
    world.run_for(2s);
  }
  // Node 0 is the source. Like placement and the controller, this ends the grant and the seal.
  bool is_refused_for_space(std::size_t target, std::size_t peer = 2) {
    world.run_for(2s);
    grant_copy(0, target, pb::CopyGrant::REMIRROR, kGiB);
    const auto is_full = [&] {
      const auto& copies = servers[0].report.copies();
      return !copies.empty() && copies[0].state() == pb::CopyReport::TARGET_FULL;
    };
    if (!world.run_until(is_full, 5s)) return false;
    servers[0].grants.clear_copies();
    world.run_for(1s);
    if (has_proposal(pb::Proposal::UNSEAL)) commit_epoch(0, peer, {0});
    return true;
  }
  // Node 1 has the only intact 'a'. Nodes 0 and 2 are the members, and node 2 is down.
  void leave_last_block_on_former_member() {
    kill_server(1);
    corrupt_blocks(0, 'a');
    remirror(0, 2);
    ASSERT_TRUE(write_value(writer_, kSecondBlock, 'b'));
    ASSERT_TRUE(write_value(writer_, {kChunkSize, 2 * kChunkSize}, 'c'));
    world.run_for(1s);
    kill_server(2);
  }
  // Both members die during the write 'b', which only node 1 has, and the client with them.
  void strand_write_on_mirror() {
    servers[0].medium->get_options().is_hung = true;
    start_write(writer_, kFirstBlock, 'b');
    world.run_for(50ms);
    kill_server(1);
    kill_server(0);
    servers[0].medium->get_options().is_hung = false;
    start_server(0);
    remove_peer(0);
    force_new_attachment({0});
    world.run_for(1s);
  }
  void make_mirror_stale() {
    const auto old_disk = servers[1].medium->get_image();
    ASSERT_TRUE(write_value(writer_, kFirstBlock, 'b'));
    ASSERT_TRUE(write_value(writer_, {kChunkSize, 2 * kChunkSize}, 'c'));
    world.run_for(1s);
    kill_server(1);
    servers[1].medium->restore(old_disk);
    start_server(1);
    world.run_for(2s);
    ASSERT_EQ(find_replica(1)->get_integrity(), Integrity::kStale);
  }
  // Of the node's newest image.
  std::optional<char> read_image_block(std::size_t index, ByteRange block = kFirstBlock) {
    if (list_images(index).empty()) return std::nullopt;
    auto value = std::make_shared<std::optional<char>>();
    servers.at(index).shard->get_store()->read(
        list_images(index).front()->get_store_id(), block,
        [value](const ReadResult& content) { *value = content.data.as_string_view().front(); });
    world.run_for(1s);
    return *value;
  }
  void discard_image(std::size_t index) {
    get_table(index).discard_kept_copy(*list_images(index).at(0));
  }
  bool wait_until_image_is_deleted(std::size_t index) {
    return world.run_until([&] { return list_images(index).empty(); }, 60s);
  }

  AttachedVolume& writer_ = open_client();
};

}  // namespace bulkhead
