#include "security/crypto.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace bulkhead {
namespace {

TEST(CryptoTest, MatchesPublishedVectors) {
  EXPECT_EQ(absl::BytesToHexString(compute_sha256("abc")),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  // RFC 4231, test case 2.
  EXPECT_EQ(absl::BytesToHexString(compute_hmac_sha256("Jefe", "what do ya want for nothing?")),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
  EXPECT_EQ(compute_hmac_sha256({}, {}).size(), 32);
}

TEST(CryptoTest, ComparesContentAndLength) {
  EXPECT_TRUE(is_equal_in_constant_time("abc", "abc"));
  EXPECT_FALSE(is_equal_in_constant_time("abc", "abd"));
  EXPECT_FALSE(is_equal_in_constant_time("abc", "ab"));
}

TEST(CryptoTest, GeneratesDistinctBytes) {
  EXPECT_EQ(generate_random_bytes(20).size(), 20);
  EXPECT_NE(generate_random_bytes(16), generate_random_bytes(16));
}

}  // namespace
}  // namespace bulkhead
