#include "ublk/host_devices.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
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

  // Process 42 is in a container, where the device `name` is /dev/xvda.
  [[nodiscard]] bool create_container(const std::string& name) {
    create_file("sys/class/block/" + name + "/dev", "259:7\n");
    for (const char* path : {"fd", "ns", "root/dev"}) fs::create_directories(process_ / path);
    fs::create_symlink("mnt:[2]", process_ / "ns/mnt");
    return ::mknod((process_ / "root/dev/xvda").c_str(), S_IFBLK, makedev(259, 7)) == 0;
  }

  void open_device(std::string_view process_name) {
    create_file("proc/42/comm", process_name);
    fs::create_symlink(process_ / "root/dev/xvda", process_ / "fd/3");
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
  const fs::path process_ = root_ / "proc/42";
};

TEST_F(HostDevicesTest, FindsEachUserOfADiskOrItsPartition) {
  for (const std::string name : {"ublkb1234", "ublkb1234p2"}) {
    create_file("sys/fs/xfs/" + name + "/stats");
    EXPECT_EQ(take_user(), "a mounted file system");
    create_file("sys/fs/btrfs/uuid/devices/" + name);
    EXPECT_EQ(take_user(), "a mounted file system");
    create_file("sys/class/block/" + name + "/holders/dm-3");
    EXPECT_EQ(take_user(), "device dm-3");
    // The mount namespace that created the loop device has ended.
    create_file("sys/class/block/" + name + "/dev", "259:7\n");
    create_file("sys/block/loop5/loop/backing_file", "/" + name + "\n");
    EXPECT_EQ(take_user(), "device loop5");
  }
}

TEST_F(HostDevicesTest, FindsEachUserUnderAnyPath) {
  for (const std::string name : {"ublkb1234", "ublkb1234p2"}) {
    if (!create_container(name)) GTEST_SKIP() << "mknod is not permitted";
    create_file("proc/42/mountinfo",
                "1 1 0:5 / /proc rw - proc proc rw\n2 1 259:7 / /a rw - vfat /dev/xvda rw\n");
    EXPECT_EQ(take_user(), "a mounted file system");
    ASSERT_TRUE(create_container(name));
    create_file("proc/swaps", "Filename\tType\n/dev/xvda\tpartition\n");
    EXPECT_EQ(take_user(), "swap");
    ASSERT_TRUE(create_container(name));
    create_file("sys/block/loop5/loop/backing_file", "/dev/xvda\n");
    EXPECT_EQ(take_user(), "device loop5");
    ASSERT_TRUE(create_container(name));
    open_device("postgres\n");
    EXPECT_EQ(take_user(), "process 42 (\"postgres\")");
    ASSERT_TRUE(create_container(name));
    open_device("(udev-worker)\n");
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
