#include "server/write_gate.h"

#include <gtest/gtest.h>

#include "protocol/data.pb.h"
#include "sim/process.h"
#include "sim/sim_disk.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

struct FloodResult {
  std::uint64_t peak_pending_bytes = 0;
  Duration longest_silence{};
};

constexpr std::uint64_t kGateCapacity = 16 * kMiB;
constexpr std::uint64_t kWriteSize = 64 * kKiB;
constexpr std::size_t kConnectionCount = 4;
constexpr std::size_t kWritesPerConnection = 32;

// Sends writes, which get no reply, much faster than the disk takes them.
FloodResult flood_store(std::uint64_t limit) {
  sim::World world;
  sim::Process server(world, {Role::kServer, "a", "server"});
  sim::Process client(world, {Role::kAgent, "", "client"});
  sim::Medium medium(world, Store::compute_disk_size(kGateCapacity));
  medium.get_options().latency = {200ms, 200ms};
  sim::SimDisk disk(server, medium);
  std::unique_ptr<Store> store;
  Store::open(server, disk, {.capacity = kGateCapacity},
              [&](Result<std::unique_ptr<Store>> opened) { store = *std::move(opened); });
  EXPECT_TRUE(world.run_until([&] { return store != nullptr; }, 10s));
  EXPECT_TRUE(store->create_replica(PairId(1), kGateCapacity, "").ok());

  FloodResult result;
  WriteGate gate(server, *store, limit);
  std::vector<std::unique_ptr<Connection>> connections;
  const auto store_frame = [&](Frame frame) {
    store->write(PairId(1), 0, std::move(frame.payload), {});
    result.peak_pending_bytes = std::max(result.peak_pending_bytes, store->get_pending_bytes());
  };
  const auto listener = server.listen("server:1", [&](std::unique_ptr<Connection> accepted) {
    connections
        .emplace_back(
            gate.wrap_connection(std::move(accepted), std::make_unique<pb::ServerMessage>()))
        ->set_handlers({.on_frame = store_frame});
  });
  Time last_heartbeat_at = client.get_time();
  const auto record_pong = [&](const Frame&) {
    const Time now = client.get_time();
    result.longest_silence =
        std::max(result.longest_silence, now - std::exchange(last_heartbeat_at, now));
  };
  for (std::size_t index = 0; index < kConnectionCount; ++index) {
    Connection& connection =
        *connections.emplace_back(client.connect({.address = "server:1", .zone = "a"}));
    connection.set_handlers({.on_frame = record_pong});
    for (std::size_t count = 0; count < kWritesPerConnection; ++count) {
      connection.send(pb::ClientMessage(), Buffer::copy_from(std::string(kWriteSize, 'a')));
    }
  }
  EXPECT_TRUE(world.run_until(
      [&] {
        return store->find_replica(PairId(1))->last_sequence ==
               kConnectionCount * kWritesPerConnection;
      },
      600s));
  return result;
}

TEST(WriteGateTest, BoundsPendingBytesAndKeepsPausedConnectionsAlive) {
  EXPECT_GT(flood_store(kGiB).peak_pending_bytes, 4 * kMiB);

  const FloodResult result = flood_store(kMiB);
  EXPECT_LT(result.peak_pending_bytes, kMiB + (kConnectionCount + 2) * kWriteSize);
  EXPECT_GT(result.longest_silence, Duration::zero());
  EXPECT_LT(result.longest_silence, 50ms);
}

}  // namespace
}  // namespace bulkhead
