#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string>

#include "sim/system/etcd_restorer.h"
#include "tests/unit/simulator/workload_fixture.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

// A read returns an unacknowledged write from a cutover's candidate. Then etcd and the candidate
// are lost, and the rebuild commits the earlier pair, of which only the source has that write.
class LostCutoverTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(write_only_to_mirror());
    ASSERT_NO_FATAL_FAILURE(read_from_candidate());
    ASSERT_NO_FATAL_FAILURE(rebuild_without_candidate());
  }

  void write_only_to_mirror() {
    ASSERT_TRUE(world_.run_until([&] { return tenant_.is_drained(); }, 1min));
    tenant_.write_every_chunk();
    tenant_.begin_drain();
    world_.run_for(1s);
    removed_ = get_members()[0];
    source_ = get_members()[1];
    // The primary logs no write without the mirror's confirmation.
    world_.get_fabric().block_link(source_->get_name(), removed_->get_name());
    tenant_.get_guest().set_active(true);
    tenant_.write_every_chunk();
    tenant_.get_guest().set_active(false);
    world_.run_for(20ms);
    isolate_server(*removed_);
    tenant_.get_guest().close();
    ASSERT_GT(get_last_sequence(*source_), get_last_sequence(*removed_));
  }

  void read_from_candidate() {
    tenant_.get_guest().reopen(fixture_.workload.agents.front());
    tenant_.get_guest().read_whole_volume();
    ASSERT_TRUE(world_.run_until([&] { return !is_member(*removed_); }, 10min));
    isolate_server(*source_);
    candidate_ = get_members()[1];
    ASSERT_NO_FATAL_FAILURE(read_volume());
  }

  void rebuild_without_candidate() {
    candidate_->mark_damaged();
    candidate_->set_disabled(true);
    candidate_->power_off();
    restorer_.emplace(fixture_.workload, *candidate_);
    ASSERT_TRUE(restorer_->erase_etcd());
    for (const ServerHost* server : {source_, removed_})
      world_.get_fabric().reset_connections(server->get_name());
    world_.get_fabric().heal();
    fixture_.zone.start();
    ASSERT_TRUE(world_.run_until([&] { return is_member(*removed_); }, 1min));
    ASSERT_EQ(get_members()[0], source_);
    ASSERT_EQ(get_violated_check(), "");
  }

  void read_volume() {
    Guest& guest = tenant_.get_guest();
    guest.read_whole_volume();
    ASSERT_TRUE(world_.run_until([&] { return guest.get_pending_count() == 0; }, 10min));
  }

  void isolate_server(const ServerHost& server) {
    world_.get_fabric().set_isolated(server.get_name(), true);
  }
  [[nodiscard]] std::array<ServerHost*, 2> get_members() const {
    return fixture_.zone.get_members(fixture_.get_record(tenant_.get_volume_id()));
  }
  [[nodiscard]] bool is_member(const ServerHost& server) const {
    return std::ranges::count(get_members(), &server) > 0;
  }
  [[nodiscard]] std::uint64_t get_last_sequence(const ServerHost& server) const {
    const Store& store = *server.list_shards().front()->get_store();
    return store.find_replica(PairId(tenant_.get_volume_id()))->last_sequence;
  }
  [[nodiscard]] std::string get_violated_check() const {
    return fixture_.verdict.get_violation().value_or(Violation()).check;
  }

  WorkloadFixture fixture_{1, {}, kIdleProfile};
  World& world_ = fixture_.world;
  Tenant tenant_{fixture_.workload, "tenant"};
  std::optional<EtcdRestorer> restorer_;
  ServerHost* removed_ = nullptr;
  ServerHost* source_ = nullptr;
  ServerHost* candidate_ = nullptr;
};

TEST_F(LostCutoverTest, RejoinDeliversTheWriteThatAReadHasReturned) {
  world_.run_for(5s);
  isolate_server(*source_);
  read_volume();
  EXPECT_EQ(get_violated_check(), "");
}

TEST_F(LostCutoverTest, RemovedMemberWaitsForASourceThatFailsBeforeTheRejoin) {
  isolate_server(*source_);
  tenant_.get_guest().read_whole_volume();
  world_.run_for(10min);
  ASSERT_EQ(get_violated_check(), "");
  EXPECT_GT(tenant_.get_guest().get_pending_count(), 0);

  world_.get_fabric().heal();
  read_volume();
  EXPECT_EQ(get_violated_check(), "");
}

}  // namespace
}  // namespace bulkhead::sim
