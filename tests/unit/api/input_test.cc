#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "api/json_reader.h"

namespace bulkhead {
namespace {

using testing::HasSubstr;

std::string get_size_error(const std::string& text) {
  JsonReader reader = JsonReader::parse(text);
  reader.get_count("size");
  return get_message(reader.finish());
}

TEST(JsonReaderTest, ErrorsNameTheField) {
  EXPECT_EQ(get_size_error(R"({"size": 1, "other": null})"), "");
  EXPECT_THAT(get_size_error("[1]"), HasSubstr("not a JSON object"));
  EXPECT_THAT(get_size_error("{}"), HasSubstr("'size' (a non-negative integer) is required"));
  EXPECT_THAT(get_size_error(R"({"Size": 1})"), HasSubstr("'Size' is unknown"));
  for (const char* value : {"-1", "1.5", "\"1\"", "18446744073709551616"}) {
    EXPECT_THAT(get_size_error(fmt::format("{{\"size\": {}}}", value)),
                HasSubstr("'size' must be"));
  }
}

TEST(JsonReaderTest, RefusesAKeyThatOneObjectHasTwice) {
  EXPECT_THAT(get_size_error(R"({"size": 1, "size": 2})"), HasSubstr("'size' appears twice"));
  EXPECT_THAT(get_size_error(R"({"size": 1, "s\u0069ze": 1})"), HasSubstr("'size' appears twice"));
  EXPECT_THAT(get_size_error(R"({"a": {"b": 1, "b": 1}})"), HasSubstr("'b' appears twice"));
  EXPECT_THAT(get_size_error(R"({"a": [{"size": 1}, {"size": 1}], "size": 1})"),
              HasSubstr("'a' is unknown"));
}

TEST(JsonReaderTest, DeepNestingDoesNotOverflowTheStack) {
  const std::string nested = std::string(200'000, '[') + std::string(200'000, ']');
  JsonReader reader = JsonReader::parse(R"({"limits": {"deep": )" + nested + "}}");
  EXPECT_THAT(get_message(reader.get_object("limits").finish()), HasSubstr("'limits.deep'"));
}

}  // namespace
}  // namespace bulkhead
