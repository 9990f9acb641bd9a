#include "coordination/prefix_reader.h"

#include <gtest/gtest.h>

#include "sim/sim_etcd.h"

namespace bulkhead {
namespace {

class PrefixReaderTest : public testing::Test {
 protected:
  Status read_prefix(PrefixReader::EntryHandler on_entry) {
    std::optional<Status> result;
    const PrefixReader reader(etcd_, "b/", std::move(on_entry),
                              [&](Status status) { result = std::move(status); });
    EXPECT_TRUE(world_.run_until([&] { return result.has_value(); }));
    return result.value_or(absl::UnknownError("no result"));
  }

  void put_key(const std::string& key) {
    ASSERT_TRUE(cluster_.commit({.operations = {{key, ""}}}).ok());
  }

  sim::World world_;
  sim::EtcdCluster cluster_{world_};
  sim::Process process_{world_, {Role::kController, "a", "reader"}};
  sim::SimEtcd etcd_{process_, cluster_};
};

TEST_F(PrefixReaderTest, ReadsEveryPageAndNoNeighboringKey) {
  std::vector<std::string> expected;
  for (int index = 0; index < 2 * PrefixReader::kPageSize + 1; ++index) {
    put_key(expected.emplace_back(fmt::format("b/{:05}", index)));
  }
  put_key("b");
  put_key("b0");
  std::vector<std::string> keys;
  EXPECT_TRUE(read_prefix([&](const Etcd::Entry& entry) {
                keys.push_back(entry.key);
                return Status();
              }).ok());
  EXPECT_EQ(keys, expected);
}

TEST_F(PrefixReaderTest, ReportsTheErrorOfTheHandlerOrOfEtcd) {
  put_key("b/1");
  const auto reject = [](const Etcd::Entry&) { return absl::DataLossError("malformed"); };
  EXPECT_EQ(read_prefix(reject).code(), StatusCode::kDataLoss);
  cluster_.get_options().is_available = false;
  EXPECT_EQ(read_prefix(reject).code(), StatusCode::kDeadlineExceeded);
}

}  // namespace
}  // namespace bulkhead
