#include "controller/volumes/volume_follower.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "controller/state/etcd_keys.h"
#include "controller/state/record_writer.h"
#include "sim/sim_etcd.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class VolumeFollowerTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  VolumeFollowerTest() { spdlog::set_level(spdlog::level::off); }

  // Creates, changes and erases random volumes, whose names collide.
  void write_changes(std::size_t volume_count, int round_count) {
    while (ids_.size() < volume_count) ids_.push_back(VolumeId(process_.get_random()));
    for (int round = 0; round < round_count; ++round) {
      int pending_count = 0;
      for (const VolumeId id : ids_) {
        const std::uint64_t choice = process_.get_random();
        if (choice % 2 == 0) continue;
        Etcd::Operation operation{.key = get_volume_key(id), .is_delete = choice % 5 == 0};
        if (operation.is_delete) {
          expected_versions_.erase(id);
        } else {
          pb::VolumeRecord record;
          record.set_volume_id(id);
          record.set_version(expected_versions_[id] = ++last_version_);
          record.set_name(std::to_string(choice % 7));
          operation.value = record.SerializeAsString();
        }
        ++pending_count;
        writer_->write(static_cast<RecordWriter::Priority>(choice % 3), std::move(operation),
                       [&] { --pending_count; });
      }
      ASSERT_TRUE(world_.run_until([&] { return pending_count == 0; }));
      world_.run_for(draw_jitter(process_, 100ms));
    }
  }

  void expect_current_table() {
    std::optional<VolumeTable> table;
    follower_->take_table([&](VolumeTable result) { table = std::move(result); });
    ASSERT_TRUE(world_.run_until([&] { return table.has_value(); }, 10min));
    std::map<VolumeId, std::uint64_t> versions;
    for (const auto& [name, id] : table->get_tenant_usage("").names_and_ids) {
      versions[id] = table->find(id)->version();
    }
    EXPECT_EQ(versions, expected_versions_);
  }

  sim::World world_{GetParam()};
  sim::EtcdCluster cluster_{world_};
  sim::Process process_{world_, {Role::kController, "a", "leader"}};
  sim::SimEtcd etcd_{process_, cluster_};
  std::optional<RecordWriter> writer_{std::in_place, process_, etcd_, Etcd::Condition{"first"},
                                      [] {}};
  sim::Process standby_{world_, {Role::kController, "a", "standby"}};
  sim::SimEtcd standby_etcd_{standby_, cluster_};
  std::optional<VolumeFollower> follower_{std::in_place, standby_, standby_etcd_};
  std::vector<VolumeId> ids_;
  std::map<VolumeId, std::uint64_t> expected_versions_;
  std::uint64_t last_version_ = 0;
};

TEST_P(VolumeFollowerTest, LoadsAndFollowsWhileRecordsChange) {
  write_changes(15'000, 1);
  follower_.emplace(standby_, standby_etcd_);
  write_changes(15'000, 2);
  world_.run_for(2 * VolumeFollower::kPollInterval);
  const std::uint64_t request_count = cluster_.get_request_count();
  expect_current_table();
  EXPECT_EQ(cluster_.get_request_count() - request_count, 1);
}

TEST_P(VolumeFollowerTest, SurvivesLostRequestsAndCompaction) {
  cluster_.get_options().lost_reply_probability = 0.02;
  write_changes(50, 20);
  standby_.pause();
  write_changes(50, 5);
  if (GetParam() % 2 == 0) cluster_.compact();
  standby_.resume();
  write_changes(50, 5);
  expect_current_table();
}

TEST_P(VolumeFollowerTest, NoticesThatEtcdWasReplaced) {
  write_changes(50, 10);
  world_.run_for(1s);
  standby_.pause();
  cluster_ = sim::EtcdCluster(world_);
  expected_versions_.clear();
  ids_.clear();
  writer_.emplace(process_, etcd_, Etcd::Condition{"second"}, [] {});
  write_changes(50, static_cast<int>(4 * GetParam()));
  standby_.resume();
  expect_current_table();
}

INSTANTIATE_TEST_SUITE_P(Seeds, VolumeFollowerTest, testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace bulkhead
