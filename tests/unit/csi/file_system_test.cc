#include "csi/file_system.h"

#include <gmock/gmock.h>

#include <fstream>
#include <map>

#include "common/types.h"

namespace bulkhead::csi {
namespace {

using ::testing::HasSubstr;

// Fails every request from the one with the index `failing_index` on.
class MemoryDevice final : public BlockDevice {
 public:
  explicit MemoryDevice(std::uint64_t size) : size_(size) {}

  [[nodiscard]] std::uint64_t get_size() const override { return size_; }
  Result<std::string> read(std::uint64_t offset, std::size_t size) override {
    BULKHEAD_RETURN_IF_ERROR(count_request());
    if (request_count - 1 == unreadable_index) return absl::UnavailableError("unreadable");
    std::string data(size, '\0');
    for (auto block = blocks.lower_bound(offset); block != blocks.lower_bound(offset + size);
         ++block)
      data.replace(block->first - offset, kBlockSize, block->second);
    return data;
  }
  Status write(std::uint64_t offset, std::string_view data) override {
    BULKHEAD_RETURN_IF_ERROR(count_request());
    for (std::size_t start = 0; start < data.size(); start += kBlockSize)
      blocks[offset + start] = data.substr(start, kBlockSize);
    return {};
  }
  Status discard(std::uint64_t offset, std::uint64_t size) override {
    BULKHEAD_RETURN_IF_ERROR(count_request());
    blocks.erase(blocks.lower_bound(offset), blocks.lower_bound(offset + size));
    return {};
  }
  Status flush() override { return count_request(); }

  std::map<std::uint64_t, std::string> blocks;
  int request_count = 0;
  int failing_index = INT_MAX;
  int unreadable_index = -1;  // Only this request fails, if it is a read.

 private:
  Status count_request() {
    return request_count++ < failing_index ? Status() : absl::UnavailableError("fenced");
  }

  std::uint64_t size_;
};

FormatPolicy make_policy(const std::string& name, bool has_data = false,
                         std::uint64_t attachment_number = 1) {
  return {.requested_name = name,
          .volume_id = "first",
          .attachment_number = attachment_number,
          .query_data = [=] { return has_data; },
          .image_directory = ::testing::TempDir()};
}

Status run_checker(const MemoryDevice& device, const std::string& name) {
  const std::string path = fmt::format("{}csi-image-{}", ::testing::TempDir(), getpid());
  {
    std::ofstream image(path, std::ios::binary);
    for (const auto& [offset, data] : device.blocks) image.seekp(offset) << data;
  }
  std::filesystem::resize_file(path, device.get_size());
  Status status = run_tool({name == "xfs" ? "xfs_repair" : "e2fsck", "-n", "-f", path});
  std::filesystem::remove(path);
  return status;
}

class FormattingTest : public ::testing::TestWithParam<std::string> {
 protected:
  void SetUp() override { setenv("PATH", "/usr/sbin:/usr/bin:/sbin:/bin", 1); }
};

TEST_P(FormattingTest, IsRepeatedAfterAnInterruptionAtAnyRequest) {
  for (int failing_index = 0;; ++failing_index) {
    MemoryDevice device(320 * kMiB);
    device.failing_index = failing_index;
    if (ensure_file_system(device, make_policy(GetParam())).ok()) {
      EXPECT_GT(failing_index, 12);
      break;
    }
    device.failing_index = INT_MAX;
    // The next attach finds the data of the interrupted attempt.
    const auto result =
        ensure_file_system(device, make_policy(GetParam(), !device.blocks.empty(), 3));
    ASSERT_EQ(result.status(), Status()) << failing_index;
    EXPECT_EQ(run_checker(device, GetParam()), Status()) << failing_index;
  }
}

TEST_P(FormattingTest, KeepsAnExistingFileSystemEvenIfItsStartIsErased) {
  MemoryDevice device(320 * kMiB);
  ASSERT_TRUE(ensure_file_system(device, make_policy(GetParam())).ok());
  auto expected_blocks = device.blocks;
  EXPECT_EQ(ensure_file_system(device, make_policy("")).value()->name, GetParam());
  const auto other = ensure_file_system(device, make_policy(GetParam() == "xfs" ? "ext4" : "xfs"));
  EXPECT_THAT(get_message(other.status()), HasSubstr("the volume holds " + GetParam()));
  EXPECT_TRUE(device.blocks == expected_blocks);

  for (const std::uint64_t erased_size : {kBlockSize, 64 * kMiB}) {
    ASSERT_TRUE(device.discard(0, erased_size).ok());
    expected_blocks = device.blocks;
    EXPECT_THAT(get_message(ensure_file_system(device, make_policy(GetParam())).status()),
                HasSubstr("the volume holds data"));
    EXPECT_TRUE(device.blocks == expected_blocks);
  }
}

INSTANTIATE_TEST_SUITE_P(FileSystems, FormattingTest, ::testing::Values("ext4", "xfs"));

TEST_P(FormattingTest, IsNotRepeatedAfterAnotherAttachmentOrOnAClone) {
  MemoryDevice device(320 * kMiB);
  for (int failing_index = 0; device.blocks.empty(); ++failing_index) {
    device.request_count = 0;
    device.failing_index = failing_index;
    ASSERT_FALSE(ensure_file_system(device, make_policy(GetParam())).ok());
  }
  device.failing_index = INT_MAX;
  ASSERT_TRUE(device.write(13 * kMiB, std::string(kBlockSize, 'x')).ok());
  const auto expected_blocks = device.blocks;
  FormatPolicy clone_policy = make_policy(GetParam(), true);
  clone_policy.volume_id = "clone";
  for (const FormatPolicy& policy : {make_policy(GetParam(), true, 5), clone_policy}) {
    EXPECT_THAT(get_message(ensure_file_system(device, policy).status()), HasSubstr("interrupted"));
    EXPECT_TRUE(device.blocks == expected_blocks);
  }
}

TEST(BlankCheckTest, AnyFailedReadPreventsTheFormatting) {
  MemoryDevice probe(kGiB);
  FormatPolicy read_only = make_policy("ext4");
  read_only.is_read_only = true;
  EXPECT_THAT(get_message(ensure_file_system(probe, read_only).status()), HasSubstr("read-only"));
  EXPECT_TRUE(probe.blocks.empty());
  ASSERT_GT(probe.request_count, 1);
  for (int index = 0; index < probe.request_count; ++index) {
    MemoryDevice device(kGiB);
    device.unreadable_index = index;
    EXPECT_EQ(get_message(ensure_file_system(device, make_policy("ext4")).status()), "unreadable");
    EXPECT_TRUE(device.blocks.empty());
  }
}

}  // namespace
}  // namespace bulkhead::csi
