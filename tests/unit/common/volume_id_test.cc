#include "common/volume_id.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace bulkhead {
namespace {

RC_GTEST_PROP(VolumeIdTest, RoundTripsWithAnyZoneName, ()) {
  const RegionalVolumeId id{*rc::gen::nonEmpty<std::string>(),
                            VolumeId(*rc::gen::nonZero<std::uint64_t>())};
  RC_ASSERT(parse_volume_id(format_volume_id(id.zone, id.number)).value() == id);
}

TEST(VolumeIdTest, RefusesAllButTheCanonicalForm) {
  for (const char* text : {"", "vol-a-0-1", "vol--0-0000000000000001", "vol-a-1-0000000000000001",
                           "vol-a-0-0000000000000000", "vol-a-0-000000000000000g"}) {
    EXPECT_FALSE(parse_volume_id(text).ok()) << text;
  }
}

}  // namespace
}  // namespace bulkhead
