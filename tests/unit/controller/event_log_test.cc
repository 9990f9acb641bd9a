#include "controller/status/event_log.h"

#include <gmock/gmock.h>

#include <random>

#include "sim/sim_etcd.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Each event's `duration_ms` is its serial number.
class EventLogTest : public testing::Test {
 protected:
  EventLogTest() { replace_log(); }

  void replace_log() {
    log_.emplace(process_, etcd_, writer_);
    log_->start_loading();
  }
  void wait_until_loaded() {
    ASSERT_TRUE(world_.run_until([&] { return log_->list_events({}, {}).ok(); }, 10min));
  }
  void record_event(std::uint64_t volume_id, Duration age = Duration::zero()) {
    pb::Event event;
    event.set_volume_id(volume_id);
    event.set_duration_ms(++event_count_);
    log_->record_event(event, age);
  }
  std::vector<std::uint64_t> list_serial_numbers(std::uint64_t volume_id, std::uint32_t page_size,
                                                 std::int64_t since_unix_ms = 0) {
    std::vector<std::uint64_t> numbers;
    pb::ListEvents request;
    request.set_page_size(page_size);
    request.set_since_unix_ms(since_unix_ms);
    do {
      const pb::EventPage page = log_->list_events(VolumeId(volume_id), request).value();
      for (const auto& entry : page.entries()) numbers.push_back(entry.event().duration_ms());
      request.set_page_token(page.next_page_token());
    } while (request.page_token() != 0);
    return numbers;
  }

  sim::World world_;
  sim::EtcdCluster cluster_{world_};
  sim::Process process_{world_, {Role::kController, "a", "controller"}};
  sim::SimEtcd etcd_{process_, cluster_};
  RecordWriter writer_{process_, etcd_, {"fence", 0}, [] {}};
  std::optional<EventLog> log_;
  std::uint64_t event_count_ = 0;
};

TEST_F(EventLogTest, AgreesWithAListThroughChangesOfLeader) {
  std::mt19937 random(1);
  std::map<std::uint64_t, std::vector<std::uint64_t>> expected;
  for (int term = 0; term < 10; ++term) {
    for (std::uint64_t count = random() % 700; count > 0; --count) {
      const std::uint64_t volume_id = 1 + random() % 5;
      record_event(volume_id);
      for (const std::uint64_t key : {volume_id, std::uint64_t{0}}) {
        expected[key].insert(expected[key].begin(), event_count_);
      }
      if (random() % 50 == 0) world_.run_for(10ms);
    }
    world_.run_for(5s);
    for (const auto& [key, numbers] : expected) {
      ASSERT_EQ(list_serial_numbers(key, 1 + random() % 300), numbers);
    }
    replace_log();
  }
}

TEST_F(EventLogTest, DropsTheOldestEventsFromMemoryAndEtcd) {
  constexpr std::uint64_t kCapacity = EventLog::kBatchSize * EventLog::kMaxBatchCount;
  wait_until_loaded();
  record_event(1);
  world_.run_for(1s);
  while (event_count_ < kCapacity + EventLog::kBatchSize) record_event(2);
  EXPECT_THAT(list_serial_numbers(1, 10), testing::IsEmpty());
  world_.run_for(5min);
  replace_log();
  wait_until_loaded();
  EXPECT_THAT(list_serial_numbers(1, 10), testing::IsEmpty());
  EXPECT_EQ(list_serial_numbers(2, 1000).size(), kCapacity);
}

TEST_F(EventLogTest, SelectsByTimeAlthoughAReportIsLate) {
  wait_until_loaded();
  record_event(1);
  world_.run_for(1min);
  const std::int64_t since_unix_ms = to_milliseconds(process_.get_wall_time().time_since_epoch());
  record_event(1);
  record_event(1, 30s);
  record_event(1);
  EXPECT_THAT(list_serial_numbers(0, 1, since_unix_ms), testing::ElementsAre(4, 2));
}

TEST_F(EventLogTest, PageTokenDoesNotRevealAnotherVolume) {
  wait_until_loaded();
  record_event(1);
  record_event(1);
  pb::ListEvents request;
  request.set_page_token(log_->list_events(VolumeId(1), request)->next_page_token());
  EXPECT_EQ(log_->list_events(VolumeId(1), request)->entries_size(), 1);
  EXPECT_EQ(log_->list_events(VolumeId(2), request)->entries_size(), 0);
}

}  // namespace
}  // namespace bulkhead
