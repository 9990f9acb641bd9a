#pragma once

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {

// A zone whose volume is full of 'a'.
class CopyZone : public ScriptedZone {
 public:
  CopyZone() : CopyZone(Options()) {}
  explicit CopyZone(const Options& options) : ScriptedZone(options) {
    BULKHEAD_CHECK(write_value(*volume, {0, kVolumeSize}, 'a'));
    world.run_for(std::chrono::seconds(1));
  }

  Store& get_store(std::size_t index) { return *servers.at(index).shard->get_store(); }
  std::uint64_t get_recovery_bytes(std::size_t target) {
    return world.get_fabric().get_byte_count(servers.at(target).member.recovery_address());
  }
  void clear_grants() {
    for (Server& server : servers) server.grants.clear_copies();
  }
  void trim_range(ByteRange range) {
    bool is_done = false;
    volume->write_zeros(range, [&](const Status&) { is_done = true; });
    BULKHEAD_CHECK(world.run_until([&] { return is_done; }, std::chrono::seconds(10)));
  }
  std::string read_replica(std::size_t index) {
    std::string content;
    while (content.size() < kVolumeSize) {
      const std::size_t offset = content.size();
      get_store(index).read(kVolumeId, {offset, kMaxIoSize}, [&](const ReadResult& result) {
        content += result.data.as_string_view();
      });
      BULKHEAD_CHECK(
          world.run_until([&] { return content.size() > offset; }, std::chrono::seconds(10)));
    }
    return content;
  }
  // Returns whether the granted copy completes, and then equals its source.
  bool finish_copy(std::size_t source, std::size_t target) {
    if (!wait_for_proposal(pb::Proposal::CUTOVER) || read_replica(source) != read_replica(target))
      return false;
    clear_grants();
    commit_epoch(source, target, {0, 1, 2, 3});
    world.get_fabric().heal();
    world.run_for(std::chrono::seconds(3));
    return true;
  }
  // Returns the bytes that the copy has taken.
  std::uint64_t replace_peer(std::size_t source, std::size_t target) {
    const std::uint64_t bytes_before = get_recovery_bytes(target);
    grant_copy(source, target, pb::CopyGrant::MOVE, kGiB);
    EXPECT_TRUE(finish_copy(source, target));
    return get_recovery_bytes(target) - bytes_before;
  }

  AttachedVolume* volume = &open_client();
};

}  // namespace bulkhead
