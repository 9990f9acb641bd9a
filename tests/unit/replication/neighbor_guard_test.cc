#include "replication/neighbor_guard.h"

#include <gtest/gtest.h>

#include <map>

namespace bulkhead {
namespace {

class NeighborGuardTest : public testing::Test {
 protected:
  // A volume sends `count` requests of `size` bytes at once.
  void send_requests(PairId id, std::size_t count, std::uint64_t size = kBlockSize) {
    for (std::size_t sent_count = 1; sent_count <= count; ++sent_count) {
      guard_.record_request(id, {sent_count, sent_count * size}, hot_until_[id], now_);
    }
  }

  NeighborGuard guard_;
  std::map<PairId, Time> hot_until_;
  Time now_ = Time() + std::chrono::seconds(1);
};

TEST_F(NeighborGuardTest, AVolumeIsNotItsOwnNeighbor) {
  send_requests(PairId(1), 32);
  EXPECT_FALSE(guard_.has_light_neighbor(PairId(1), now_));
}

TEST_F(NeighborGuardTest, ALightVolumeCountsUntilItIsIdle) {
  send_requests(PairId(2), 1);
  send_requests(PairId(1), 32);
  EXPECT_TRUE(guard_.has_light_neighbor(PairId(1), now_));
  EXPECT_FALSE(guard_.has_light_neighbor(PairId(1), now_ + NeighborGuard::kActivityTimeout));
}

TEST_F(NeighborGuardTest, VolumesThatStayHotDoNotLimitEachOther) {
  for (int round = 0; round < 3; ++round) {
    now_ += NeighborGuard::kActivityTimeout / 2;
    send_requests(PairId(1), 32);
    send_requests(PairId(2), 1, kMiB);
  }
  EXPECT_FALSE(guard_.has_light_neighbor(PairId(1), now_));
  EXPECT_FALSE(guard_.has_light_neighbor(PairId(2), now_));
}

TEST_F(NeighborGuardTest, TheWindowAdmitsEightBlocksOrOneLargeRequest) {
  EXPECT_TRUE(NeighborGuard::fits_window({7, 7 * kBlockSize}, now_, now_));
  EXPECT_FALSE(NeighborGuard::fits_window({8, 8 * kBlockSize}, now_, now_));
  EXPECT_FALSE(NeighborGuard::fits_window({1, kMiB}, now_, now_));
  EXPECT_TRUE(NeighborGuard::fits_window({1, kMiB}, now_ - NeighborGuard::kMaxDelay, now_));
}

}  // namespace
}  // namespace bulkhead
