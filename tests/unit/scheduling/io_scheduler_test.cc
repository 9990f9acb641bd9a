#include "scheduling/io_scheduler.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <optional>

#include "scheduling/copy_queue.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPieceSize = 256 * kKiB;

// Clients with a constant queue depth, on a first-in, first-out device behind a fixed delay.
class ShardModel {
 public:
  struct Client {
    std::shared_ptr<IoFlow> flow;
    std::uint64_t size = 0;
    std::size_t depth = 0;
    std::size_t running_count = 0;
    std::uint64_t completed_count = 0;
    Duration max_latency{};  // From the start to the completion.
    bool is_hung = false;
  };

  Client& add_client(const std::string& tenant, std::uint64_t size, std::size_t depth,
                     IoClass io_class = IoClass::kTenant) {
    Client& client =
        clients_.emplace_back(Client{scheduler->open_flow(io_class, tenant), size, depth});
    client.flow->set_ready_handler([this, &client](Time) { start_requests(client); });
    events_.emplace(now, [this, &client] { submit_requests(client); });
    return client;
  }

  // Discards the figures of the first half.
  void run_for(Duration duration) {
    run_until(now + duration / 2);
    for (Client& client : clients_) {
      client.completed_count = 0;
      client.max_latency = {};
    }
    run_until(now + duration / 2);
  }

  Time now = Time() + 1h;
  Duration delay = 200us;
  std::shared_ptr<IoScheduler> scheduler = std::make_shared<IoScheduler>(
      [this](Duration dispatch_delay) { dispatch_at_ = now + dispatch_delay; });

 private:
  void run_until(Time end) {
    while (true) {
      const Time event_at = events_.empty() ? Time::max() : events_.begin()->first;
      now = std::min({end, event_at, dispatch_at_});
      if (now == end) return;
      if (now == event_at) {
        events_.extract(events_.begin()).mapped()();
      } else {
        dispatch_at_ = Time::max();
        scheduler->dispatch(now);
      }
    }
  }

  void submit_requests(Client& client) {
    client.flow->set_demand(client.depth, client.depth * client.size, now);
    start_requests(client);
  }

  // The device takes a nanosecond for each byte of cost.
  void start_requests(Client& client) {
    while (client.running_count < client.depth) {
      IoTicket ticket = client.flow->try_start(IoKind::kWrite, client.size, now);
      if (!ticket) return;
      ++client.running_count;
      idle_at_ = std::max(idle_at_, now) +
                 1ns * static_cast<std::int64_t>(client.size + IoScheduler::kRequestCost);
      events_.emplace(client.is_hung ? Time::max() : idle_at_ + delay,
                      [this, &client, started_at = now, ticket = std::move(ticket)]() mutable {
                        ticket.finish(now);
                        --client.running_count;
                        ++client.completed_count;
                        client.max_latency = std::max(client.max_latency, now - started_at);
                        const std::size_t count = client.depth - 1;
                        client.flow->set_demand(count, count * client.size, now);
                        submit_requests(client);
                      });
    }
  }

  Time dispatch_at_ = Time::max();
  Time idle_at_;
  std::list<Client> clients_;
  std::multimap<Time, Callback> events_;
};

class IoSchedulerTest : public testing::Test, public ShardModel {
 protected:
  std::vector<Client*> add_flood(std::size_t volume_count, std::uint64_t size, std::size_t depth) {
    std::vector<Client*> flood(volume_count);
    for (Client*& client : flood) client = &add_client("flood", size, depth);
    return flood;
  }

  // The part of the device's time that `clients` got in the measured half of a run of 2 s.
  static double compute_share(const std::vector<Client*>& clients) {
    std::uint64_t cost = 0;
    for (const Client* client : clients) {
      cost += client->completed_count * (client->size + IoScheduler::kRequestCost);
    }
    return static_cast<double>(cost) / 1e9;
  }
};

TEST_F(IoSchedulerTest, ALoneVolumeAtDepthOneNeverWaits) {
  const std::shared_ptr<IoFlow> flow = scheduler->open_flow(IoClass::kTenant);
  for (const std::uint64_t size : {kBlockSize, kMaxIoSize, kBlockSize, kMaxIoSize}) {
    flow->set_demand(1, size, now);
    EXPECT_FALSE(flow->is_constrained(now));
    EXPECT_TRUE(flow->try_start(IoKind::kWrite, size, now));
    flow->set_demand(0, 0, now);
  }
}

TEST_F(IoSchedulerTest, AFloodWithoutALightNeighborGetsTheWholeDevice) {
  const auto flood = add_flood(16, kBlockSize, 32);
  run_for(2s);
  EXPECT_GT(compute_share(flood), 0.99);
}

TEST_F(IoSchedulerTest, AFloodOverManyVolumesDelaysANeighborByFewRequests) {
  const auto flood = add_flood(256, kPieceSize, 4);
  const Client& neighbor = add_client("neighbor", kBlockSize, 1);
  const Client& own_neighbor = add_client("flood", kBlockSize, 1);
  run_for(2s);
  EXPECT_LT(std::max(neighbor.max_latency, own_neighbor.max_latency), 1ms);
  EXPECT_GT(compute_share(flood), 0.5);
  for (const Client* client : flood) EXPECT_GT(client->completed_count, 0);
}

TEST_F(IoSchedulerTest, AFloodOfLightVolumesIsNotLight) {
  add_flood(256, kBlockSize, 1);
  const Client& neighbor = add_client("neighbor", kBlockSize, 1);
  run_for(2s);
  EXPECT_LT(neighbor.max_latency, 3 * delay);
}

TEST_F(IoSchedulerTest, TenantsGetEqualSharesAndSoDoTheirVolumes) {
  const auto flood = add_flood(16, kPieceSize, 32);
  Client& other = add_client("other", kBlockSize, 1024);
  run_for(2s);
  EXPECT_NEAR(compute_share({&other}), 0.5, 0.05);
  for (Client* client : flood) EXPECT_NEAR(compute_share({client}), 0.5 / 16, 0.005);
}

TEST_F(IoSchedulerTest, TheWindowGrowsToFillALongPath) {
  delay = 5ms;
  const auto flood = add_flood(4, kBlockSize, 1024);
  const Client& neighbor = add_client("neighbor", kBlockSize, 1);
  run_for(2s);
  EXPECT_GT(compute_share(flood), 0.9);
  EXPECT_LT(neighbor.max_latency, 2 * delay);
}

TEST_F(IoSchedulerTest, TheWindowDoesNotFollowAQueueThatOthersBuild) {
  const auto flood = add_flood(1, kBlockSize, 1024);
  add_client("neighbor", kBlockSize, 1);
  run_for(1s);
  delay = 5ms;
  run_for(6s);
  EXPECT_LE(flood[0]->running_count, 8);
  // After two periods it is the path's own latency.
  run_for(30s);
  EXPECT_GT(flood[0]->completed_count / 15, 10 * 8 * (1s / delay));
}

TEST_F(IoSchedulerTest, AHungVolumeDoesNotKeepItsTenantsWindow) {
  add_client("neighbor", kBlockSize, 1);
  Client& hung = add_client("flood", kPieceSize, 128);
  hung.is_hung = true;
  const auto flood = add_flood(1, kPieceSize, 4);
  run_for(2s);
  EXPECT_GT(compute_share(flood), 0.5);
  EXPECT_EQ(hung.running_count, 1);
}

TEST_F(IoSchedulerTest, AnUrgentCopyOutranksABackgroundCopyAndNeitherStarves) {
  add_flood(16, kPieceSize, 32);
  Client& urgent = add_client("", kPieceSize, 64, IoClass::kUrgentCopy);
  Client& background = add_client("", kPieceSize, 64, IoClass::kBackgroundCopy);
  run_for(2s);
  EXPECT_GT(compute_share({&urgent}), 3 * compute_share({&background}));
  EXPECT_GT(compute_share({&background}), 0.05);
}

TEST_F(IoSchedulerTest, AMirrorConstrainsPrimariesOnlyForAnotherVolume) {
  const auto flood = scheduler->open_flow(IoClass::kTenant, "flood");
  const auto other = scheduler->open_flow(IoClass::kTenant, "other");
  const IoTicket light_ticket = other->start_mirrored_write(kBlockSize, /*is_hot=*/false, now);
  EXPECT_FALSE(other->should_constrain_primary(now));
  EXPECT_TRUE(flood->should_constrain_primary(now));

  const IoTicket hot_ticket = other->start_mirrored_write(kBlockSize, /*is_hot=*/true, now);
  EXPECT_FALSE(flood->should_constrain_primary(now));
  const IoTicket flood_ticket =
      flood->start_mirrored_write(IoScheduler::kBulkWindow, /*is_hot=*/true, now);
  EXPECT_TRUE(flood->should_constrain_primary(now));
  EXPECT_FALSE(other->should_constrain_primary(now));
}

TEST_F(IoSchedulerTest, ACopyQueueStartsInOrderAsTicketsAreReleased) {
  CopyQueue queue(*scheduler, IoClass::kBackgroundCopy, IoKind::kRead);
  std::map<int, IoTicket> tickets;
  for (int index = 0; index < 8; ++index) {
    queue.submit_operation(kPieceSize, now, [&tickets, index](IoTicket ticket) {
      if (index != 2) tickets[index] = std::move(ticket);
    });
  }
  EXPECT_EQ(tickets.size(), 2);
  tickets.erase(0);
  run_for(1ms);
  EXPECT_EQ(tickets.size(), 2);
  EXPECT_EQ(tickets.rbegin()->first, 3);
}

RC_GTEST_PROP(IoSchedulerProperty, NoVolumeStarves, ()) {
  ShardModel model;
  model.delay = 1us * *rc::gen::inRange(10, 3000);
  std::vector<ShardModel::Client*> clients(*rc::gen::inRange<std::size_t>(1, 12));
  for (ShardModel::Client*& client : clients) {
    client = &model.add_client(*rc::gen::element<std::string>("a", "b", "c"),
                               *rc::gen::element(kBlockSize, 16 * kBlockSize, kMaxIoSize),
                               *rc::gen::element<std::size_t>(1, 4, 32));
    client->is_hung = *rc::gen::inRange(0, 6) == 0;
  }
  model.run_for(1500ms);
  for (const ShardModel::Client* client : clients) {
    RC_ASSERT(client->is_hung || client->completed_count > 0U);
  }
}

}  // namespace
}  // namespace bulkhead
