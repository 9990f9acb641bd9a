#include "csi/pending_clones.h"

#include <gtest/gtest.h>

namespace bulkhead::csi {
namespace {

TEST(PendingClonesTest, ARequestIsPendingForOneCallWithinItsLifetime) {
  const PendingClones::Clock::time_point start;
  const auto expiry_time = start + PendingClones::kLifetime;
  PendingClones clones;
  clones.add_request("repeated", start);
  clones.add_request("abandoned", start);
  EXPECT_FALSE(clones.take_request("other", start));
  EXPECT_TRUE(clones.take_request("repeated", expiry_time));
  EXPECT_FALSE(clones.take_request("repeated", expiry_time));
  EXPECT_FALSE(clones.take_request("abandoned", expiry_time + std::chrono::seconds(1)));
}

}  // namespace
}  // namespace bulkhead::csi
