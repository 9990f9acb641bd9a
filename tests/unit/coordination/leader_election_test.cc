#include "coordination/leader_election.h"

#include <gtest/gtest.h>

#include "coordination/fresh_etcd.h"
#include "sim/sim_etcd.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

struct Candidate {
  Candidate(sim::World& world, sim::EtcdCluster& cluster, const std::string& name)
      : process(world, {Role::kController, "a", name}),
        etcd(process, cluster),
        election(process, etcd, "election/", name, {[this] { ++term_count; }, [] {}}) {}

  sim::Process process;
  sim::SimEtcd etcd;
  int term_count = 0;
  LeaderElection election;
};

class LeaderElectionTest : public testing::Test {
 protected:
  LeaderElectionTest() {
    world_.run_for(1s);
    standby_.emplace(world_, cluster_, "second");
    world_.run_for(1s);
  }

  Duration measure_takeover() {
    const Duration start = world_.get_time();
    EXPECT_TRUE(world_.run_until([&] { return standby_->election.is_leader(); }));
    return world_.get_time() - start;
  }

  bool holds_fence(const Etcd::Condition& fence) {
    return cluster_.commit({.conditions = {fence}})->succeeded;
  }

  sim::World world_;
  sim::EtcdCluster cluster_{world_};
  Candidate leader_{world_, cluster_, "first"};
  std::optional<Candidate> standby_;
};

TEST_F(LeaderElectionTest, StandbyTakesOverWithinTwoSecondsOfACrash) {
  const Etcd::Condition fence = leader_.election.get_fence();
  EXPECT_TRUE(holds_fence(fence));
  leader_.process.crash();
  EXPECT_LT(measure_takeover(), 2s);
  EXPECT_FALSE(holds_fence(fence));
  EXPECT_TRUE(holds_fence(standby_->election.get_fence()));
}

TEST_F(LeaderElectionTest, CleanStopHandsOverAtTheNextPoll) {
  leader_.election.stop([] {});
  EXPECT_LT(measure_takeover(), LeaderElection::kPollInterval + 20ms);
}

TEST_F(LeaderElectionTest, RestartedLeaderDoesNotWaitForItsPreviousTerm) {
  leader_.process.crash();
  const Candidate restarted(world_, cluster_, "first");
  world_.run_for(50ms);
  EXPECT_TRUE(restarted.election.is_leader());
}

TEST_F(LeaderElectionTest, LeaderBelowTheFeatureLevelIsReplacedWhileItRenews) {
  leader_.process.crash();
  const auto renew_for = [this](Duration duration) {
    for (Duration elapsed{}; elapsed < duration && !standby_->election.is_leader();
         elapsed += 500ms) {
      ASSERT_TRUE(cluster_.commit({.operations = {{"election/leader", "old/1"}}}).ok());
      world_.run_for(500ms);
    }
  };
  renew_for(5s);
  EXPECT_FALSE(standby_->election.is_leader());
  standby_->election.set_feature_level(kOldestFeatureLevel);
  renew_for(1s);
  EXPECT_TRUE(standby_->election.is_leader());
}

TEST_F(LeaderElectionTest, ProgramBelowTheFeatureLevelDoesNotCampaign) {
  standby_->election.set_feature_level(to_feature_level(to_number(kNewestFeatureLevel) + 1));
  leader_.process.crash();
  world_.run_for(10s);
  EXPECT_EQ(standby_->term_count, 0);
}

TEST_F(LeaderElectionTest, NobodyCampaignsInAZoneBelowTheOldestLevel) {
  standby_->election.set_feature_level(FeatureLevel::kLevel2);
  leader_.process.crash();
  world_.run_for(10s);
  EXPECT_EQ(standby_->term_count, 0);
}

TEST_F(LeaderElectionTest, DeposedLeaderGetsNoConfirmation) {
  leader_.process.pause();
  measure_takeover();
  bool was_confirmed = false;
  leader_.election.confirm_leadership([&](bool is_confirmed) { was_confirmed = is_confirmed; });
  leader_.process.resume();
  world_.run_for(3s);
  EXPECT_FALSE(was_confirmed);
  EXPECT_FALSE(leader_.election.is_leader());
}

TEST_F(LeaderElectionTest, StaleMemberConfirmsNoDeposedLeader) {
  cluster_.get_options().stale_member = {.client = world_.get_fabric().get_host("first"),
                                         .revision = cluster_.get_revision(),
                                         .loses_transactions = true};
  measure_takeover();
  std::optional<bool> outcome;
  leader_.election.confirm_leadership([&](bool is_confirmed) { outcome = is_confirmed; });
  world_.run_for(5s);
  EXPECT_EQ(outcome, false);
}

TEST_F(LeaderElectionTest, ConfirmationSurvivesALostProposalAndAddsNoRevision) {
  standby_->process.crash();
  const std::int64_t revision = cluster_.get_revision();
  cluster_.get_options().lost_request_probability = 1;
  int confirmed_count = 0;
  const auto confirm = [&] {
    leader_.election.confirm_leadership(
        [&](bool is_confirmed) { confirmed_count += is_confirmed; });
  };
  confirm();
  world_.run_for(100ms);
  cluster_.get_options().lost_request_probability = 0;
  world_.run_for(200ms);
  EXPECT_EQ(confirmed_count, 1);
  for (int count = 0; count < 20; ++count) {
    confirm();
    world_.run_for(10ms);
  }
  EXPECT_EQ(confirmed_count, 21);
  EXPECT_LE(cluster_.get_revision() - revision, 1);  // A renewal.
}

TEST_F(LeaderElectionTest, FreshEtcdRefusesAStaleRead) {
  cluster_.get_options().stale_member = {.client = world_.get_fabric().get_host("second"),
                                         .revision = cluster_.get_revision() - 1};
  FreshEtcd etcd(standby_->etcd);
  etcd.set_minimum_revision(cluster_.get_revision());
  Status status;
  etcd.read_range({"key"}, 1s, [&](const auto& reply) { status = reply.status(); });
  world_.run_for(100ms);
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
}

TEST_F(LeaderElectionTest, ConfirmationsShareTransactionsThatBeginAfterThem) {
  const std::uint64_t request_count = cluster_.get_request_count();
  int confirmed_count = 0;
  for (int index = 0; index < 1000; ++index) {
    leader_.election.confirm_leadership(
        [&](bool is_confirmed) { confirmed_count += is_confirmed; });
  }
  ASSERT_TRUE(world_.run_until([&] { return confirmed_count > 0; }));
  EXPECT_EQ(confirmed_count, 1);
  ASSERT_TRUE(world_.run_until([&] { return confirmed_count == 1000; }));
  EXPECT_LE(cluster_.get_request_count() - request_count, 4);
}

TEST_F(LeaderElectionTest, EtcdOutageOrSlownessChangesNoLeader) {
  cluster_.get_options().is_available = false;
  world_.run_for(30s);
  EXPECT_FALSE(leader_.election.is_active_leader());
  cluster_.get_options().is_available = true;
  cluster_.get_options().latency = {100ms, 900ms};
  world_.run_for(60s);
  EXPECT_EQ(leader_.term_count, 1);
  EXPECT_EQ(standby_->term_count, 0);
}

TEST_F(LeaderElectionTest, CampaignWhoseReplyIsLostStillWins) {
  leader_.process.crash();
  bool has_campaigned = false;
  cluster_.set_observer([&](const Etcd::Transaction&) {
    if (!std::exchange(has_campaigned, true)) world_.get_fabric().block_link("etcd", "second");
  });
  world_.run_for(5s);
  ASSERT_TRUE(has_campaigned);
  ASSERT_FALSE(standby_->election.is_leader());
  world_.get_fabric().heal();
  measure_takeover();
  EXPECT_TRUE(holds_fence(standby_->election.get_fence()));
}

class LaggingLeaderTest : public LeaderElectionTest {
 protected:
  LaggingLeaderTest() {
    for (const Duration pause : {1000ms, 2500ms, 5000ms}) {
      leader_.process.pause();
      world_.run_for(pause);
      leader_.process.resume();
      world_.run_for(100ms);
    }
  }
};

TEST_F(LaggingLeaderTest, KeepsItsTerm) { EXPECT_EQ(standby_->term_count, 0); }

TEST_F(LaggingLeaderTest, IsReplacedOnceItIsStuck) {
  leader_.process.pause();
  EXPECT_LT(measure_takeover(), 8500ms);
}

TEST_F(LaggingLeaderTest, IsReplacedIfItHardlyRuns) {
  for (int count = 0; count < 3; ++count) {
    leader_.process.pause();
    world_.run_for(4s);
    leader_.process.resume();
    world_.run_for(50ms);
  }
  EXPECT_EQ(standby_->term_count, 1);
}

TEST_F(LaggingLeaderTest, SuccessorGetsAnExtensionOfItsOwn) {
  leader_.process.crash();
  const auto renew_term = [this](const char* term_id) {
    ASSERT_TRUE(cluster_
                    .commit({.operations = {{"election/leader", term_id},
                                            {"election/leader/extension", "6400"}}})
                    .ok());
  };
  for (int count = 0; count < 2; ++count) {
    renew_term("third/1@3");
    world_.run_for(4s);
  }
  EXPECT_EQ(standby_->term_count, 0);
}

TEST_F(LaggingLeaderTest, IsReplacedPromptlyAfterItHasRecovered) {
  world_.run_for(11s);
  leader_.process.crash();
  EXPECT_LT(measure_takeover(), 2s);
}

}  // namespace
}  // namespace bulkhead
