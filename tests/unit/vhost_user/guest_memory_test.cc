#include "vhost_user/guest_memory.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <future>

#include "front_end/cleanup_thread.h"
#include "tests/unit/vhost_user/fake_guest.h"

namespace bulkhead::vhost_user {
namespace {

class GuestMemoryTest : public testing::Test, protected FakeGuest {};

TEST_F(GuestMemoryTest, RangeMaySpanRegionsButNotLeaveThem) {
  std::uint64_t value = 0x0102030405060708;
  ASSERT_TRUE(memory.write_bytes(kMemorySize / 2 - 4, view_as_bytes(value)));
  EXPECT_EQ(get_value<std::uint32_t>(kMemorySize / 2), 0x01020304);
  for (const std::uint64_t address : {kMemorySize - 7, kMemorySize, ~std::uint64_t{3}}) {
    EXPECT_FALSE(memory.contains_range(address, sizeof(value)));
    EXPECT_FALSE(memory.write_bytes(address, view_as_bytes(value)));
  }
  EXPECT_FALSE(memory.contains_range(8, ~std::uint64_t{0}));
  EXPECT_EQ(memory.find_client_range(kMemorySize / 2 - 4, 8), nullptr);
  EXPECT_TRUE(has_intact_margins());
  EXPECT_FALSE(memory.has_failed());
}

TEST_F(GuestMemoryTest, RegionMustBeWithinAMemoryFile) {
  const auto map_region = [&](MemoryRegion region, const std::shared_ptr<FileDescriptor>& source) {
    return memory.map_regions(std::array{region}, std::array{source}).ok();
  };
  EXPECT_FALSE(map_region({.size = kFileSize + 1}, file));
  EXPECT_FALSE(map_region({.size = 2, .file_offset = ~std::uint64_t{0}}, file));
  EXPECT_FALSE(map_region({.guest_address = ~std::uint64_t{0}, .size = 2}, file));
  EXPECT_FALSE(map_region({.size = 0}, file));
  EXPECT_FALSE(
      map_region({.size = 1}, std::make_shared<FileDescriptor>(::open("/dev/zero", O_RDWR))));
  const std::uint64_t excessive_size = GuestMemory::kMaxSize + 1;
  EXPECT_FALSE(map_region({.size = excessive_size}, create_memory_file(excessive_size)));
  EXPECT_TRUE(memory.contains_range(0, kMemorySize));
}

TEST_F(GuestMemoryTest, AccessToATruncatedFileFailsForGood) {
  std::uint8_t byte = 0;
  ASSERT_EQ(::ftruncate(file->get(), kMemorySize / 2), 0);
  EXPECT_TRUE(memory.read_bytes(0, view_as_bytes(byte)));
  EXPECT_FALSE(memory.read_bytes(kMemorySize - 1, view_as_bytes(byte)));
  EXPECT_FALSE(memory.read_bytes(0, view_as_bytes(byte)));
  EXPECT_TRUE(memory.has_failed());
}

TEST_F(GuestMemoryTest, BusErrorElsewhereStillEndsTheProcess) {
  const auto empty_file = create_memory_file(0);
  auto* page = static_cast<volatile char*>(
      ::mmap(nullptr, kKiB, PROT_READ | PROT_WRITE, MAP_SHARED, empty_file->get(), 0));
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(*page = 1, "");
}

// An allocator may reuse the address at once, so it is not enough that something is mapped there.
bool is_memory_file_mapped(const void* page) {
  const std::string prefix = fmt::format("{:x}-", reinterpret_cast<std::uintptr_t>(page));
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.starts_with(prefix)) return line.find("/memfd:") != std::string::npos;
  }
  return false;
}

TEST_F(GuestMemoryTest, OnlyTheCleanupThreadReleasesMemoryAndDescriptors) {
  std::promise<void> release;
  schedule_cleanup_task([future = release.get_future()] { future.wait(); });
  void* page = memory.map_file(*file, {1}).value()->get_bytes().data();
  const int descriptor = share_client_descriptor(FileDescriptor(::dup(file->get())))->get();
  EXPECT_TRUE(is_memory_file_mapped(page));
  EXPECT_NE(::fcntl(descriptor, F_GETFD), -1);
  get_bytes()[0] = 7;
  memory.release_page_tables();
  release.set_value();
  wait_for_cleanup_tasks(std::chrono::minutes(1));
  EXPECT_FALSE(is_memory_file_mapped(page));
  EXPECT_EQ(::fcntl(descriptor, F_GETFD), -1);
  EXPECT_EQ(*memory.find_client_range(0, 1), 7);
}

TEST_F(GuestMemoryTest, WriteIsLoggedOrFails) {
  const auto log = create_memory_file(1);
  memory.set_logging(true);
  EXPECT_FALSE(memory.is_ready());
  ASSERT_TRUE(memory.map_log(*log, {1}).ok());
  std::array<std::uint8_t, 2> bytes{};
  ASSERT_TRUE(memory.write_bytes(2 * kLogPageSize - 1, bytes));
  ASSERT_EQ(::pread(log->get(), bytes.data(), 1, 0), 1);
  EXPECT_EQ(bytes[0], 0b110);
  memory.log_write(8 * kLogPageSize - 1, 1);
  EXPECT_FALSE(memory.has_failed());
  memory.log_write(8 * kLogPageSize - 1, 2);
  EXPECT_TRUE(memory.has_failed());
}

}  // namespace
}  // namespace bulkhead::vhost_user
