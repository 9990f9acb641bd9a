#include "client/volume_cut.h"

#include <gtest/gtest.h>

#include "sim/process.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class VolumeCutTest : public testing::Test {
 protected:
  struct Volume {
    Volume(Runtime& runtime, std::uint64_t id)
        : id(id),
          cut(runtime, {.is_writer = [this] { return is_writer; },
                        .push_markers = [this] { ++marker_count; }}) {}

    std::uint64_t id;
    bool is_writer = false;
    int marker_count = 0;
    VolumeCut cut;
  };

  // The snapshot's id is 10 times the volume's.
  void announce_group(Volume& volume) {
    pb::VolumeConfig config;
    config.set_volume_id(volume.id);
    pb::VolumeOperation::Snapshot& snapshot = *config.add_operations()->mutable_snapshot();
    snapshot.set_snapshot_id(10 * volume.id);
    snapshot.set_is_cut_by_client(true);
    snapshot.set_group_attempt_id(7);
    snapshot.set_attached_volume_count(2);
    volume.cut.apply_config(config, table_);
  }

  sim::World world_{1};
  sim::Process process_{world_, {Role::kAgent, "", "agent"}};
  GroupCutTable table_;
  Volume first_{process_, 1};
  Volume second_{process_, 2};
};

TEST_F(VolumeCutTest, VolumesBeginToNameAGroupAtOneInstant) {
  announce_group(first_);
  world_.run_for(1s);
  EXPECT_EQ(first_.cut.poll_snapshot_id(), 0);
  announce_group(second_);
  EXPECT_EQ(first_.cut.poll_snapshot_id(), 10);
  EXPECT_EQ(second_.cut.poll_snapshot_id(), 20);
  EXPECT_EQ(first_.cut.get_client_id(/*attachment_number=*/1), second_.cut.get_client_id(5));
}

TEST_F(VolumeCutTest, MarkersNeedAWriterInAnyVolumeOfTheGroup) {
  announce_group(first_);
  announce_group(second_);
  world_.run_for(1s);
  EXPECT_EQ(first_.marker_count + second_.marker_count, 0);
  first_.is_writer = true;
  world_.run_for(1s);
  EXPECT_EQ(first_.marker_count, 1);
  EXPECT_EQ(second_.marker_count, 1);
}

// It may have written since the others began to name the snapshot.
TEST_F(VolumeCutTest, ReopenedVolumeDoesNotJoinACompleteAttempt) {
  announce_group(first_);
  announce_group(second_);
  Volume reopened(process_, 2);
  announce_group(reopened);
  EXPECT_EQ(reopened.cut.poll_snapshot_id(), 0);
}

}  // namespace
}  // namespace bulkhead
