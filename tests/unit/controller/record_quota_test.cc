#include "controller/state/record_quota.h"

#include <gmock/gmock.h>

#include "protocol/error.h"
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
  EXPECT_EQ(get_reason(status), pb::Error::THROTTLED);
  EXPECT_GE(get_retry_after_seconds(status), 1);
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

TEST_F(RecordQuotaTest, MigrationsOfAThrottledTenantEndAndTheirHandoversAreCharged) {
  ASSERT_TRUE(create_segments("large", 1024).ok());
  // The attaches and detaches have no quota, and are not charged.
  const auto attach_host = [this](int index) {
    return call_for_volume(
               fmt::format("volume {{name: 'large'}} attach_volume {{host: 'h{0}' "
                           "agent_id: 'h{0}' supports_segments: true is_migration: {1}}}",
                           index, index > 0))
        .config();
  };
  attach_host(0);
  const char* change = "volume {name: 'large'} update_volume {is_protected: false}";
  for (int index = 0; index < 400 && call_with_quota(change).ok(); ++index) continue;
  const std::uint32_t first_delay = get_retry_after_seconds(call_with_quota(change));
  for (int index = 1; index <= 4; ++index) {
    const pb::VolumeConfig destination = attach_host(index);
    pb::ControllerRequest request;
    request.mutable_volume()->set_volume_id(destination.volume_id());
    request.mutable_locate_volume()->set_attachment_number(destination.attachment_number());
    request.mutable_locate_volume()->set_attachment_secret(destination.attachment_secret());
    request.mutable_locate_volume()->set_requests_write_access(true);
    ASSERT_EQ(call(request.ShortDebugString()).status(), Status());
    call_for_volume(
        fmt::format("volume {{name: 'large'}} detach_volume {{host: 'h{}'}}", index - 1));
  }
  EXPECT_GT(get_retry_after_seconds(call_with_quota(change)), first_delay);
  attach_host(5);
  EXPECT_EQ(call_with_quota("volume {name: 'large'} detach_volume {host: 'h5' is_forced: true}"),
            Status());
}

class RecordWriteLimiterTest : public testing::Test {
 protected:
  // Returns the outcome of a call that commits `size_bytes`.
  Status write_bytes(const std::string& tenant, std::size_t size_bytes) {
    pb::ControllerRequest request;
    request.set_tenant(tenant);
    request.mutable_quota()->set_volume_count(1);
    BULKHEAD_RETURN_IF_ERROR(limiter_.check_request(request, now_));
    pb::VolumeRecord record;
    record.set_name(std::string(size_bytes / 2, 'x'));  // A commit writes it twice.
    limiter_.charge_request(request, record, now_);
    admitted_bytes_ += size_bytes;
    return {};
  }

  RecordWriteLimiter limiter_;
  Time now_;
  std::uint64_t admitted_bytes_ = 0;
};

TEST_F(RecordWriteLimiterTest, ManyTenantsShareTheZonesRateAndALightOneIsNeverRefused) {
  constexpr int kTenantCount = 50;
  constexpr int kSeconds = 600;
  for (int second = 0; second < kSeconds; ++second, now_ += 1s) {
    for (int index = 0; index < kTenantCount; ++index) {
      while (write_bytes(std::to_string(index), 256 * kKiB).ok()) continue;
    }
    for (int index = 0; index < 10; ++index) ASSERT_EQ(write_bytes("light", 2 * kKiB), Status());
  }
  const std::uint64_t sustained_bytes = kSeconds * RecordWriteLimiter::kZoneBytesPerSecond;
  EXPECT_GT(admitted_bytes_, sustained_bytes);
  EXPECT_LT(admitted_bytes_, sustained_bytes + RecordWriteLimiter::kZoneBurstBytes + 16 * kMiB);
}

TEST_F(RecordWriteLimiterTest, RefusalEndsAfterItsDelay) {
  Status status;
  while (status.ok()) status = write_bytes("alice", 10 * kMiB);
  EXPECT_EQ(admitted_bytes_, 130 * kMiB);
  now_ += std::chrono::seconds(get_retry_after_seconds(status) - 1);
  EXPECT_EQ(get_reason(write_bytes("alice", 1)), pb::Error::THROTTLED);
  now_ += 1s;
  EXPECT_EQ(write_bytes("alice", 1), Status());
}

}  // namespace
}  // namespace bulkhead
