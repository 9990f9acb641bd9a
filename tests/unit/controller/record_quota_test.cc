#include "controller/record_quota.h"

#include <gmock/gmock.h>

#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class RecordQuotaTest : public ZoneTest {
 protected:
  RecordQuotaTest() { set_node_capacity(64 * kGiB); }

  Status call_with_quota(const std::string& text, const char* tenant = "alice") {
    return call(fmt::format("tenant: '{}' quota {{volume_count: 5000 limit_ceilings {{}}}} {}",
                            tenant, text))
        .status();
  }
  Status create_segments(const std::string& name, std::uint64_t count,
                         const char* tenant = "alice") {
    return call_with_quota(
        fmt::format("create_volume {{name: '{}' size_bytes: {} segment_size_bytes: {}}}", name,
                    count * kMiB, kMiB),
        tenant);
  }
};

TEST_F(RecordQuotaTest, SegmentsOfLiveRestorableAndPurgedVolumesAreLimited) {
  for (int index = 0; index < 20; ++index)
    ASSERT_TRUE(create_segments(fmt::format("v{}", index), 1001).ok());
  EXPECT_THAT(get_message(create_segments("more", 2)), HasSubstr("20001 segments"));
  EXPECT_THAT(get_message(call_with_quota(
                  fmt::format("volume {{name: 'v0'}} update_volume {{size_bytes: {}}}", kGiB))),
              HasSubstr("20023 segments"));
  EXPECT_TRUE(create_segments("more", 2, "bob").ok());
  ASSERT_TRUE(call_with_quota("volume {name: 'v0'} delete_volume {is_restorable: true}").ok());
  EXPECT_THAT(get_message(create_segments("more", 2)), HasSubstr("20001 segments"));

  for (int index = 1; index < 20; ++index)
    ASSERT_TRUE(
        call_with_quota(fmt::format("volume {{name: 'v{}'}} delete_volume {{}}", index)).ok());
  ASSERT_EQ(create_segments("more", 1001), Status());
  ASSERT_TRUE(call_with_quota("volume {name: 'more'} delete_volume {}").ok());
  EXPECT_THAT(get_message(create_segments("last", 2)), HasSubstr("20000 deleted segments"));
  EXPECT_TRUE(call_with_quota("create_volume {name: 'last' size_bytes: 4096}").ok());
}

TEST_F(RecordQuotaTest, TenantThatWritesTooMuchToEtcdIsRefusedAloneAndMayStillRelease) {
  ASSERT_TRUE(create_segments("large", 1024).ok());
  ASSERT_TRUE(call_with_quota("create_volume {name: 'small' size_bytes: 4096}").ok());
  ASSERT_TRUE(call_with_quota("volume {name: 'small'} attach_volume {host: 'h'}").ok());
  const char* change = "volume {name: 'large'} update_volume {is_protected: false}";
  Status status;
  for (int index = 0; index < 400 && status.ok(); ++index) status = call_with_quota(change);
  EXPECT_THAT(get_message(status), HasSubstr("changes of this zone's records"));
  EXPECT_TRUE(create_segments("other", 2, "bob").ok());
  EXPECT_TRUE(call_with_quota("volume {name: 'small'} detach_volume {is_forced: true}").ok());
  EXPECT_TRUE(call_with_quota("volume {name: 'large'} delete_volume {}").ok());
  world_.run_for(5s);
  EXPECT_TRUE(create_segments("next", 2).ok());
}

TEST_F(RecordQuotaTest, LimitsOfARefusedResizeCountAsWritesToEtcd) {
  ASSERT_TRUE(create_segments("large", 1000).ok());
  placement_status_ = absl::ResourceExhaustedError("no space");
  const std::string change =
      fmt::format("volume {{name: 'large'}} update_volume {{size_bytes: {} limits {{iops: 7}}}}",
                  get_volume("large").config().size_bytes() / 1000 * 1024);
  Status status = call_with_quota(change);
  for (int index = 0; index < 800 && absl::IsResourceExhausted(status); ++index)
    status = call_with_quota(change);
  EXPECT_THAT(get_message(status), HasSubstr("changes of this zone's records"));
}

}  // namespace
}  // namespace bulkhead
