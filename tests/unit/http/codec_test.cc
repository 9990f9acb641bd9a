#include "http/codec.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace bulkhead {
namespace {

using testing::ElementsAre;

Status parse_request(std::string input) {
  return HttpParser::create_for_request(256, 16)->parse(input);
}

RC_GTEST_PROP(HttpCodecTest, RequestSurvivesAnySplit, (const std::string& body)) {
  const std::string bytes = *serialize_request({"POST", "/a?b=c", {{"Key", "v"}}, body}, "host");
  const auto parser = HttpParser::create_for_request(1024, 1024);
  std::string input;
  for (std::size_t offset = 0; offset < bytes.size();) {
    RC_ASSERT(!parser->is_complete());
    const auto length = *rc::gen::inRange<std::size_t>(1, 40);
    input += bytes.substr(offset, length);
    offset += length;
    RC_ASSERT(parser->parse(input).ok());
  }
  RC_ASSERT(parser->is_complete());
  RC_ASSERT(parser->get_message().body == body);
  RC_ASSERT(find_header(parser->get_message().headers, "KEY") == "v");
}

RC_GTEST_PROP(HttpCodecTest, EncodedComponentDecodesToItself, ()) {
  const std::string text = "x" + *rc::gen::arbitrary<std::string>();
  const std::string encoded = encode_url_component(text);
  const Result<HttpTarget> target = parse_target("/v1/" + encoded + "?key=" + encoded);
  RC_ASSERT(target.ok());
  RC_ASSERT(target->segments == std::vector<std::string>({"v1", text}));
  RC_ASSERT(target->query.at("key") == text);
}

TEST(HttpCodecTest, RefusesMalformedTargets) {
  for (const char* target : {"", "v1", "/a%zz", "/a?b=1&b=2"}) {
    EXPECT_FALSE(parse_target(target).ok()) << target;
  }
}

TEST(HttpCodecTest, BoundsEveryPartOfARequest) {
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string padding(300, 'a');
  EXPECT_TRUE(absl::IsOutOfRange(parse_request("GET /" + padding)));
  EXPECT_TRUE(absl::IsOutOfRange(parse_request("GET / HTTP/1.1\r\nKey: " + padding + "\r\n\r\n")));
  EXPECT_TRUE(absl::IsOutOfRange(parse_request(chunked + "1;" + padding)));
  EXPECT_TRUE(absl::IsResourceExhausted(parse_request(chunked + "11\r\n")));
  EXPECT_TRUE(
      absl::IsResourceExhausted(parse_request("POST / HTTP/1.1\r\nContent-Length: 17\r\n\r\n")));
}

TEST(HttpCodecTest, RefusesAmbiguousBodyLength) {
  EXPECT_FALSE(
      parse_request("POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n")
          .ok());
}

TEST(HttpCodecTest, RefusesToSerializeLineBreakInHeader) {
  EXPECT_FALSE(serialize_request({"GET", "/", {{"Key", "a\r\nOther: b"}}}, "host").ok());
}

TEST(HttpCodecTest, LeavesNextRequestInInput) {
  const auto parser = HttpParser::create_for_request(256, 16);
  std::string input = "GET /a HTTP/1.1\r\nKey: v\r\n\r\nGET /b";
  ASSERT_TRUE(parser->parse(input).ok());
  EXPECT_THAT(parser->get_message().headers, ElementsAre(testing::Pair("Key", "v")));
  EXPECT_EQ(input, "GET /b");
}

}  // namespace
}  // namespace bulkhead
