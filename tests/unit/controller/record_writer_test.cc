#include "controller/state/record_writer.h"

#include <gtest/gtest.h>

#include "sim/sim_etcd.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using Priority = RecordWriter::Priority;

class RecordWriterTest : public testing::Test {
 protected:
  sim::World world_;
  sim::EtcdCluster cluster_{world_};
  sim::Process process_{world_, {Role::kController, "a", "writer"}};
  sim::SimEtcd etcd_{process_, cluster_};
  bool is_fenced_ = false;
  RecordWriter writer_{process_, etcd_, {"fence", 0}, [this] { is_fenced_ = true; }};
};

TEST_F(RecordWriterTest, DelayedTransactionNeverOverwritesALaterWrite) {
  cluster_.get_options().lost_request_probability = 0.1;
  cluster_.get_options().lost_reply_probability = 0.2;
  cluster_.get_options().late_request_probability = 0.3;
  std::vector<std::string> committed;
  cluster_.set_observer([&](const Etcd::Transaction& transaction) {
    committed.push_back(transaction.operations.at(1).value);
  });
  std::vector<std::string> expected;
  for (int index = 0; index < 300; ++index) {
    bool is_committed = false;
    expected.push_back(std::to_string(index));
    writer_.write(static_cast<Priority>(index % 3), {"key", expected.back()},
                  [&] { is_committed = true; });
    ASSERT_TRUE(world_.run_until([&] { return is_committed; }, 10min));
  }
  world_.run_for(10s);
  EXPECT_EQ(committed, expected);
  EXPECT_FALSE(is_fenced_);
}

TEST_F(RecordWriterTest, GroupsWritesAndLetsReconfigurationPass) {
  int bulk_count = 0;
  for (int index = 0; index < 12'600; ++index) {
    writer_.write(Priority::kBulk, {std::to_string(index), ""}, [&] { ++bulk_count; });
  }
  int overtaken_count = 0;
  writer_.write(Priority::kReconfiguration, {"failover", ""},
                [&] { overtaken_count = 12'600 - bulk_count; });
  world_.run_for(1s);
  EXPECT_EQ(bulk_count, 12'600);
  EXPECT_GT(overtaken_count, 11'000);
  EXPECT_EQ(cluster_.get_request_count(), 101);
}

TEST_F(RecordWriterTest, FencedWriterCommitsNothing) {
  ASSERT_TRUE(cluster_.commit({.operations = {{"fence", ""}}}).ok());
  writer_.write(Priority::kRequest, {"key", ""}, [] { FAIL(); });
  world_.run_for(1s);
  EXPECT_TRUE(is_fenced_);
  EXPECT_TRUE(cluster_.read_range({.start_key = "key"})->entries.empty());
}

}  // namespace
}  // namespace bulkhead
