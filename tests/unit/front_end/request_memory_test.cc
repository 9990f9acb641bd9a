#include "front_end/request_memory.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "sim/process.h"

namespace bulkhead {
namespace {

// An account and all that it has granted.
class Holder final : public MemoryAccount::Waiter {
 public:
  explicit Holder(MemoryPool& pool) : account(pool) {}

  bool reserve(std::uint64_t size) {
    auto reservation = account.reserve(size, *this);
    if (!reservation) {
      ++waiting_count;
      return false;
    }
    reservations.push_back(*std::move(reservation));
    return true;
  }

  void handle_reservation(MemoryReservation reservation) override {
    --waiting_count;
    reservations.push_back(std::move(reservation));
  }

  MemoryAccount account;
  std::list<MemoryReservation> reservations;
  int waiting_count = 0;
};

struct PoolFixture {
  sim::World world;
  sim::Process process{world, {Role::kAgent, "", "agent"}};
  MemoryPool pool{process};
  std::list<Holder> holders;
};

TEST(RequestMemoryTest, StalledVolumesLeaveAnotherItsGuaranteeAndOneLargeRequest) {
  PoolFixture fixture;
  for (int index = 0; index < 100; ++index) {
    Holder& stalled = fixture.holders.emplace_back(fixture.pool);
    while (stalled.reserve(2 * kMiB)) continue;
  }
  Holder& small_writer = fixture.holders.emplace_back(fixture.pool);
  for (int index = 0; index < 4; ++index) EXPECT_TRUE(small_writer.reserve(kMiB));
  EXPECT_TRUE(fixture.holders.emplace_back(fixture.pool).reserve(64 * kMiB));
}

TEST(RequestMemoryTest, RequestThatWaitsForThePoolLeavesTheGuaranteeToOthersInOrder) {
  PoolFixture fixture;
  Holder& stalled = fixture.holders.emplace_back(fixture.pool);
  stalled.reservations.push_back(
      stalled.account.grant(MemoryPool::kCapacity + MemoryAccount::kGuaranteedSize));
  Holder& writer = fixture.holders.emplace_back(fixture.pool);
  EXPECT_FALSE(writer.reserve(8 * kMiB));
  ASSERT_TRUE(writer.reserve(3 * kMiB));
  EXPECT_FALSE(writer.reserve(2 * kMiB));
  EXPECT_FALSE(writer.reserve(kKiB));
  writer.reservations.clear();
  fixture.world.run_for(std::chrono::milliseconds(1));
  EXPECT_EQ(writer.account.get_used_size(), 2 * kMiB + kKiB);
  EXPECT_EQ(writer.waiting_count, 1);
}

RC_GTEST_PROP(RequestMemoryProperty, StaysWithinItsBoundsAndGrantsEveryRequest,
              (const std::vector<std::tuple<std::uint8_t, std::uint8_t, bool>>& steps)) {
  PoolFixture fixture;
  for (int index = 0; index < 16; ++index) fixture.holders.emplace_back(fixture.pool);
  for (const auto& [index, size, is_releasing] : steps) {
    Holder& holder = *std::next(fixture.holders.begin(), index % 16);
    if (is_releasing && !holder.reservations.empty()) holder.reservations.pop_front();
    for (int count = 0; count < 3; ++count) holder.reserve((size % 64 + 1) * kMiB);
    fixture.world.run_for(std::chrono::milliseconds(1));
    std::uint64_t total_size = 0;
    for (const Holder& entry : fixture.holders) {
      RC_ASSERT(entry.account.get_used_size() <= MemoryAccount::kMaxSize);
      total_size += entry.account.get_used_size();
    }
    RC_ASSERT(total_size <= MemoryPool::kCapacity + 16 * MemoryAccount::kGuaranteedSize);
  }
  for (std::size_t round = 0; round <= 3 * steps.size(); ++round) {
    for (Holder& holder : fixture.holders) holder.reservations.clear();
    fixture.world.run_for(std::chrono::milliseconds(1));
  }
  for (const Holder& holder : fixture.holders) RC_ASSERT(holder.waiting_count == 0);
  RC_ASSERT(fixture.pool.get_used_size() == 0U);
}

}  // namespace
}  // namespace bulkhead
