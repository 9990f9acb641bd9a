#include "agent/agent_id.h"

#include <gmock/gmock.h>

#include "common/files.h"
#include "tests/unit/common/temporary_directory.h"

namespace bulkhead {
namespace {

using testing::HasSubstr;

class AgentIdTest : public testing::Test {
 protected:
  TemporaryDirectory original_directory_;
  TemporaryDirectory copy_directory_;
  const std::filesystem::path original_ = original_directory_ / "";
  const std::filesystem::path copy_ = copy_directory_ / "";
  const std::string id_ = *load_agent_id(original_, "machine", false);
};

TEST_F(AgentIdTest, IsRandomAndSurvivesARestart) {
  EXPECT_EQ(*load_agent_id(original_, "machine", true), id_);
  EXPECT_NE(*load_agent_id(copy_, "machine", false), id_);
}

TEST_F(AgentIdTest, CopyWithoutAttachmentsGetsItsOwnId) {
  std::filesystem::copy(original_, copy_);
  const std::string copy_id = *load_agent_id(copy_, "machine", false);
  EXPECT_NE(copy_id, id_);
  EXPECT_EQ(*load_agent_id(copy_, "machine", true), copy_id);
}

TEST_F(AgentIdTest, CopyWithAttachmentsIsRefusedUntilItIsDeclaredMoved) {
  std::filesystem::copy(original_, copy_);
  EXPECT_THAT(get_message(load_agent_id(copy_, "machine", true).status()), HasSubstr("is a copy"));
  EXPECT_FALSE(load_agent_id(original_, "another machine", true).ok());
  std::filesystem::remove(copy_ / "agent.origin");
  EXPECT_EQ(*load_agent_id(copy_, "machine", true), id_);
}

TEST_F(AgentIdTest, DamagedIdIsRefused) {
  ASSERT_TRUE(write_file_atomically(original_ / "agent.id", "12").ok());
  EXPECT_THAT(get_message(load_agent_id(original_, "machine", false).status()),
              HasSubstr("32 hexadecimal digits"));
}

}  // namespace
}  // namespace bulkhead
