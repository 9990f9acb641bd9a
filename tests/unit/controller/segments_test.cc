// Even segments are on nodes 1 and 2, and odd ones on nodes 3 and 4.

#include <gmock/gmock.h>

#include "common/injected_bug.h"
#include "controller/state/etcd_keys.h"
#include "protocol/segment_layout.h"
#include "protocol/volume_operation.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr char kAttachSegments[] =
    "volume {name: 'v'} attach_volume {host: 'h' supports_segments: true}";
constexpr char kFenceSegments[] =
    "volume {name: 'v'} idempotency_key: 'f' detach_volume {is_forced: true}";
constexpr char kDeleteSegments[] = "volume {name: 'v'} idempotency_key: 'd' delete_volume {}";

std::string make_segmented_create(std::uint64_t size_bytes, const char* name = "v") {
  return fmt::format(
      "idempotency_key: '{0}' create_volume {{name: '{0}' size_bytes: {1} segment_size_bytes: "
      "{2}}}",
      name, size_bytes, kMiB);
}

std::string make_segmented_resize(std::uint64_t size_bytes) {
  return fmt::format("volume {{name: 'v'}} update_volume {{size_bytes: {}}}", size_bytes);
}

class SegmentsTest : public ZoneTest {
 protected:
  void create_segments(std::uint64_t size_bytes) {
    id_ = VolumeId(call_for_volume(make_segmented_create(size_bytes)).config().volume_id());
    world_.run_for(100ms);
  }
  // As its first primary has stored it.
  const pb::VolumeConfig& get_stored_config(std::uint64_t index) {
    return get_node(NodeId(index % 2 == 0 ? 1 : 3)).configs.at(id_ + index);
  }
  std::size_t count_replicas() {
    std::size_t count = 0;
    for (const FakeNode& node : nodes_) count += node.configs.size();
    return count;
  }
  std::uint64_t sum_provisioned_bytes() {
    std::uint64_t size_bytes = 0;
    const pb::ZoneStatus status = get_zone_status();
    for (const pb::NodeStatus& node : status.nodes()) size_bytes += node.provisioned_bytes();
    return size_bytes;
  }
  void set_odd_nodes_paused(bool is_paused) {
    for (const NodeId id : {NodeId(3), NodeId(4)}) {
      is_paused ? get_node(id).process.pause() : get_node(id).process.resume();
    }
  }
  bool is_pending(const std::string& text) {
    return get_reason(call(text).status()) == pb::Error::OPERATION_PENDING;
  }
  // Crashes the leader after the commit of the volume's record, before any segment has followed.
  void crash_leader_after_commit(const std::string& text) {
    const VolumeTable& table = get_leader().controller.get_term()->get_zone().volumes;
    const auto get_version = [&]() -> std::uint64_t {
      const pb::VolumeRecord* record =
          id_ != 0 ? table.find(id_) : table.find_by_name("alice", "v");
      return record != nullptr ? record->version() : 0;
    };
    const std::uint64_t version = get_version();
    start_call(text, 1s);
    wait_until([&] { return get_version() != version; });
    if (id_ == 0) id_ = VolumeId(table.find_by_name("alice", "v")->volume_id());
    get_leader().process.crash();
    world_.run_for(10s);
  }
  void lose_etcd() {
    roll_back_etcd({{kRebuildKey, ""}});
    world_.run_for(20s);
  }
  StatusCode control_rebuild(const char* action, VolumeId id = VolumeId()) {
    StatusCode code = StatusCode::kUnavailable;
    for (int attempt = 0; attempt < 30 && code == StatusCode::kUnavailable; ++attempt) {
      code = get_code(fmt::format("is_operator: true control_rebuild {{action: {} volume_id: {}}}",
                                  action, id));
      world_.run_for(1s);
    }
    return code;
  }

  VolumeId id_;
};

TEST_F(SegmentsTest, CreatesOnePairForEachRangeAndOneVolume) {
  create_segments(2 * kMiB + kBlockSize);
  const pb::Volume volume = get_volume("v");
  EXPECT_EQ(volume.config().size_bytes(), 2 * kMiB + kBlockSize);
  ASSERT_EQ(volume.segments_size(), 3);
  EXPECT_EQ(volume.segments(1).config().primary().server_name(), "server-3");
  EXPECT_EQ(get_stored_config(1).size_bytes(), kMiB);
  EXPECT_EQ(get_stored_config(2).size_bytes(), kBlockSize);
  EXPECT_EQ(get_zone_status().healthy_count(), 1);
  EXPECT_EQ(call("list_volumes {}")->page().volumes_size(), 1);
  EXPECT_EQ(get_code(fmt::format("volume {{volume_id: {}}} delete_volume {{}}", id_ + 1)),
            StatusCode::kNotFound);
}

TEST_F(SegmentsTest, VolumeMayBeLargerThanANodeButNotThanItsMembers) {
  const auto create = [&](std::uint64_t size_bytes) {
    return get_code(fmt::format("create_volume {{name: 'v' size_bytes: {} segment_size_bytes: {}}}",
                                size_bytes, 256 * kMiB));
  };
  EXPECT_EQ(create(2 * kGiB + kBlockSize), StatusCode::kResourceExhausted);
  EXPECT_EQ(count_replicas(), 0);
  EXPECT_EQ(create(2 * kGiB), StatusCode::kOk);
}

TEST_F(SegmentsTest, RefusesTooManySegments) {
  EXPECT_EQ(get_code(make_segmented_create(kGiB + kBlockSize)), StatusCode::kInvalidArgument);
  create_segments(kGiB);
  EXPECT_EQ(count_replicas(), 2 * kMaxSegmentCount);
  EXPECT_EQ(get_code(make_segmented_resize(kGiB + kBlockSize)), StatusCode::kInvalidArgument);
}

TEST_F(SegmentsTest, QuotaCountsTheVolumeOnce) {
  const std::string quota = fmt::format("quota {{volume_count: 2 size_bytes: {}}} ", 5 * kMiB);
  call_for_volume(quota + make_segmented_create(3 * kMiB));
  EXPECT_EQ(get_code(quota + make_segmented_create(3 * kMiB, "w")), StatusCode::kOutOfRange);
  call_for_volume(quota + make_segmented_create(kMiB, "w"));
  EXPECT_EQ(get_code(quota + make_segmented_resize(5 * kMiB)), StatusCode::kOutOfRange);
  call_for_volume(quota + make_segmented_resize(4 * kMiB));
}

TEST_F(SegmentsTest, ReservedStandbyCountsTwiceAgainstTheQuota) {
  const auto create = [&](const char* name, const char* standby) {
    return get_code(
        fmt::format("quota {{size_bytes: 12288}} create_volume {{name: '{}' size_bytes: 4096 "
                    "placement_rules {{standby: {}}}}}",
                    name, standby));
  };
  EXPECT_EQ(create("a", "RESERVED"), StatusCode::kOk);
  EXPECT_EQ(create("b", "RESERVED"), StatusCode::kOutOfRange);
  EXPECT_EQ(create("b", "OFF"), StatusCode::kOk);
  EXPECT_EQ(create("c", "OFF"), StatusCode::kOutOfRange);
}

TEST_F(SegmentsTest, AttachReturnsEverySegmentWithOneSecret) {
  create_segments(3 * kMiB);
  const pb::Volume volume = call_for_volume(kAttachSegments);
  ASSERT_EQ(volume.segments_size(), 3);
  for (const pb::Volume::Segment& segment : volume.segments()) {
    EXPECT_EQ(segment.config().attachment_secret(), volume.config().attachment_secret());
  }
  EXPECT_EQ(get_volume("v").segments(1).config().attachment_secret(), "");
}

TEST_F(SegmentsTest, FenceIsPendingUntilEverySegmentHasStoredIt) {
  create_segments(3 * kMiB);
  call_for_volume(kAttachSegments);
  world_.run_for(100ms);
  set_odd_nodes_paused(true);
  EXPECT_TRUE(is_pending(kFenceSegments));
  replace_leader();
  EXPECT_TRUE(is_pending(kFenceSegments));
  EXPECT_TRUE(is_pending(kAttachSegments));
  EXPECT_EQ(get_volume("v").attached_host(), "h");
  EXPECT_THAT(get_volume("v").health_reason(), testing::StartsWith("segment 1: "));
  EXPECT_EQ(get_zone_status().unavailable_count(), 1);
  EXPECT_EQ(get_zone_status().healthy_count(), 0);

  get_node(NodeId(3)).process.resume();
  world_.run_for(5s);
  EXPECT_FALSE(call_for_volume(kFenceSegments).is_attached());
  EXPECT_EQ(get_stored_config(1).attachment_secret(), "");
}

TEST_F(SegmentsTest, ControlThatFencesOnlyTheFirstSegmentLeavesAnotherOpen) {
  set_injected_bugs("fence_first_segment");
  create_segments(2 * kMiB);
  call_for_volume(kAttachSegments);
  world_.run_for(100ms);
  set_odd_nodes_paused(true);
  call_for_volume(kFenceSegments);
  EXPECT_NE(get_stored_config(1).attachment_secret(), "");
}

TEST_F(SegmentsTest, ResizeGrowsTheLastSegmentAndAddsOthers) {
  create_segments(kMiB / 2);
  EXPECT_EQ(call_for_volume(make_segmented_resize(3 * kMiB + kBlockSize)).segments_size(), 4);
  world_.run_for(100ms);
  for (std::uint64_t index = 0; index < 4; ++index) {
    EXPECT_EQ(get_stored_config(index).size_bytes(), index < 3 ? kMiB : kBlockSize);
    EXPECT_EQ(get_volume_size(get_stored_config(index)), 3 * kMiB + kBlockSize);
    EXPECT_TRUE(get_stored_config(index).operations().empty());
  }
}

TEST_F(SegmentsTest, RefusalByOneMemberRollsBackTheResizeOfAllSegments) {
  create_segments(kMiB / 2);
  get_node(NodeId(4)).undersized_ids.insert(id_ + 3);
  EXPECT_EQ(get_code(make_segmented_resize(4 * kMiB)), StatusCode::kResourceExhausted);
  EXPECT_EQ(get_volume("v").segments_size(), 1);
  EXPECT_EQ(sum_provisioned_bytes(), 2 * (kMiB / 2 + 3 * kBlockSize));

  get_node(NodeId(4)).undersized_ids.clear();
  EXPECT_EQ(call_for_volume(make_segmented_resize(4 * kMiB)).segments_size(), 4);
  EXPECT_EQ(sum_provisioned_bytes(), 8 * kMiB);
  call_for_volume(kDeleteSegments);
  EXPECT_EQ(count_replicas(), 0);
}

TEST_F(SegmentsTest, NoSegmentGrowsWhileAnotherWaitsAndTheResizeCanBeCancelled) {
  create_segments(kMiB / 2);
  get_node(NodeId(4)).process.pause();
  EXPECT_TRUE(is_pending(make_segmented_resize(2 * kMiB)));
  EXPECT_EQ(get_stored_config(0).size_bytes(), kMiB / 2);
  EXPECT_EQ(get_reserved_size(get_volume("v").config()), 2 * kMiB);
  call_for_volume(make_segmented_resize(kMiB / 2));
  EXPECT_EQ(sum_provisioned_bytes(), 2 * (kMiB / 2 + kBlockSize));
}

TEST_F(SegmentsTest, NewLeaderCompletesACreate) {
  crash_leader_after_commit(make_segmented_create(300 * kMiB));
  EXPECT_EQ(count_replicas(), 600);
  EXPECT_EQ(call_for_volume(make_segmented_create(300 * kMiB)).health(), pb::Volume::HEALTHY);
}

TEST_F(SegmentsTest, NewLeaderCompletesAFence) {
  create_segments(300 * kMiB);
  call_for_volume(kAttachSegments);
  crash_leader_after_commit(kFenceSegments);
  for (int index = 0; index < 300; ++index) {
    EXPECT_EQ(get_stored_config(index).attachment_secret(), "");
  }
  EXPECT_FALSE(get_volume("v").is_attached());
}

TEST_F(SegmentsTest, NewLeaderCompletesAResize) {
  create_segments(kMiB + kBlockSize);
  crash_leader_after_commit(make_segmented_resize(300 * kMiB));
  EXPECT_EQ(get_volume("v").segments_size(), 300);
  EXPECT_EQ(sum_provisioned_bytes(), 600 * kMiB);
}

TEST_F(SegmentsTest, NewLeaderCompletesADelete) {
  create_segments(300 * kMiB);
  crash_leader_after_commit(kDeleteSegments);
  EXPECT_EQ(count_replicas(), 0);
  EXPECT_EQ(sum_provisioned_bytes(), 0);
}

TEST_F(SegmentsTest, PromotionReplacesOneSegmentAndFencesTheOthers) {
  create_segments(3 * kMiB);
  call_for_volume(kAttachSegments);
  pb::KeptCopy& copy = get_node(NodeId(1)).kept_copies[id_ + 1];
  copy.set_volume_id(id_ + 1);
  copy.set_last_sequence(7);
  set_odd_nodes_paused(true);
  world_.run_for(5s);
  EXPECT_EQ(call_for_volume("volume {name: 'v'} get_volume {includes_kept_copies: true}")
                .kept_copies(0)
                .segment_index(),
            1);
  const char* promotion =
      "is_operator: true volume {name: 'v'} "
      "promote_copy {server_name: 'server-1' last_sequence: 7 segment_index: 1}";
  ASSERT_EQ(get_code(promotion), StatusCode::kFailedPrecondition);
  force_removal(NodeId(4));
  const pb::Volume volume = call_for_volume(promotion);
  EXPECT_EQ(volume.segments(1).config().primary().server_name(), "server-1");
  EXPECT_EQ(get_stored_config(2).history_id(), 0);
  EXPECT_EQ(get_stored_config(2).attachment_secret(), "");
  call_for_volume(kAttachSegments);
}

TEST_F(SegmentsTest, DefaultLayoutAppliesAboveItsThresholdAndSurvivesAChangeOfLeader) {
  const auto count_created_segments = [&](const char* name, int size_mib, const char* field) {
    return call_for_volume(fmt::format("create_volume {{name: '{}' size_bytes: {} {}}}", name,
                                       size_mib * kMiB, field))
        .segments_size();
  };
  EXPECT_EQ(count_created_segments("a", 3, ""), 0);
  const std::string setting = fmt::format(
      "set_default_layout {{segment_size_bytes: {} threshold_bytes: {}}}", kMiB, 2 * kMiB);
  EXPECT_EQ(get_code(setting), StatusCode::kPermissionDenied);
  call_for_volume("is_operator: true " + setting);
  replace_leader();
  EXPECT_EQ(count_created_segments("b", 2, ""), 0);
  EXPECT_EQ(count_created_segments("c", 3, ""), 3);
  EXPECT_EQ(count_created_segments("d", 3, "segment_size_bytes: 0"), 0);
  EXPECT_EQ(count_created_segments("e", 1026, ""), 513);
}

TEST_F(SegmentsTest, RebuildRestoresTheVolumeFromItsSegments) {
  create_segments(2 * kMiB);
  call_for_volume(make_segmented_resize(3 * kMiB));
  const pb::Volume attached = call_for_volume(kAttachSegments);
  world_.run_for(100ms);
  lose_etcd();
  const pb::Volume volume = get_volume("v");
  EXPECT_EQ(volume.health(), pb::Volume::HEALTHY);
  EXPECT_EQ(volume.segments_size(), 3);
  EXPECT_EQ(get_stored_config(1).attachment_secret(), attached.config().attachment_secret());
  EXPECT_EQ(get_zone_status().healthy_count(), 1);
}

TEST_F(SegmentsTest, RebuildKeepsADetachThatOnlyALaterSegmentHasStored) {
  create_segments(3 * kMiB);
  call_for_volume(kAttachSegments);
  world_.run_for(100ms);
  const auto old_configs = get_node(NodeId(1)).configs;
  call_for_volume(kFenceSegments);
  world_.run_for(100ms);
  get_node(NodeId(1)).configs = get_node(NodeId(2)).configs = old_configs;
  lose_etcd();
  EXPECT_FALSE(get_volume("v").is_attached());
  EXPECT_EQ(get_stored_config(2).attachment_secret(), "");
}

TEST_F(SegmentsTest, MissingSegmentIsNeverCreatedAgain) {
  create_segments(3 * kMiB);
  const pb::Volume attached = call_for_volume(kAttachSegments);
  world_.run_for(100ms);
  set_odd_nodes_paused(true);
  lose_etcd();
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  EXPECT_EQ(get_code(kFenceSegments), StatusCode::kUnavailable);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_code(kFenceSegments), StatusCode::kUnavailable);
  EXPECT_EQ(get_code(fmt::format("volume {{volume_id: {}}} locate_volume {{}}", id_ + 1)),
            StatusCode::kUnavailable);

  EXPECT_EQ(control_rebuild("ACCEPT", id_), StatusCode::kOk);
  call_for_volume(make_segmented_resize(3 * kMiB));
  EXPECT_EQ(get_volume("v").segments(1).health(), pb::Volume::UNAVAILABLE);
  EXPECT_EQ(get_zone_status().unavailable_count(), 1);
  EXPECT_FALSE(get_node(NodeId(1)).configs.contains(id_ + 1));

  set_odd_nodes_paused(false);
  world_.run_for(30s);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
  EXPECT_EQ(get_stored_config(1).attachment_secret(), attached.config().attachment_secret());
}

TEST_F(SegmentsTest, VolumeWithoutItsFirstSegmentWaitsForIt) {
  create_segments(2 * kMiB);
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.pause();
  lose_etcd();
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  EXPECT_EQ(control_rebuild("ACCEPT", id_), StatusCode::kFailedPrecondition);
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.resume();
  world_.run_for(30s);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

TEST_F(SegmentsTest, DiscardDeletesTheSegmentsThatRemain) {
  create_segments(2 * kMiB);
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.crash();
  lose_etcd();
  EXPECT_EQ(control_rebuild("DISCARD", id_), StatusCode::kOk);
  world_.run_for(5s);
  EXPECT_TRUE(get_node(NodeId(3)).configs.empty());
  call_for_volume(fmt::format("volume {{volume_id: {}}} delete_volume {{}}", id_));
}

TEST_F(SegmentsTest, TombstoneOfOneSegmentDeletesTheVolumeInARebuild) {
  create_segments(3 * kMiB);
  const auto old_configs = get_node(NodeId(1)).configs;
  call_for_volume(kDeleteSegments);
  for (const NodeId id : {NodeId(1), NodeId(2)}) {
    get_node(id).configs = old_configs;
    get_node(id).deleted_volume_ids.clear();
  }
  lose_etcd();
  EXPECT_EQ(count_replicas(), 0);
}

TEST_F(SegmentsTest, RecordOfASegmentKeepsNoMemoryForTheOtherSegments) {
  create_segments(kGiB);
  const VolumeTable& table = get_leader().controller.get_term()->get_zone().volumes;
  EXPECT_LT(table.find(id_ + 1023)->SpaceUsedLong(), 2 * kKiB);
}

TEST_F(SegmentsTest, OnlyTheFirstSegmentHasTheLabelsAndARebuildKeepsThem) {
  create_segments(2 * kMiB);
  call_for_volume("volume {name: 'v'} update_volume {labels {entries {key: 'k' value: 'x'}}}");
  world_.run_for(1s);
  EXPECT_FALSE(get_stored_config(1).attributes().has_labels());
  const auto first_configs = get_node(NodeId(1)).configs;
  call_for_volume("volume {name: 'v'} update_volume {is_protected: true}");
  world_.run_for(1s);
  get_node(NodeId(1)).configs = get_node(NodeId(2)).configs = first_configs;
  lose_etcd();
  const pb::VolumeAttributes attributes = get_volume("v").config().attributes();
  EXPECT_TRUE(attributes.is_protected());
  EXPECT_EQ(attributes.labels().entries_size(), 1);
}

}  // namespace
}  // namespace bulkhead
