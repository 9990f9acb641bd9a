#include "io/address_cache.h"

#include <atomic>
#include <semaphore>

#include "tests/unit/io/loop_test_base.h"

namespace bulkhead {
namespace {

// Each lookup blocks until answer_lookup(). An empty answer is a failure.
class AddressCacheTest : public LoopTestBase {
 protected:
  struct Nameserver {
    std::counting_semaphore<> answer_count{0};
    std::string answer;
    std::atomic<int> started_count = 0;
    std::atomic<int> finished_count = 0;
  };

  void TearDown() override { nameserver_->answer_count.release(); }

  void answer_lookup(const std::string& answer) {
    const int finished_count = nameserver_->finished_count;
    nameserver_->answer = answer;
    nameserver_->answer_count.release();
    ASSERT_TRUE(run_until([&] { return nameserver_->finished_count > finished_count; }));
  }

  // Returns "host:port", or the error.
  std::string resolve_host(std::uint16_t port) {
    const auto result = std::make_shared<std::string>();
    cache_->resolve_address(*loop_, {"server", port}, [result](const auto& addresses) {
      *result = addresses.ok() ? addresses->front().format() : get_message(addresses.status());
    });
    EXPECT_TRUE(run_until([&] { return !result->empty(); }));
    return *result;
  }

  std::shared_ptr<Nameserver> nameserver_ = std::make_shared<Nameserver>();
  std::shared_ptr<AddressCache> cache_ = std::make_shared<AddressCache>(
      [nameserver = nameserver_](const std::string&) -> AddressCache::Addresses {
        ++nameserver->started_count;
        nameserver->answer_count.acquire();
        const std::string answer = nameserver->answer;
        ++nameserver->finished_count;
        if (answer.empty()) return absl::UnavailableError("no answer");
        return resolve_address({answer, 0}, true);
      },
      Duration::zero());
};

TEST_F(AddressCacheTest, UsesTheLastAddressForAnyPortWhileDnsIsSilentOrFailing) {
  cache_->refresh_host("server");
  answer_lookup("127.0.0.1");
  for (int count = 0; count < 10; ++count) EXPECT_EQ(resolve_host(7000), "127.0.0.1:7000");
  EXPECT_LE(nameserver_->started_count, 2);
  answer_lookup("");
  EXPECT_TRUE(run_until([&] {
    EXPECT_EQ(resolve_host(7100), "127.0.0.1:7100");
    return nameserver_->started_count == 3;
  }));
}

TEST_F(AddressCacheTest, LearnsANewAddressInTheBackground) {
  cache_->refresh_host("server");
  answer_lookup("127.0.0.1");
  EXPECT_TRUE(run_until(
      [&] { return resolve_host(1) == "127.0.0.1:1" && nameserver_->started_count == 2; }));
  answer_lookup("::1");
  EXPECT_TRUE(run_until([&] { return resolve_host(1) == "[::1]:1"; }));
}

TEST_F(AddressCacheTest, ReportsTheFailureOfAFirstLookup) {
  nameserver_->answer_count.release();
  EXPECT_EQ(resolve_host(1), "no answer");
}

}  // namespace
}  // namespace bulkhead
