#include "ublk/host_devices.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace bulkhead::ublk {
namespace {

namespace fs = std::filesystem;

class HostDevicesTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(root_); }

  void create_file(const fs::path& path, std::string_view content = "") {
    fs::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << content;
  }

  void create_process(std::string_view name, std::string_view open_path) {
    create_file("proc/42/comm", name);
    fs::create_directories(root_ / "proc/42/fd");
    fs::create_symlink(open_path, root_ / "proc/42/fd/3");
  }

  // Device 123 is unused in every case.
  std::string take_user() {
    EXPECT_EQ(find_device_user(123, root_), std::nullopt);
    std::string user = find_device_user(1234, root_).value_or("");
    EXPECT_EQ(find_device_user(12345, root_), std::nullopt);
    fs::remove_all(root_);
    return user;
  }

  const fs::path root_ = fs::path(testing::TempDir()) / ("ublk-" + std::to_string(::getpid()));
};

TEST_F(HostDevicesTest, FindsEachUserOfADiskOrItsPartition) {
  for (const std::string name : {"ublkb1234", "ublkb1234p2"}) {
    create_file("sys/fs/xfs/" + name + "/stats");
    EXPECT_EQ(take_user(), "a mounted file system");
    create_file("sys/fs/btrfs/uuid/devices/" + name);
    EXPECT_EQ(take_user(), "a mounted file system");
    create_file("proc/self/mounts", "proc /proc proc rw 0 0\n/dev/" + name + " /a vfat rw 0 0\n");
    EXPECT_EQ(take_user(), "a mounted file system");
    create_file("proc/swaps", "Filename\tType\n/dev/" + name + "\tpartition\n");
    EXPECT_EQ(take_user(), "swap");
    create_file("sys/class/block/" + name + "/holders/dm-3");
    EXPECT_EQ(take_user(), "device dm-3");
    create_file("sys/block/loop5/loop/backing_file", "/dev/" + name + "\n");
    EXPECT_EQ(take_user(), "device loop5");
    create_process("postgres\n", "/dev/" + name);
    EXPECT_EQ(take_user(), "process 42 (\"postgres\")");
    create_process("(udev-worker)\n", "/dev/" + name);
    EXPECT_EQ(take_user(), "");
  }
}

TEST_F(HostDevicesTest, ListsTheNumbersOfCharacterDevices) {
  for (const char* name : {"dev/ublkc7", "dev/ublkc100000", "dev/ublkb8", "dev/ublk-control"}) {
    create_file(name);
  }
  EXPECT_THAT(list_device_numbers(root_), testing::UnorderedElementsAre(7, 100000));
}

}  // namespace
}  // namespace bulkhead::ublk
