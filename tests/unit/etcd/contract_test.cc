// The same tests run against etcd and against the simulator's model of it.
#include <gmock/gmock.h>

#include <optional>

#include "sim/sim_etcd.h"
#include "tests/unit/etcd/real_etcd.h"

namespace bulkhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kTimeout = std::chrono::seconds(30);

class SimulatedBackend {
 public:
  Etcd& get_client() { return client_; }
  void compact(std::int64_t /*revision*/) { cluster_.compact(); }

  template <typename Value, typename Start>
  Result<Value> wait_for_result(Start start) {
    std::optional<Result<Value>> result;
    start([&](Result<Value> value) { result = std::move(value); });
    EXPECT_TRUE(world_.run_until([&] { return result.has_value(); }));
    return result.value_or(absl::UnknownError("no completion"));
  }

 private:
  sim::World world_;
  sim::Process process_{world_, {Role::kController, "a", "controller"}};
  sim::EtcdCluster cluster_{world_};
  sim::SimEtcd client_{process_, cluster_};
};

class RealBackend : public RealEtcd {
 public:
  RealBackend() : RealEtcd(1) {}

  void compact(std::int64_t revision) {
    const auto reply = wait_for_result<std::string>([&](auto completion) {
      get_client().call("/v3/kv/compaction", fmt::format(R"({{"revision": "{}"}})", revision),
                        EtcdClient::Retry::kNever, kTimeout, std::move(completion));
    });
    EXPECT_EQ(reply.status(), absl::OkStatus());
  }
};

template <typename Backend>
class EtcdContractTest : public testing::Test {
 protected:
  Result<Etcd::RangeReply> read(const Etcd::RangeRequest& request) {
    return backend_.template wait_for_result<Etcd::RangeReply>([&](auto completion) {
      backend_.get_client().read_range(request, kTimeout, std::move(completion));
    });
  }

  Result<Etcd::TransactionReply> commit(const Etcd::Transaction& transaction) {
    return backend_.template wait_for_result<Etcd::TransactionReply>([&](auto completion) {
      backend_.get_client().commit(transaction, kTimeout, std::move(completion));
    });
  }

  std::int64_t apply(const std::vector<Etcd::Operation>& operations) {
    return commit({{}, operations}).value().revision;
  }

  std::vector<std::string> read_values(const Etcd::RangeRequest& request) {
    std::vector<std::string> values;
    const Etcd::RangeReply reply = read(request).value();
    for (const Etcd::Entry& entry : reply.entries) values.push_back(entry.value);
    return values;
  }

  Backend backend_;
};

using Backends = testing::Types<SimulatedBackend, RealBackend>;
TYPED_TEST_SUITE(EtcdContractTest, Backends);

TYPED_TEST(EtcdContractTest, ConditionsCompareTheModRevision) {
  const auto created = this->commit({{{"key", 0}}, {{"key", "first"}}}).value();
  EXPECT_TRUE(created.succeeded);
  EXPECT_EQ(created.revision, 2);
  EXPECT_EQ(this->read({"key"}).value().entries.at(0).mod_revision, 2);

  const auto refused = this->commit({{{"key", 2}, {"other", 2}}, {{"key", "second"}}}).value();
  EXPECT_FALSE(refused.succeeded);
  EXPECT_EQ(refused.revision, 2);
  EXPECT_FALSE(this->commit({{{"key", 0}}, {}}).value().succeeded);
  EXPECT_THAT(this->read_values({"key"}), ElementsAre("first"));

  EXPECT_TRUE(this->commit({{{"key", 2}}, {{"key", "", true}}}).value().succeeded);
  EXPECT_TRUE(this->commit({{{"key", 0}}, {}}).value().succeeded);
  // Only a change advances the revision, and a put is always a change.
  EXPECT_EQ(this->apply({{"key", "", true}, {"key", "", true}}), 3);
  EXPECT_EQ(this->apply({{"key", ""}}), 4);
  EXPECT_EQ(this->apply({{"key", ""}}), 5);
}

TYPED_TEST(EtcdContractTest, RangesAreBinaryOrderedPagedAndVersioned) {
  const std::string binary("\0\xff\"", 3);
  const auto first = this->apply({{"a\xff", "3"}, {"a", ""}, {"a" + binary, binary}, {"b", "4"}});
  const auto second = this->apply({{"a", "", true}, {"a\xff", "5"}});

  EXPECT_THAT(this->read_values({"a", "b", 0, first}), ElementsAre("", binary, "3"));
  EXPECT_THAT(this->read_values({"a", std::string(1, '\0')}), ElementsAre(binary, "5", "4"));
  EXPECT_THAT(this->read_values({"a"}), IsEmpty());
  EXPECT_THAT(this->read_values({"b", "a"}), IsEmpty());
  EXPECT_THAT(this->read_values({"a", "b", 1}), ElementsAre(binary));
  EXPECT_TRUE(this->read({"a", "b", 1}).value().has_more);
  EXPECT_FALSE(this->read({"a", "b", 2}).value().has_more);
  EXPECT_EQ(this->read({"a", "b", 0, first}).value().revision, second);

  EXPECT_EQ(this->read({"a", "b", 0, second + 1}).status().code(), StatusCode::kOutOfRange);
  this->backend_.compact(second);
  EXPECT_EQ(this->read({"a", "b", 0, first}).status().code(), StatusCode::kOutOfRange);
  EXPECT_THAT(this->read_values({"a", "b", 0, second}), ElementsAre(binary, "5"));
}

TYPED_TEST(EtcdContractTest, InvalidTransactionsAreRefused) {
  const auto get_code = [&](const Etcd::Transaction& transaction) {
    return this->commit(transaction).status().code();
  };
  Etcd::Transaction full;
  for (std::size_t index = 0; index < Etcd::kMaxOperationCount; ++index) {
    full.conditions.push_back({std::to_string(index)});
    full.operations.push_back({std::to_string(index), "value"});
  }
  EXPECT_EQ(get_code(full), StatusCode::kOk);
  Etcd::Transaction excess = full;
  excess.conditions.push_back({"extra"});
  EXPECT_EQ(get_code(excess), StatusCode::kInvalidArgument);
  excess = full;
  excess.operations.push_back({"extra"});
  EXPECT_EQ(get_code(excess), StatusCode::kInvalidArgument);

  EXPECT_EQ(get_code({{}, {{"key"}, {"key"}}}), StatusCode::kInvalidArgument);
  EXPECT_EQ(get_code({{}, {{"key"}, {"key", "", true}}}), StatusCode::kInvalidArgument);
  EXPECT_EQ(get_code({{}, {{""}}}), StatusCode::kInvalidArgument);
  EXPECT_EQ(get_code({{}, {{"key", std::string(Etcd::kMaxRequestSize, 'x')}}}),
            StatusCode::kInvalidArgument);
}

TYPED_TEST(EtcdContractTest, RepliesMayExceedTheRequestLimit) {
  const std::string value(Etcd::kMaxRequestSize - kKiB, 'x');
  for (const char* key : {"a", "b", "c", "d"}) this->apply({{key, value}});
  EXPECT_TRUE(this->read_values({"a", "z"}) == std::vector(4, value));
}

}  // namespace
}  // namespace bulkhead
