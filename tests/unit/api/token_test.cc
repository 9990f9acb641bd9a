#include "api/token.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace bulkhead {
namespace {

constexpr WallTime kNow(std::chrono::seconds(1'800'000'000));
const std::string kOldKey(64, 'a');
const std::string kNewKey(64, 'b');

TokenClaims make_claims() { return {"id", "tenant", false, kNow + std::chrono::hours(1), 3, kGiB}; }

TEST(TokenTest, IsValidUntilItExpires) {
  const TokenKeys keys = *TokenKeys::parse(kOldKey);
  const std::string token = keys.issue_token(make_claims());
  EXPECT_EQ(keys.verify_token(token, kNow).value(), make_claims());
  EXPECT_TRUE(absl::IsUnauthenticated(keys.verify_token(token, make_claims().expires_at).status()));
}

TEST(TokenTest, CarriesLimitCeilings) {
  const TokenKeys keys = *TokenKeys::parse(kOldKey);
  TokenClaims claims = make_claims();
  claims.quota_iops = 500;
  claims.quota_bytes_per_second = kMiB;
  EXPECT_EQ(keys.verify_token(keys.issue_token(claims), kNow).value(), claims);
}

TEST(TokenTest, FirstKeySignsAndAllVerify) {
  const TokenKeys old_keys = *TokenKeys::parse(kOldKey);
  const TokenKeys both_keys = *TokenKeys::parse("# new\r\n " + kNewKey + " \r\n\r\n" + kOldKey);
  const TokenKeys new_keys = *TokenKeys::parse(kNewKey);
  EXPECT_TRUE(both_keys.verify_token(old_keys.issue_token(make_claims()), kNow).ok());
  EXPECT_TRUE(new_keys.verify_token(both_keys.issue_token(make_claims()), kNow).ok());
  EXPECT_FALSE(new_keys.verify_token(old_keys.issue_token(make_claims()), kNow).ok());
}

TEST(TokenTest, RefusesWeakKeyFiles) {
  for (const std::string& text : {std::string(), kOldKey.substr(1), std::string(64, 'x')}) {
    EXPECT_FALSE(TokenKeys::parse(text).ok()) << text;
  }
}

RC_GTEST_PROP(TokenTest, AnyChangeInvalidatesIt, (char replacement)) {
  const TokenKeys keys = *TokenKeys::parse(kOldKey);
  std::string token = keys.issue_token(make_claims());
  const auto index = *rc::gen::inRange<std::size_t>(0, token.size());
  RC_ASSERT(!keys.verify_token(token.substr(0, index), kNow).ok());
  RC_PRE(token[index] != replacement);
  token[index] = replacement;
  RC_ASSERT(!keys.verify_token(token, kNow).ok());
}

}  // namespace
}  // namespace bulkhead
