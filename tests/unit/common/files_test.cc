#include "common/files.h"

#include <gmock/gmock.h>

#include "tests/unit/common/temporary_directory.h"

namespace bulkhead {
namespace {

TEST(FilesTest, ReplacesContentAndIsOwnerOnlyByDefault) {
  const TemporaryDirectory directory;
  EXPECT_EQ(read_file(directory / "file").status().code(), StatusCode::kNotFound);
  ASSERT_TRUE(write_file_atomically(directory / "file", "old", FileAccess::kWorldReadable).ok());
  EXPECT_THAT(get_message(read_secret_file(directory / "file").status()),
              testing::HasSubstr("chmod 600"));
  const std::string content(100'000, 'n');
  ASSERT_TRUE(write_file_atomically(directory / "file", content).ok());
  EXPECT_EQ(read_secret_file(directory / "file").value(), content);
}

TEST(FilesTest, LeavesNoTemporaryFileAfterFailure) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory / "occupied");
  EXPECT_FALSE(write_file_atomically(directory / "occupied", "content").ok());
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory / ""), {}), 1);
}

}  // namespace
}  // namespace bulkhead
