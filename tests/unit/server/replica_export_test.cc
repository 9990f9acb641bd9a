#include "server/replica_export.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <iterator>

#include "protocol/node_state.pb.h"
#include "storage/device/server_disk.h"
#include "storage/device/shard_disk.h"
#include "storage/store.h"

namespace bulkhead {
namespace {

constexpr PairId kMember(1);
constexpr PairId kIncompleteCopy(2);
constexpr PairId kFormerMember(3);
constexpr std::uint64_t kReplicaSize = kMiB + kBlockSize;

std::string read_content(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

// A disk of two shards. The second holds the replicas, with their last write only in the log.
class ReplicaExportTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = testing::TempDir() + "bulkhead-export-XXXXXX";
    ASSERT_NE(::mkdtemp(name.data()), nullptr);
    directory_ = name;
    const DiskLabel label = format_disk({.path = directory_ / "disk",
                                         .shard_count = 2,
                                         .allows_memory = true,
                                         .shard_capacity = 8 * kMiB})
                                .value();
    const auto file = open_disk_file({.path = directory_ / "disk"}).value();
    const auto loop = EventLoop::create().value();
    const auto disk =
        create_shard_disk(*loop, file, read_shard_ranges(*file, label.list_regions(), 1));
    std::unique_ptr<Store> store;
    Store::open(*loop, *disk, {.pool_shard_count = 2}, [&](auto result) {
      store = std::move(result).value();
      pb::ReplicaRecord candidate;
      candidate.set_is_candidate(true);
      EXPECT_TRUE(store->create_replica(kIncompleteCopy, kMiB, candidate.SerializeAsString()).ok());
      pb::ReplicaRecord record;
      record.set_member_epoch(4);
      record.mutable_config()->set_epoch(9);
      record.mutable_config()->set_size_bytes(kReplicaSize);
      EXPECT_TRUE(store->create_replica(kFormerMember, kMiB, record.SerializeAsString()).ok());
      record.mutable_config()->mutable_mirror()->set_node_id(store->get_node_id());
      EXPECT_TRUE(store->create_replica(kMember, 2 * kMiB, record.SerializeAsString()).ok());
      store->write(kMember, kMiB, Buffer::copy_from(std::string(kBlockSize, 'x')), {});
      store->write(kMember, kBlockSize, Buffer::allocate_zeroed(kBlockSize), {kBlockSize});
      store->flush([&] { loop->stop(); });
    });
    loop->run();
  }

  void TearDown() override { std::filesystem::remove_all(directory_); }

  Result<ExportSummary> export_volume(PairId id) {
    return export_replica(directory_ / "disk", id, directory_ / "image", {}, {}, {});
  }

  std::filesystem::path directory_;
};

TEST_F(ReplicaExportTest, WritesTheImageAndLeavesTheDiskUnchanged) {
  const std::string disk_content = read_content(directory_ / "disk");
  const auto summary = export_volume(kMember);
  ASSERT_TRUE(summary.ok()) << summary.status();
  EXPECT_EQ(summary->epoch, 9);
  EXPECT_EQ(summary->last_sequence, 2);
  EXPECT_EQ(summary->outdated_reason, "");
  EXPECT_EQ(summary->bad_blocks, std::vector{kBlockSize});
  EXPECT_TRUE(read_content(directory_ / "image") ==
              std::string(kMiB, '\0') + std::string(kBlockSize, 'x'));
  EXPECT_TRUE(read_content(directory_ / "disk") == disk_content);
}

TEST_F(ReplicaExportTest, FormerMemberIsOutdatedAndHasTheEpochOfItsData) {
  const auto summary = export_volume(kFormerMember);
  ASSERT_TRUE(summary.ok()) << summary.status();
  EXPECT_EQ(summary->epoch, 4);
  EXPECT_NE(summary->outdated_reason, "");
}

TEST_F(ReplicaExportTest, PrefersTheMemberToAFormerMemberInAnEarlierShard) {
  {
    const auto file = open_disk_file({.path = directory_ / "disk"}).value();
    const auto loop = EventLoop::create().value();
    const auto disk = create_shard_disk(
        *loop, file, read_shard_ranges(*file, read_shard_regions(*file).value(), 0));
    std::unique_ptr<Store> store;
    Store::open(*loop, *disk, {.pool_shard_count = 2}, [&](auto result) {
      store = std::move(result).value();
      pb::ReplicaRecord record;
      record.set_member_epoch(4);
      record.mutable_config()->set_epoch(9);
      EXPECT_TRUE(store->create_replica(kMember, kMiB, record.SerializeAsString()).ok());
      store->flush([&] { loop->stop(); });
    });
    loop->run();
  }
  const auto summary = export_volume(kMember);
  ASSERT_TRUE(summary.ok()) << summary.status();
  EXPECT_EQ(summary->epoch, 9);
  EXPECT_EQ(summary->outdated_reason, "");
}

TEST_F(ReplicaExportTest, RefusesAnIncompleteCopyAndAnExistingOutput) {
  EXPECT_EQ(export_volume(kIncompleteCopy).status().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(export_volume(PairId(99)).status().code(), StatusCode::kNotFound);
  std::ofstream(directory_ / "image") << "kept";
  EXPECT_EQ(export_volume(kMember).status().code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(read_content(directory_ / "image"), "kept");
}

}  // namespace
}  // namespace bulkhead
