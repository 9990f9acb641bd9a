#include "common/config_reader.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <unistd.h>

#include <fstream>

namespace bulkhead {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

Result<ConfigReader> open_text(const std::string& text) {
  const std::string path = fmt::format("{}config-{}.toml", ::testing::TempDir(), getpid());
  std::ofstream(path, std::ios::binary) << text;
  auto reader = ConfigReader::open(path);
  std::filesystem::remove(path);
  return reader;
}

// Returns the error message for a file whose keys are `name`, `capacity` and `tls.ca`.
std::string get_error(const std::string& text) {
  auto reader = open_text(text);
  if (!reader.ok()) return get_message(reader.status());
  reader->get_string("name");
  reader->get_size("capacity", 0);
  reader->get_string("tls.ca", "");
  return get_message(reader->finish());
}

TEST(ConfigReaderTest, ReadsEveryTypeFromAFileSavedOnWindows) {
  auto reader = open_text(
      "\xef\xbb\xbfname = \" s1 \"\r\ncapacity = \"1.5 gib\"\r\nbandwidth = \"8 kbit\"\r\n"
      "shard_count = 2\r\npreallocate = false\r\ntimeout = \"2s\"\r\n[tls]\r\nca = \"ca.pem\"\r\n"
      "[zones.a]\r\ncontrollers = [\"x:1\", \"y:1\"]\r\n[zones.b]\r\ncontrollers = \"z:1\"\r\n");
  ASSERT_TRUE(reader.ok()) << reader.status();
  EXPECT_EQ(reader->get_string("name"), "s1");
  EXPECT_EQ(reader->get_string("rack", "default"), "default");
  EXPECT_EQ(reader->get_size("capacity"), 1536 * kMiB);
  EXPECT_EQ(reader->get_rate("bandwidth"), 1000U);
  EXPECT_EQ(reader->get_integer("shard_count", 1, 8), 2);
  EXPECT_FALSE(reader->get_bool("preallocate", true));
  EXPECT_EQ(reader->get_duration("timeout"), std::chrono::seconds(2));
  EXPECT_EQ(reader->get_path("tls.ca"), ::testing::TempDir() + "ca.pem");
  EXPECT_THAT(reader->list_keys("zones"), ElementsAre("a", "b"));
  EXPECT_THAT(reader->get_strings("zones.a.controllers"), ElementsAre("x:1", "y:1"));
  EXPECT_THAT(reader->get_strings("zones.b.controllers"), ElementsAre("z:1"));
  EXPECT_EQ(reader->finish(), Status());
}

TEST(ConfigReaderTest, NamesTheLineKeyAndCause) {
  EXPECT_THAT(get_error(""), HasSubstr(R"(key "name": it is required)"));
  EXPECT_THAT(get_error("name = 3"), HasSubstr(R"(:1: key "name": expected a quoted string)"));
  EXPECT_THAT(get_error("Name = 'x'"), HasSubstr(R"(write it as "name")"));
  EXPECT_THAT(get_error("name = 'x'\ncapacity = 16GiB"), HasSubstr("need double quotes"));
  EXPECT_THAT(get_error("name = 'x'\ncapacity = -1"), HasSubstr("must not be negative"));
  EXPECT_THAT(get_error("name = 'x'\n[tls]\nkee = 1"),
              AllOf(HasSubstr(R"(:3: key "tls.kee": it is unknown)"), HasSubstr("tls.ca")));
  EXPECT_THAT(get_error("name = 'x'\n'tls.ca' = 'y'"), HasSubstr("unknown"));
  EXPECT_THAT(get_error(std::string("n\0a\0", 4)), HasSubstr("UTF-8"));
  EXPECT_THAT(get_message(ConfigReader::open("/nonexistent").status()), HasSubstr("No such file"));
  EXPECT_THAT(get_message(ConfigReader::open("/").status()), HasSubstr("Is a directory"));
}

RC_GTEST_PROP(ConfigReaderTest, RejectsEveryKeyThatNoGetterRead, ()) {
  const auto suffix = *rc::gen::container<std::string>(rc::gen::inRange('a', 'z'));
  RC_ASSERT(get_error("name = 'x'\nextra" + suffix + " = 1").find("extra" + suffix) !=
            std::string::npos);
}

}  // namespace
}  // namespace bulkhead
