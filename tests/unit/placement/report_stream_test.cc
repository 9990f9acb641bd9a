// The encoders and decoders of reports and grants, between one node and the production Scheduler.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "common/injected_bug.h"
#include "placement/scheduler.h"
#include "protocol/grant_decoder.h"
#include "protocol/report_encoder.h"

namespace bulkhead::placement {
namespace {

using namespace std::chrono_literals;
using NodeState = std::map<PairId, PairEntries>;

pb::NodeDescription describe_node(NodeIndex index) {
  pb::NodeDescription description;
  description.mutable_member()->set_node_id(index + 1);
  description.mutable_member()->set_server_name(fmt::format("server-{}", index));
  description.set_rack(fmt::format("rack-{}", index));
  description.set_capacity_bytes(kTiB);
  description.set_bandwidth_bytes_per_second(kGiB);
  return description;
}

std::unique_ptr<Scheduler> create_scheduler(NodeIndex node_count, Time now) {
  auto scheduler = std::make_unique<Scheduler>(Policy(), 1, now);
  std::vector<pb::NodeDescription> descriptions;
  for (NodeIndex index = 0; index < node_count; ++index) {
    scheduler->add_node(descriptions.emplace_back(describe_node(index)));
  }
  scheduler->set_registered_nodes(descriptions);
  return scheduler;
}

pb::ReplicaReport make_replica(PairId id, std::uint64_t epoch) {
  pb::ReplicaReport replica;
  replica.set_volume_id(id);
  replica.set_epoch(epoch);
  replica.set_size_bytes(kGiB);
  replica.set_stored_bytes(kMiB);
  replica.set_peer_node_id(2);
  return replica;
}

int count_entries(const pb::NodeReport& report) {
  return report.degraded_replicas_size() + report.copies_size() + report.candidates_size() +
         report.inventory().replicas_size();
}

// The node with index 0, and its side of a session.
class ReportingNode {
 public:
  explicit ReportingNode(std::uint64_t stream_id) : encoder(stream_id) { encoder.enable_changes(); }

  PairEntries& change_pair(PairId id) {
    encoder.mark_changed(id);
    return state[id];
  }

  pb::NodeReport encode_report(Time now) {
    pb::NodeReport report;
    report.set_number(++number_);
    report.set_applied_grants_number(applied_grants_number);
    report.mutable_unreachable_node_ids()->Add(unreachable_ids.begin(), unreachable_ids.end());
    const auto describe_pair = [this](PairId id, ReportEncoder::Section, PairEntries& entries) {
      if (state.contains(id)) entries = state.at(id);
    };
    const auto list_pair_ids = [this] {
      std::vector<PairId> ids;
      for (const auto& [id, entries] : state) ids.push_back(id);
      return ids;
    };
    encoder.encode_report({describe_pair, list_pair_ids}, report, now);
    return report;
  }

  NodeState state;
  std::vector<std::uint64_t> unreachable_ids;
  ReportEncoder encoder;
  GrantDecoder grants;
  std::uint64_t applied_grants_number = 0;

 private:
  std::uint64_t number_ = 0;
};

// Two leaders, and connections that lose messages, end, or deliver after their successors.
class LossyZone {
 public:
  explicit LossyZone(std::uint64_t seed) : random_(seed) {
    for (auto& leader : leaders_) leader = create_scheduler(4, now_);
    begin_session();
  }

  void run_step() {
    now_ += std::chrono::milliseconds(draw(400));
    for (std::uint64_t count = draw(3); count > 0; --count) change_state();
    const std::uint64_t choice = draw(100);
    if (choice < 8) {
      begin_session();
    } else if (choice < 10) {
      leaders_.at(draw(2)) = create_scheduler(4, now_);
    } else if (choice < 11) {
      const NodeState state = node_->state;
      node_ = std::make_unique<ReportingNode>(random_() | 1);
      node_->state = state;
      begin_session();
    } else if (choice < 14 && !sessions_.back().reports.empty()) {
      sessions_.back().reports.pop_front();
    } else if (choice < 22) {
      deliver_report(sessions_.at(draw(sessions_.size())));
    } else {
      send_report();
      for (std::uint64_t count = draw(3); count > 0; --count) deliver_report(sessions_.back());
    }
  }

  // Afterwards the leader also has the inventory and all figures.
  void settle() {
    for (int index = 0; index < 30; ++index) {
      now_ += kReportInterval;
      send_report();
      while (!sessions_.back().reports.empty()) deliver_report(sessions_.back());
    }
    const Scheduler& leader = *leaders_.at(sessions_.back().leader_index);
    mismatch_count_ += list_view(leader, true) != list_state(true) ? 1 : 0;
  }

  [[nodiscard]] int get_mismatch_count() const { return mismatch_count_; }
  [[nodiscard]] int get_applied_change_count() const { return applied_change_count_; }

 private:
  static constexpr std::uint64_t kPairCount = 12;
  using Listing = std::vector<std::string>;

  struct Session {
    std::size_t leader_index = 0;
    std::deque<std::pair<pb::NodeReport, Listing>> reports;
  };

  std::uint64_t draw(std::uint64_t limit) { return random_() % limit; }

  void change_state() {
    const PairId id(1 + draw(kPairCount));
    if (draw(10) == 0) node_->unreachable_ids.assign(draw(2), 2 + draw(3));
    // Figures change without a call of mark_changed().
    if (PairEntries& entries = node_->state[id]; draw(4) == 0) {
      if (entries.replica) entries.replica->set_stored_bytes(draw(kGiB));
      if (entries.candidate) entries.candidate->set_stored_bytes(draw(kGiB));
      return;
    }
    PairEntries& entries = node_->change_pair(id);
    const auto set_entry = [&](auto& entry) {
      if (draw(3) == 0) return entry.reset();
      entry.emplace().set_volume_id(id);
      if constexpr (requires { entry->set_size_bytes(0); }) {
        entry->set_size_bytes(1 + draw(4));
      } else {
        entry->set_target_node_id(3 + draw(2));
      }
      if constexpr (requires { entry->set_peer_node_id(0); }) entry->set_peer_node_id(2);
      if constexpr (requires { entry->set_is_standby(true); }) entry->set_is_standby(draw(2) == 0);
    };
    switch (draw(6)) {
      case 0:
        return set_entry(entries.degraded_replica);
      case 1:
        return set_entry(entries.copy);
      case 2:
        return set_entry(entries.candidate);
      case 3:
        return set_entry(entries.replica);
      case 4:
        return set_entry(entries.cached_copy);
      default:
        return set_entry(entries.kept_copy);
    }
  }

  [[nodiscard]] Listing list_state(bool is_settled) const {
    Listing listing{fmt::format("unreachable {}", fmt::join(node_->unreachable_ids, " "))};
    std::uint64_t standby_bytes = 0;
    for (const auto& [id, entries] : node_->state) {
      const auto add_line = [&, id = id](const char* list, std::uint64_t value) {
        listing.push_back(fmt::format("{} {} {}", id, list, value));
      };
      if (entries.degraded_replica) add_line("degraded", entries.degraded_replica->size_bytes());
      if (entries.copy) add_line("copy", entries.copy->target_node_id());
      if (entries.candidate) add_line("candidate", entries.candidate->size_bytes());
      if (entries.candidate && entries.candidate->is_standby())
        standby_bytes += entries.candidate->size_bytes();
      if (!is_settled) continue;
      if (entries.candidate) add_line("candidate bytes", entries.candidate->stored_bytes());
      if (entries.replica) add_line("replica", entries.replica->size_bytes());
      if (entries.replica) add_line("replica bytes", entries.replica->stored_bytes());
      if (entries.cached_copy) add_line("cached", entries.cached_copy->size_bytes());
      if (entries.kept_copy) add_line("kept", entries.kept_copy->size_bytes());
    }
    listing.push_back(fmt::format("standbys {}", standby_bytes));
    return listing;
  }

  static Listing list_view(const Scheduler& leader, bool is_settled) {
    const Node& node = leader.get_zone().get_node(0);
    std::vector<NodeId> unreachable_ids;
    for (const NodeIndex index : node.unreachable_nodes)
      unreachable_ids.push_back(leader.get_zone().get_node(index).id);
    Listing listing{fmt::format("unreachable {}", fmt::join(unreachable_ids, " "))};
    for (PairId id(1); id <= kPairCount; id = PairId(id + 1)) {
      const auto add_line = [&](const char* list, std::uint64_t value) {
        listing.push_back(fmt::format("{} {} {}", id, list, value));
      };
      if (const auto* degraded = leader.get_tracker().find_degraded_replica(0, id)) {
        add_line("degraded", degraded->size_bytes());
      }
      if (const auto* copy = leader.get_tracker().find_copy(0, id))
        add_line("copy", copy->target_node_id());
      const Candidate* candidate = node.find_candidate(id);
      if (candidate != nullptr) add_line("candidate", candidate->size_bytes);
      if (!is_settled) continue;
      if (candidate != nullptr) add_line("candidate bytes", candidate->stored_bytes);
      if (const ReportedReplica* replica = node.find_replica(id)) {
        add_line("replica", replica->size_bytes);
        add_line("replica bytes", replica->stored_bytes);
      }
      if (const auto* copy = find_by_pair_id(node.cached_copies, id))
        add_line("cached", copy->size_bytes);
      if (const auto* copy = find_by_pair_id(node.kept_copies, id))
        add_line("kept", copy->size_bytes);
    }
    listing.push_back(fmt::format("standbys {}", node.space.get_standby_bytes()));
    return listing;
  }

  void begin_session() {
    if (sessions_.size() == 3) sessions_.pop_front();
    sessions_.push_back({.leader_index = draw(4) / 3});
    node_->encoder.begin_session(/*is_with_controller=*/false);
  }

  void send_report() {
    sessions_.back().reports.emplace_back(node_->encode_report(now_), list_state(false));
  }

  void deliver_report(Session& session) {
    if (session.reports.empty()) return;
    const auto [report, listing] = std::move(session.reports.front());
    session.reports.pop_front();
    Scheduler& leader = *leaders_.at(session.leader_index);
    leader.handle_report(0, report, now_);
    leader.advance(now_);
    const pb::Grants grants = leader.issue_grants(0, report.number(), now_);
    if (grants.acknowledged_report_number() == report.number()) {
      mismatch_count_ += list_view(leader, false) != listing ? 1 : 0;
      applied_change_count_ += report.has_changes() ? 1 : 0;
    }
    if (&session == &sessions_.back() && draw(3) != 0) node_->encoder.apply_grants(grants);
  }

  std::mt19937_64 random_;
  Time now_{1000s};
  std::unique_ptr<ReportingNode> node_ = std::make_unique<ReportingNode>(1);
  std::array<std::unique_ptr<Scheduler>, 2> leaders_;
  std::deque<Session> sessions_;
  int mismatch_count_ = 0;
  int applied_change_count_ = 0;
};

// Returns the number of seeds in which a leader's lists differed from the node's.
int count_failing_seeds(std::uint64_t seed_count) {
  int failure_count = 0;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    LossyZone zone(seed);
    for (int step = 0; step < 300; ++step) zone.run_step();
    zone.settle();
    EXPECT_GT(zone.get_applied_change_count(), 20) << "seed " << seed;
    failure_count += zone.get_mismatch_count() > 0 ? 1 : 0;
  }
  return failure_count;
}

TEST(ReportStreamPropertyTest, LeaderHasTheStateOfTheNodeAfterAnyLossOrReconnection) {
  EXPECT_EQ(count_failing_seeds(200), 0);
}

TEST(ReportStreamPropertyTest, InjectedBugsAreFound) {
  for (const char* bug : {"ignore_report_gap", "drop_unacknowledged_changes"}) {
    set_injected_bugs(bug);
    EXPECT_GT(count_failing_seeds(10), 0) << bug;
  }
  set_injected_bugs("");
}

// Node 0 reports through the encoder, its peer 1 is down, and nodes 2 and 3 can be targets.
class ReportStreamTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kPairCount = 1000;

  void SetUp() override {
    for (PairId id(1); id <= kPairCount; id = PairId(id + 1)) {
      node_.change_pair(id).replica = make_replica(id, 1);
    }
    run_for(2s);
    entry_count_ = 0;
  }

  void degrade_pair(PairId id) {
    pb::ReplicaReport& replica =
        node_.change_pair(id).degraded_replica.emplace(make_replica(id, 1));
    replica.set_has_waiting_writer(true);
  }

  void reconnect() {
    scheduler_->add_node(describe_node(0));
    node_.encoder.begin_session(/*is_with_controller=*/false);
    is_connected_ = true;
  }

  void disconnect() {
    scheduler_->handle_disconnect(0, now_);
    is_connected_ = false;
  }

  void run_for(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 100ms) {
      for (const NodeIndex index : {2, 3}) scheduler_->handle_report(index, {}, now_);
      if (!is_connected_) {
        scheduler_->advance(now_);
        continue;
      }
      const pb::NodeReport report = node_.encode_report(now_);
      entry_count_ += count_entries(report);
      scheduler_->handle_report(0, report, now_);
      scheduler_->advance(now_);
      const pb::Grants grants = scheduler_->issue_grants(0, report.number(), now_);
      grant_count_ += grants.copies_size();
      const auto difference = node_.grants.apply_grants(grants);
      ASSERT_TRUE(difference);
      for (const PairId id : difference->pair_ids) follow_grant(id);
      node_.applied_grants_number = grants.number();
      node_.encoder.apply_grants(grants);
    }
  }

  void follow_grant(PairId id) {
    std::optional<pb::CopyReport>& copy = node_.change_pair(id).copy;
    const auto grant = node_.grants.get_copy_grants().find(id);
    if (grant == node_.grants.get_copy_grants().end()) return copy.reset();
    copy.emplace().set_volume_id(id);
    copy->set_target_node_id(grant->second.target().node_id());
    copy->set_remaining_bytes(kMiB);
  }

  [[nodiscard]] std::uint64_t get_degraded_count() const {
    return scheduler_->get_queue().get_demand().degraded_count;
  }

  Time now_{1000s};
  std::unique_ptr<Scheduler> scheduler_ = create_scheduler(4, now_);
  ReportingNode node_{1};
  bool is_connected_ = true;
  int entry_count_ = 0;
  int grant_count_ = 0;
};

TEST_F(ReportStreamTest, IdleNodeSendsNoEntry) {
  EXPECT_EQ(scheduler_->get_zone().get_node(0).replicas.size(), kPairCount);
  run_for(20s);
  EXPECT_EQ(entry_count_, 0);
}

TEST_F(ReportStreamTest, EachDegradedReplicaAndEachGrantIsSentOnce) {
  for (PairId id(1); id <= 20; id = PairId(id + 1)) {
    degrade_pair(id);
    run_for(200ms);
  }
  run_for(5s);
  EXPECT_EQ(get_degraded_count(), 20);
  EXPECT_EQ(node_.grants.get_copy_grants().size(), 20);
  EXPECT_EQ(grant_count_, 20);
  EXPECT_EQ(entry_count_, 2 * 20);  // The replica and its copy.

  node_.change_pair(PairId(5)).degraded_replica.reset();
  run_for(1s);
  EXPECT_EQ(node_.grants.get_copy_grants().size(), 19);
  EXPECT_FALSE(node_.grants.get_copy_grants().contains(PairId(5)));
}

TEST_F(ReportStreamTest, StandbyThatBecomesACachedCopyIsNeverUnknown) {
  const PairId id(kPairCount + 1);
  node_.change_pair(id).candidate.emplace().set_volume_id(id);
  // The inventory that reports this change delays the next one.
  node_.change_pair(PairId(1)).replica->set_epoch(2);
  run_for(200ms);
  node_.change_pair(id) = {};
  node_.change_pair(id).cached_copy.emplace().set_volume_id(id);
  run_for(100ms);
  const Node& node = scheduler_->get_zone().get_node(0);
  EXPECT_EQ(node.find_candidate(id), nullptr);
  EXPECT_NE(node.find_copy(id), nullptr);
}

TEST_F(ReportStreamTest, EndedSessionKeepsItsTasksAndLosesItsGrants) {
  degrade_pair(PairId(1));
  run_for(1s);
  const Time degraded_at = scheduler_->get_queue().find_task(PairId(1))->degraded_at;
  EXPECT_GT(scheduler_->get_ledger().get_granted_rate(), 0);
  disconnect();
  run_for(3s);
  EXPECT_EQ(get_degraded_count(), 1);
  EXPECT_EQ(scheduler_->get_ledger().get_granted_rate(), 0);

  entry_count_ = 0;
  reconnect();
  run_for(2s);
  EXPECT_EQ(scheduler_->get_queue().find_task(PairId(1))->degraded_at, degraded_at);
  EXPECT_EQ(node_.grants.get_copy_grants().size(), 1);
  EXPECT_LE(entry_count_, 1);  // The new copy.
}

TEST_F(ReportStreamTest, TasksOfALongSilentNodeEndAndReturnWithoutAFullReport) {
  degrade_pair(PairId(1));
  run_for(1s);
  disconnect();
  run_for(10s);
  EXPECT_EQ(get_degraded_count(), 0);

  entry_count_ = 0;
  reconnect();
  run_for(2s);
  EXPECT_EQ(get_degraded_count(), 1);
  EXPECT_LE(entry_count_, 1);
}

TEST_F(ReportStreamTest, NewLeaderGetsOneFullReport) {
  degrade_pair(PairId(1));
  run_for(1s);
  entry_count_ = 0;
  scheduler_ = create_scheduler(4, now_);
  reconnect();
  run_for(1s);
  EXPECT_EQ(get_degraded_count(), 1);
  EXPECT_EQ(scheduler_->get_zone().get_node(0).replicas.size(), kPairCount);
  EXPECT_EQ(entry_count_, kPairCount + 1);
}

TEST_F(ReportStreamTest, InventoryChangesWaitInAStormButArriveInTime) {
  const auto get_epoch = [&] { return scheduler_->get_zone().get_node(0).replicas.back().epoch; };
  for (PairId id(1); id <= 100; id = PairId(id + 1)) degrade_pair(id);
  std::uint64_t epoch = 1;
  int change_count = 0;
  for (Time changed_at = now_, end = now_ + 12s; now_ < end; run_for(100ms)) {
    ASSERT_LT(now_ - changed_at, kInventoryTimeout - kReportTimeout);
    if (get_epoch() != epoch) continue;
    node_.change_pair(PairId(kPairCount)).replica->set_epoch(++epoch);
    changed_at = now_;
    ++change_count;
  }
  EXPECT_LE(change_count, 5);
}

TEST_F(ReportStreamTest, FullReportOfAStandbyShortensAWaitingTask) {
  Settings settings;
  settings.is_paused = true;
  scheduler_->set_settings(settings, now_);
  degrade_pair(PairId(1));
  run_for(1s);
  const Task& task = *scheduler_->get_queue().find_task(PairId(1));
  ASSERT_EQ(task.missing_bytes, kMiB);

  pb::NodeReport report;
  report.set_is_full(true);
  pb::CandidateReport& standby = *report.add_candidates();
  standby.set_volume_id(1);
  standby.set_stored_bytes(kMiB);
  standby.set_watermark(1);
  scheduler_->handle_report(2, report, now_);
  EXPECT_EQ(task.missing_bytes, 0);
}

TEST_F(ReportStreamTest, FiguresOfALargeInventoryAreSpreadOverReports) {
  for (auto& [id, entries] : node_.state) entries.replica->set_write_count(10);
  int largest_count = 0;
  for (int index = 0; index < 70; ++index) {
    const int previous_count = entry_count_;
    run_for(100ms);
    largest_count = std::max(largest_count, entry_count_ - previous_count);
  }
  EXPECT_EQ(entry_count_, kPairCount);
  EXPECT_LT(largest_count, kPairCount);
  for (const ReportedReplica& replica : scheduler_->get_zone().get_node(0).replicas) {
    ASSERT_GT(replica.writes_per_second, 1);
  }
  run_for(7s);
  EXPECT_EQ(scheduler_->get_zone().get_node(0).replicas.front().writes_per_second, 0);
}

TEST(GrantDecoderTest, ChangesToALostMessageAreRefused) {
  GrantDecoder decoder;
  pb::Grants grants;
  grants.set_number(5);
  grants.add_copies()->set_volume_id(1);
  ASSERT_TRUE(decoder.apply_grants(grants));
  grants.set_number(7);
  grants.mutable_changes()->set_base_number(6);
  grants.mutable_copies(0)->set_volume_id(2);
  EXPECT_FALSE(decoder.apply_grants(grants));
  EXPECT_EQ(decoder.get_copy_grants().size(), 1);
}

TEST(ReportSequencerTest, FullReportsAreRequestedFromAFewNodesAtATime) {
  constexpr NodeIndex kNodeCount = 3 * ReportSequencer::kMaxRequestCount;
  ReportSequencer sequencer;
  pb::NodeReport report;
  report.set_stream_id(1);
  report.set_number(8);
  report.mutable_changes()->set_base_number(7);
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    EXPECT_FALSE(sequencer.accept_report(node, report));
  }
  const Time now{1000s};
  EXPECT_EQ(sequencer.request_full_reports(now).size(), ReportSequencer::kMaxRequestCount);
  EXPECT_TRUE(sequencer.request_full_reports(now).empty());
  pb::Grants grants;
  sequencer.fill_grants(kNodeCount - 1, grants);
  EXPECT_EQ(grants.baseless_report_number(), 0);

  report.clear_changes();
  report.set_is_full(true);
  EXPECT_TRUE(sequencer.accept_report(0, report));
  EXPECT_EQ(sequencer.request_full_reports(now).size(), 1);
  // The others never answer.
  EXPECT_EQ(sequencer.request_full_reports(now + 1s).size(), ReportSequencer::kMaxRequestCount);
}

// A leader of feature level 3 acknowledges no report, and would take changes for whole lists.
TEST(ReportEncoderTest, FiguresAreSpreadOverTheLeadersInterval) {
  ReportingNode node(1);
  for (PairId id(1); id <= 400; id = PairId(id + 1))
    node.change_pair(id).replica = make_replica(id, 1);
  Time now{1000s};
  pb::Grants grants;
  grants.set_baseless_report_number(node.encode_report(now).number());
  grants.set_figure_interval_ms(100'000);
  node.encoder.apply_grants(grants);
  ASSERT_TRUE(node.encode_report(now).is_full());
  for (auto& [id, entries] : node.state) entries.replica->set_stored_bytes(2 * kMiB);
  int total_count = 0;
  for (const Time end = now + 202s; now < end; now += kReportInterval) {
    const int count = count_entries(node.encode_report(now));
    ASSERT_LE(count, 5);
    total_count += count;
  }
  EXPECT_EQ(total_count, 400);
}

TEST(ReportEncoderTest, ListsStayWholeForALeaderThatTakesNoChanges) {
  ReportingNode node(1);
  for (const PairId id : {PairId(1), PairId(2)}) {
    node.change_pair(id) = {.degraded_replica = make_replica(id, 1),
                            .replica = make_replica(id, 1)};
  }
  Time now{1000s};
  EXPECT_FALSE(node.encode_report(now).has_inventory());
  pb::Grants grants;
  grants.set_has_degraded_list(true);
  EXPECT_FALSE(node.encoder.apply_grants(grants));
  pb::NodeReport report = node.encode_report(now);
  EXPECT_TRUE(report.is_degraded_list_omitted());
  EXPECT_EQ(report.inventory().replicas_size(), 2);

  node.change_pair(PairId(1)) = {.degraded_replica = make_replica(PairId(1), 2),
                                 .replica = make_replica(PairId(1), 2)};
  now += 1s;
  report = node.encode_report(now);
  EXPECT_FALSE(report.has_changes());
  EXPECT_EQ(report.degraded_replicas_size(), 2);
  EXPECT_EQ(report.inventory().replicas_size(), 2);
  EXPECT_EQ(count_entries(node.encode_report(now + 1min)), 0);
}

}  // namespace
}  // namespace bulkhead::placement
