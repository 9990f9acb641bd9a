#include "storage/device/server_disk.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <fstream>

#include "common/files.h"
#include "io/wait_for_value.h"
#include "storage/device/disk_erasure.h"
#include "storage/device/shard_disk.h"
#include "storage/engine/encoding.h"
#include "storage/engine/format.h"
#include "tests/unit/common/temporary_directory.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::uint64_t kSectorSize = 512;

class ServerDiskTest : public testing::Test {
 protected:
  [[nodiscard]] std::string read_bytes(std::uint64_t offset, std::size_t size) const {
    std::string bytes(size, '\0');
    std::ifstream(spec_.path)
        .seekg(static_cast<std::streamoff>(offset))
        .read(bytes.data(), std::ssize(bytes));
    return bytes;
  }

  void write_bytes(std::uint64_t offset, const std::string& bytes) const {
    std::fstream(spec_.path).seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  void zero_bytes(std::uint64_t offset, std::size_t size) const {
    write_bytes(offset, std::string(size, '\0'));
  }

  void flip_bit(std::uint64_t offset, int bit = 0) const {
    write_bytes(offset, {static_cast<char>(read_bytes(offset, 1).front() ^ (1 << bit))});
  }

  void write_version_1_label() const {
    std::string header = "BULKHEAD";
    storage::append_value(header, std::uint32_t{1});
    storage::append_value(header, spec_.shard_count);
    storage::append_value(header, label_.region_size);
    zero_bytes(0, kDiskLabelSize);
    write_bytes(0, header);
  }

  void create_replica_in_last_shard() const {
    const auto loop = EventLoop::create().value();
    const auto file = open_disk_file({.path = spec_.path}).value();
    const auto disk =
        create_shard_disk(*loop, file, read_shard_ranges(*file, label_.list_regions(), 1));
    const auto store = wait_for_value<Result<std::unique_ptr<Store>>>(*loop, [&](auto completion) {
                         Store::open(*loop, *disk, {.pool_shard_count = 2}, completion);
                       }).value();
    ASSERT_TRUE(store->create_replica(PairId(7), kMiB, "").ok());
    store->flush([&] { loop->stop(); });
    loop->run();
  }

  // Neither a start, a format nor an erasure may change the disk.
  void expect_refusal(const std::string& cause) const {
    const std::string content = read_file(spec_.path).value();
    EXPECT_THAT(get_message(open_server_disk(spec_).status()), HasSubstr(cause));
    EXPECT_FALSE(format_disk(spec_).ok());
    EXPECT_FALSE(erase_disk(spec_.path, false).ok());
    EXPECT_TRUE(read_file(spec_.path).value() == content);
  }

  TemporaryDirectory directory_;
  DiskSpec spec_{.path = directory_ / "disk",
                 .zone = {1, 2},
                 .zone_name = "a",
                 .shard_count = 2,
                 .allows_memory = true,
                 .preallocate = false,
                 .shard_capacity = kMiB};
  DiskLabel label_ = format_disk(spec_).value();
};

TEST_F(ServerDiskTest, OpensOnlyAFormattedDisk) {
  EXPECT_EQ(open_server_disk(spec_).value().label, label_);
  EXPECT_EQ(format_disk(spec_).status().code(), StatusCode::kAlreadyExists);
  const std::uintmax_t size = fs::file_size(spec_.path);
  fs::remove(spec_.path);
  EXPECT_THAT(get_message(open_server_disk(spec_).status()), HasSubstr("does not exist"));
  EXPECT_FALSE(fs::exists(spec_.path));
  std::ofstream(spec_.path).flush();
  for (const std::uintmax_t blank_size : {std::uintmax_t{0}, size}) {
    fs::resize_file(spec_.path, blank_size);
    EXPECT_THAT(get_message(open_server_disk(spec_).status()), HasSubstr("is not formatted"));
  }
  const DiskLabel label = format_disk(spec_).value();
  EXPECT_NE(label.disk_id, label_.disk_id);
  EXPECT_NE(label.node_ids, label_.node_ids);
}

TEST_F(ServerDiskTest, UsesMemoryOnlyIfAllowed) {
  const TemporaryDirectory memory_directory("/dev/shm");
  spec_.path = memory_directory / "disk";
  spec_.allows_memory = false;
  EXPECT_THAT(get_message(format_disk(spec_).status()), HasSubstr("allow_memory_disk"));
  EXPECT_FALSE(fs::exists(spec_.path));
  spec_.allows_memory = true;
  ASSERT_TRUE(format_disk(spec_).ok());
  spec_.allows_memory = false;
  EXPECT_THAT(get_message(open_server_disk(spec_).status()), HasSubstr("allow_memory_disk"));
}

TEST_F(ServerDiskTest, DoesNotCreateTheTargetOfADanglingLink) {
  fs::remove(spec_.path);
  fs::create_symlink(directory_ / "target", spec_.path);
  EXPECT_THAT(get_message(format_disk(spec_).status()), HasSubstr("symbolic link"));
  EXPECT_FALSE(fs::exists(directory_ / "target"));
}

TEST_F(ServerDiskTest, RefusesAnotherZoneRegionOrShardCount) {
  create_replica_in_last_shard();
  spec_.shard_count = 1;
  expect_refusal("shard_count = 2");
  spec_.shard_count = 2;
  spec_.zone = {1, 3};
  expect_refusal("of this region");
  spec_.zone = {3, 2};
  expect_refusal("of another region");
  EXPECT_FALSE(relabel_disk(spec_, false).ok());
  EXPECT_EQ(relabel_disk(spec_, true).value().disk_id, label_.disk_id);
  EXPECT_EQ(open_server_disk(spec_).value().label.node_ids, label_.node_ids);
}

RC_GTEST_FIXTURE_PROP(ServerDiskTest, RepairsAnyFlippedBitOfOneCopy, (bool is_second_copy)) {
  const std::string area = read_bytes(0, kDiskLabelSize);
  flip_bit(kLabelCopyOffsets.at(is_second_copy ? 1 : 0) + *rc::gen::inRange(0, 256),
           *rc::gen::inRange(0, 8));
  RC_ASSERT(open_server_disk(spec_).value().label == label_);
  RC_ASSERT(read_bytes(0, kDiskLabelSize) == area);
}

TEST_F(ServerDiskTest, KeepsTheShardsBehindALostLabel) {
  create_replica_in_last_shard();
  for (const std::uint64_t offset : kLabelCopyOffsets) flip_bit(offset + kBlockSize - 1);
  expect_refusal("both copies");
  zero_bytes(0, kDiskLabelSize);
  expect_refusal("has no label");

  spec_.shard_count = 1;
  EXPECT_THAT(get_message(relabel_disk(spec_, true).status()), HasSubstr("shard_count = 2"));
  spec_.shard_count = 2;
  ASSERT_TRUE(relabel_disk(spec_, false).ok());
  EXPECT_EQ(open_server_disk(spec_).value().label.node_ids, label_.node_ids);
  const auto replicas = inspect_disk(spec_.path).value().replicas;
  ASSERT_EQ(replicas.size(), 1);
  EXPECT_EQ(replicas[0].first, PairId(7));
}

TEST_F(ServerDiskTest, RefusesAZeroedOrSubstitutedShard) {
  create_replica_in_last_shard();
  const std::vector<ByteRange> regions = label_.list_regions();
  write_bytes(regions[0].offset, read_bytes(regions[1].offset, regions[1].length));
  expect_refusal("its label names");
  for (const std::uint64_t offset : {std::uint64_t{0}, kBlockSize})
    flip_bit(regions[0].offset + offset + 16);
  expect_refusal("may hold a last copy");
  zero_bytes(regions[0].offset, regions[0].length);
  expect_refusal("shard 0");
}

TEST_F(ServerDiskTest, RefusesAnUnknownVersion) {
  std::string block = read_bytes(kLabelCopyOffsets[0], kBlockSize);
  block.replace(8, 8, storage::view_bytes(std::uint64_t{3}));
  block.replace(12, 4, storage::view_bytes(storage::compute_checksum(block)));
  write_bytes(kLabelCopyOffsets[0], block);
  expect_refusal("label version 3");
  EXPECT_FALSE(relabel_disk(spec_, true).ok());
}

TEST_F(ServerDiskTest, FormatsAgainAfterAnInterruption) {
  ASSERT_TRUE(write_disk_label(*open_disk_file({.path = spec_.path}).value(),
                               {.state = DiskLabel::State::kUnfinished})
                  .ok());
  EXPECT_THAT(get_message(open_server_disk(spec_).status()), HasSubstr("is not formatted"));
  EXPECT_NE(format_disk(spec_).value().node_ids, label_.node_ids);
}

TEST_F(ServerDiskTest, MigratesVersion1ThroughAPowerLossAtAnySector) {
  spec_.shard_count = 64;  // Their ids fill two sectors.
  fs::remove(spec_.path);
  label_ = format_disk(spec_).value();
  const std::string copy = read_bytes(kLabelCopyOffsets[0], kBlockSize);
  ASSERT_TRUE(storage::is_all_zeros(copy.substr(2 * kSectorSize)));
  for (const std::uint64_t torn_offset : kLabelCopyOffsets) {
    for (const std::uint64_t written_offset : {std::uint64_t{0}, kSectorSize}) {
      write_version_1_label();
      const std::string header = read_bytes(0, kBlockSize);
      if (torn_offset != kLabelCopyOffsets[0]) write_bytes(kLabelCopyOffsets[0], copy);
      write_bytes(torn_offset + written_offset, copy.substr(written_offset, kSectorSize));
      {
        const ServerDisk disk = open_server_disk(spec_).value();
        EXPECT_EQ(disk.needs_new_label, torn_offset == kLabelCopyOffsets[0]);
        EXPECT_EQ(write_disk_label(*disk.file, disk.label), Status());
      }
      const ServerDisk disk = open_server_disk(spec_).value();
      EXPECT_FALSE(disk.needs_new_label);
      EXPECT_EQ(disk.label.node_ids, label_.node_ids);
      EXPECT_EQ(read_bytes(0, kBlockSize), header);
    }
  }
}

TEST_F(ServerDiskTest, RefusesAVersion1LabelWithAFlippedBit) {
  create_replica_in_last_shard();
  write_version_1_label();
  flip_bit(18, 2);  // Moves the second region by 256 KiB.
  expect_refusal(spec_.path);
}

TEST_F(ServerDiskTest, ErasesAReplicaOrForeignDataOnlyIfForced) {
  ASSERT_TRUE(erase_disk(spec_.path, false).ok());
  EXPECT_EQ(fs::file_size(spec_.path), 0);
  label_ = format_disk(spec_).value();
  create_replica_in_last_shard();
  EXPECT_THAT(get_message(erase_disk(spec_.path, false)), HasSubstr("last copy"));
  write_bytes(0, std::string(kDiskLabelSize, 'x'));
  expect_refusal("not a Bulkhead disk");
  ASSERT_TRUE(erase_disk(spec_.path, true).ok());
  ASSERT_TRUE(format_disk(spec_).ok());
  EXPECT_TRUE(inspect_disk(spec_.path).value().replicas.empty());
}

}  // namespace
}  // namespace bulkhead
