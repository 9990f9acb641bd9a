#include "etcd/etcd_client.h"

#include <gtest/gtest.h>

#include <csignal>

#include "tests/unit/etcd/real_etcd.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

Result<Etcd::RangeReply> read_key(RealEtcd& etcd, Etcd& client, Duration timeout) {
  return etcd.wait_for_result<Etcd::RangeReply>(
      [&](auto completion) { client.read_range({"key"}, timeout, std::move(completion)); });
}

Result<Etcd::TransactionReply> write_key(RealEtcd& etcd, Etcd& client) {
  return etcd.wait_for_result<Etcd::TransactionReply>([&](auto completion) {
    client.commit({{}, {{"key", "value"}}}, 60s, std::move(completion));
  });
}

class MemberFailureTest : public testing::TestWithParam<int> {};

TEST_P(MemberFailureTest, ReadsMoveToAnotherMemberAndTransactionsAreNotRepeated) {
  RealEtcd etcd(3);
  // A new client starts with member 0.
  const auto reader = etcd.create_client({Role::kController, "a", "reader"});
  const auto writer = etcd.create_client({Role::kPlacement, "a", "writer"});
  etcd.send_signal(0, GetParam());

  EXPECT_EQ(read_key(etcd, *reader, 30s).status(), absl::OkStatus());
  EXPECT_EQ(write_key(etcd, *writer).status().code(), StatusCode::kUnavailable);
  EXPECT_TRUE(read_key(etcd, *reader, 30s).value().entries.empty());
  EXPECT_EQ(write_key(etcd, *writer).value().revision, 2);
}

INSTANTIATE_TEST_SUITE_P(KilledAndPaused, MemberFailureTest, testing::Values(SIGKILL, SIGSTOP));

TEST(EtcdClientTest, OnlyTheZonesControlPlaneIsAdmitted) {
  RealEtcd etcd(1);
  for (const Identity& identity :
       {Identity{Role::kServer, "a", "server"}, Identity{Role::kController, "b", "foreign"},
        Identity{Role::kAgent, "", "agent"}}) {
    EXPECT_FALSE(write_key(etcd, *etcd.create_client(identity)).ok()) << identity.name;
  }
  EXPECT_TRUE(read_key(etcd, etcd.get_client(), 30s).value().entries.empty());
}

// The gateway is a gRPC client, and gRPC's default limit for a received message is 4 MiB.
TEST(EtcdClientTest, ReadsAReplyOfEightMebibytes) {
  RealEtcd etcd(1);
  for (char suffix = '1'; suffix <= '8'; ++suffix) {
    const auto reply = etcd.wait_for_result<Etcd::TransactionReply>([&](auto completion) {
      etcd.get_client().commit({{}, {{std::string("key") + suffix, std::string(kMiB, 'x')}}}, 60s,
                               std::move(completion));
    });
    ASSERT_EQ(reply.status(), absl::OkStatus());
  }
  const auto reply = etcd.wait_for_result<Etcd::RangeReply>([&](auto completion) {
    etcd.get_client().read_range({"key1", "key9"}, 60s, std::move(completion));
  });
  ASSERT_EQ(reply.status(), absl::OkStatus());
  EXPECT_EQ(reply->entries.size(), 8);
}

TEST(EtcdClientTest, ExactlyOneOfConcurrentCreatesSucceeds) {
  RealEtcd etcd(1);
  int pending_count = 100;
  int success_count = 0;
  for (int index = 0; index < pending_count; ++index) {
    etcd.get_client().commit({{{"key", 0}}, {{"key", "value"}}}, 60s, [&](const auto& reply) {
      success_count += reply.value().succeeded ? 1 : 0;
      if (--pending_count == 0) etcd.get_loop().stop();
    });
  }
  etcd.get_loop().run();
  EXPECT_EQ(success_count, 1);
}

}  // namespace
}  // namespace bulkhead
