#include "etcd/gateway_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace bulkhead {
namespace {

constexpr std::string_view kRangeReply =
    R"({"header":{"revision":"7"},"kvs":[{"key":"YQ==","mod_revision":"5"}],"more":true})";

TEST(GatewayCodecTest, TruncatedReplyIsAnError) {
  ASSERT_EQ(decode_range_reply(kRangeReply).value().entries.at(0).key, "a");
  EXPECT_TRUE(rc::check([] {
    const auto body = kRangeReply.substr(0, *rc::gen::inRange<std::size_t>(0, kRangeReply.size()));
    RC_ASSERT(!decode_range_reply(body).ok());
    RC_ASSERT(!decode_transaction_reply(body).ok());
  }));
}

TEST(GatewayCodecTest, FieldOfTheWrongTypeIsAnError) {
  for (const char* body :
       {"[]", R"({"header":3})", R"({"header":{"revision":7}})",
        R"({"header":{"revision":"7"},"kvs":[3]})",
        R"({"header":{"revision":"7"},"kvs":[{"key":"?","mod_revision":"5"}]})"}) {
    EXPECT_EQ(decode_range_reply(body).status().code(), StatusCode::kInternal) << body;
  }
}

TEST(GatewayCodecTest, ErrorResponseIsNeverOk) {
  EXPECT_EQ(decode_gateway_error({400, {}, R"({"code":11,"error":"compacted"})"}),
            absl::OutOfRangeError("compacted"));
  EXPECT_EQ(decode_gateway_error({400, {}, R"({"code":11,"message":"compacted"})"}),
            absl::OutOfRangeError("compacted"));
  EXPECT_EQ(decode_gateway_error({500, {}, R"({"code":0})"}).code(), StatusCode::kUnavailable);
  EXPECT_EQ(decode_gateway_error({404, {}, "Not Found"}).code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace bulkhead
