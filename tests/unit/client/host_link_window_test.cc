#include "client/host_link_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "client/block_client.h"
#include "tests/unit/client/fake_node.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class HostLinkWindowTest : public testing::Test {
 protected:
  void report_congestion(const std::vector<std::string>& addresses, Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 50ms) {
      for (const std::string& address : addresses) window_.report_congestion(address, now_);
    }
  }

  void activate_and_drain() {
    report_congestion({"a", "b"}, 1s);
    now_ += 300ms;
    for (int count = 0; count < 100; ++count) ids_.push_back(window_.request_grant());
  }

  std::ptrdiff_t count_grants() {
    return std::ranges::count_if(ids_, [this](auto id) { return window_.poll_grant(id, now_); });
  }

  // Each finished grant is requested again.
  void finish_grants() {
    for (std::ptrdiff_t count = count_grants(); count > 0; --count) {
      window_.finish_grant(ids_.front(), now_);
      ids_.pop_front();
      ids_.push_back(window_.request_grant());
    }
  }

  HostLinkWindow window_;
  Time now_ = Time() + 1h;
  std::deque<HostLinkWindow::GrantId> ids_;
};

TEST_F(HostLinkWindowTest, IsActiveOnlyAfterLastingCongestionOfSeveralNodes) {
  report_congestion({"a"}, 10s);
  EXPECT_FALSE(window_.is_active(now_));
  report_congestion({"a", "b"}, 300ms);
  now_ += 1s;
  report_congestion({"a", "b"}, 300ms);
  EXPECT_FALSE(window_.is_active(now_));
  report_congestion({"a", "b"}, 300ms);
  EXPECT_TRUE(window_.is_active(now_ + 4s));
  EXPECT_FALSE(window_.is_active(now_ + 5s));
}

TEST_F(HostLinkWindowTest, EarlierBacklogDelaysTheGrantsForABoundedTime) {
  ids_.push_back(window_.request_grant());
  report_congestion({"a", "b"}, 5s);
  EXPECT_EQ(count_grants(), 0);
  report_congestion({"a", "b"}, 1s);
  EXPECT_EQ(count_grants(), 1);
}

TEST_F(HostLinkWindowTest, GrantsInOrderWhatIsCancelledUnusedOrOverdue) {
  activate_and_drain();
  EXPECT_FALSE(window_.poll_grant(ids_[2], now_));
  EXPECT_EQ(count_grants(), 2);
  window_.cancel_grant(ids_[0]);
  window_.cancel_grant(ids_[2]);
  EXPECT_TRUE(window_.poll_grant(ids_[3], now_));
  window_.shrink_grant(ids_[1], kMiB / 2);
  EXPECT_FALSE(window_.poll_grant(ids_[4], now_));
  window_.shrink_grant(ids_[3], kMiB / 2);
  EXPECT_TRUE(window_.poll_grant(ids_[4], now_));
  EXPECT_FALSE(window_.poll_grant(ids_[5], now_ + 1900ms));
  EXPECT_TRUE(window_.poll_grant(ids_[6], now_ + 2s));
}

TEST_F(HostLinkWindowTest, ShrinksOnlyWhileGrantsAreSlowAndTheLinkIsCongested) {
  activate_and_drain();
  for (int round = 0; round < 6; ++round) finish_grants();
  const std::ptrdiff_t fast_count = count_grants();
  EXPECT_GT(fast_count, 4);
  now_ += 1s;
  finish_grants();
  EXPECT_GT(count_grants(), fast_count);
  for (int round = 0; round < 10; ++round) {
    report_congestion({"a", "b"}, 500ms);
    finish_grants();
    EXPECT_GE(count_grants(), 2);
  }
  EXPECT_EQ(count_grants(), 2);
}

// Two clients with one window, and a volume on each node. A read of 1 MiB takes 0.5 s.
class HostLinkShareTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 12;

  HostLinkShareTest() {
    for (BlockClient* client : {&first_client_, &second_client_})
      client->set_host_link_window(window_);
    for (int index = 0; index <= kNodeCount; ++index) {
      FakeNode& node = nodes_.emplace_back(world_, fmt::format("node-{}", index), content_);
      node.config.set_volume_id(index + 1);
      node.config.set_epoch(1);
      node.config.set_size_bytes(content_.size());
      *node.config.mutable_primary() = *node.config.mutable_mirror() = node.member;
      BlockClient& client = index % 2 == 0 ? first_client_ : second_client_;
      volumes_.push_back(client.open_volume({"a", {}, node.config}));
    }
    world_.get_fabric().get_options().bytes_per_second = 2 * kMiB;
    for (int index = 0; index < kNodeCount; ++index) repeat_read(index);
    world_.run_for(5s);
    reply_counts_ = {};
  }

  void repeat_read(int index) {
    volumes_[index]->read({0, kMiB}, [this, index](const Result<Buffer>& data) {
      if (!data.ok()) return;
      ++reply_counts_.at(index);
      repeat_read(index);
    });
  }

  bool is_read_within(int index, std::uint64_t size, Duration timeout) {
    const auto is_read = std::make_shared<bool>();
    volumes_[index]->read({0, size}, [is_read](const auto& data) { *is_read = data.ok(); });
    return world_.run_until([&] { return *is_read; }, timeout);
  }

  sim::World world_;
  std::vector<std::uint8_t> content_ = std::vector<std::uint8_t>(kMiB);
  std::list<FakeNode> nodes_;
  sim::Process host_{world_, {Role::kAgent, "", "host"}};
  std::shared_ptr<HostLinkWindow> window_ = std::make_shared<HostLinkWindow>();
  BlockClient first_client_{host_, host_};
  BlockClient second_client_{host_, host_};
  std::array<int, kNodeCount> reply_counts_{};
  std::vector<std::unique_ptr<ResumableVolume>> volumes_;  // The last one is idle.
};

TEST_F(HostLinkShareTest, VolumesOfAllClientsGetEqualSharesOfOneWindow) {
  world_.run_for(16s);
  for (const int count : reply_counts_) EXPECT_NEAR(count, 5, 1);
}

TEST_F(HostLinkShareTest, VolumeOnAnUncongestedConnectionNeedsNoGrant) {
  ASSERT_TRUE(window_->is_active(host_.get_time()));
  EXPECT_TRUE(is_read_within(kNodeCount, kMiB, 520ms));
}

TEST_F(HostLinkShareTest, SmallRequestNeedsNoGrant) {
  ASSERT_TRUE(is_read_within(kNodeCount, kMiB, 1s));
  EXPECT_TRUE(is_read_within(kNodeCount, 64 * kKiB, 50ms));
  EXPECT_FALSE(is_read_within(kNodeCount, 128 * kKiB, 1s));
}

TEST_F(HostLinkShareTest, ClosedVolumesAndSilentNodesHoldNoGrants) {
  for (int index = 1; index < kNodeCount / 2; ++index) volumes_[index].reset();
  for (int index = kNodeCount / 2; index < kNodeCount; ++index)
    world_.get_fabric().block_link("host", fmt::format("node-{}", index));
  world_.run_for(6s);
  reply_counts_ = {};
  world_.run_for(5s);
  EXPECT_GE(reply_counts_[0], 9);
}

TEST_F(HostLinkShareTest, RateRecoversOnceTheLinkIsFast) {
  world_.get_fabric().get_options().bytes_per_second = 20 * kMiB;
  world_.run_for(2s);
  reply_counts_ = {};
  world_.run_for(1s);
  for (const int count : reply_counts_) EXPECT_GE(count, 15);
}

}  // namespace
}  // namespace bulkhead
