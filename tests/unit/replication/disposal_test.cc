#include "replication/disposal.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace bulkhead {
namespace {

using Cause = DisposalFacts::Cause;
using Kind = DisposalFacts::Kind;

PairHistory add_cutover(PairHistory history, std::uint64_t epoch, std::uint64_t last_sequence,
                        bool has_proof, std::uint64_t source_node_id = 1) {
  pb::Cutover cutover;
  cutover.set_epoch(epoch);
  cutover.set_source_node_id(source_node_id);
  cutover.set_last_sequence(last_sequence);
  cutover.set_has_proof(has_proof);
  history.append_cutover(cutover);
  return history;
}

// A former member of the first pair with writes 1 to 12, of which 10 are committed.
DisposalFacts make_facts(const PairHistory& members_history) {
  const MemberReport report{.position = {members_history, Sequence(100), Sequence(100)},
                            .is_usable = true};
  return {.kind = Kind::kFormerMember,
          .position = {PairHistory(), Sequence(12), Sequence(10)},
          .primary = report,
          .mirror = report};
}

TEST(AncestryTest, OnlyAReplicaThatACutoverRemovedSuppliesBlocksAfterAPromotion) {
  const PairHistory second_pair = add_cutover({}, 2, 10, true);
  const PairHistory promoted =
      PairHistory::create_promoted(7, NodeId(1), Sequence(20), second_pair);
  const auto descent = promoted.find_block_descent(PairHistory());
  ASSERT_TRUE(descent);
  EXPECT_EQ(descent->shared_sequence, Sequence(10));
  EXPECT_EQ(decide_disposal(make_facts(promoted)), Disposal::kKeepOtherHistory);
  EXPECT_FALSE(promoted.find_block_descent(second_pair));
  EXPECT_FALSE(promoted.find_block_descent(add_cutover(second_pair, 4, 15, true)));
  EXPECT_FALSE(promoted.find_block_descent(
      PairHistory::create_promoted(5, NodeId(2), Sequence(10), second_pair)));
}

TEST(AncestryTest, CountsAgainstTheLimitOfCutovers) {
  PairHistory history =
      PairHistory::create_promoted(7, NodeId(1), Sequence(20), add_cutover({}, 2, 10, true));
  for (int count = 2; count < 2 * PairHistory::kMaxCutoverCount; ++count) {
    const pb::CutoverList& list = history.get_list();
    EXPECT_EQ(list.cutovers_size() + list.ancestry().cutovers_size(),
              std::min(count, PairHistory::kMaxCutoverCount));
    EXPECT_EQ(history.find_block_descent(PairHistory()).has_value(),
              count <= PairHistory::kMaxCutoverCount);
    history = add_cutover(history, 10 + count, 20, true);
  }
}

TEST(DisposalTest, UnusedCopyIsKeptWhileAMemberLacksBlocks) {
  DisposalFacts facts = make_facts(PairHistory());
  facts.is_unused_copy = true;
  EXPECT_EQ(decide_disposal(facts), Disposal::kDelete);
  facts.mirror->has_missing_blocks = true;
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepMissingBlocks);
}

TEST(DisposalTest, UncommittedWritesNeedProof) {
  EXPECT_EQ(decide_disposal(make_facts(add_cutover({}, 2, 10, true))), Disposal::kDelete);
  EXPECT_EQ(decide_disposal(make_facts(add_cutover({}, 2, 12, false))), Disposal::kDelete);
  DisposalFacts facts = make_facts(add_cutover({}, 2, 11, false));
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepLaterWrites);
  facts.is_commit_exact = true;
  EXPECT_EQ(decide_disposal(facts), Disposal::kDelete);
}

TEST(DisposalTest, NoProofOutweighsACommittedWrite) {
  EXPECT_EQ(decide_disposal(make_facts(add_cutover({}, 2, 9, true))), Disposal::kKeepLaterWrites);
}

TEST(DisposalTest, OnlyTheProofOfTheRemovingCutoverCounts) {
  EXPECT_EQ(decide_disposal(make_facts(add_cutover(add_cutover({}, 2, 10, false), 3, 50, true))),
            Disposal::kKeepLaterWrites);
  EXPECT_EQ(decide_disposal(make_facts(add_cutover(add_cutover({}, 2, 10, true), 3, 50, false))),
            Disposal::kDelete);
}

TEST(DisposalTest, BothMembersMustAnswerUnlessOneNeedsTheNodeAsItsTarget) {
  DisposalFacts facts = make_facts(add_cutover({}, 2, 12, true));
  facts.mirror->is_usable = false;
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepUnconfirmed);
  facts.mirror.reset();
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepUnconfirmed);
  facts.cause = Cause::kEviction;
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepUnconfirmed);
  facts.cause = Cause::kCopyFromMirror;
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepUnconfirmed);
  facts.cause = Cause::kCopyFromPrimary;
  EXPECT_EQ(decide_disposal(facts), Disposal::kDelete);
  facts.primary->has_missing_blocks = true;
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepMissingBlocks);
}

TEST(DisposalTest, IsNotOverwrittenWhileTheSourcesPeerLacksBlocks) {
  DisposalFacts facts = make_facts(add_cutover({}, 2, 12, true));
  facts.cause = Cause::kCopyFromPrimary;
  facts.mirror->has_missing_blocks = true;
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepMissingBlocks);
  facts.mirror->is_usable = false;
  EXPECT_EQ(decide_disposal(facts), Disposal::kDelete);
}

TEST(DisposalTest, UncommittedWritesOfTheSourceNeedAnImageUnlessSpaceIsShortAndThePeerIsLost) {
  DisposalFacts facts = make_facts(add_cutover({}, 2, 12, true));
  facts.cause = Cause::kCopyFromPrimary;
  facts.can_supply_blocks = facts.source.has_uncommitted_writes = true;
  facts.mirror.reset();
  for (const bool is_short_of_space : {false, true}) {
    for (const bool is_peer_lost : {false, true}) {
      facts.is_short_of_space = is_short_of_space;
      facts.source.is_peer_lost = is_peer_lost;
      EXPECT_EQ(decide_disposal(facts) == Disposal::kDelete, is_short_of_space && is_peer_lost);
    }
  }
  EXPECT_TRUE(decide_retention(facts, /*is_remirror=*/true));
  facts.primary.reset();
  EXPECT_FALSE(decide_retention(facts, /*is_remirror=*/true));
}

TEST(DisposalTest, ImageBesideAMemberWaitsForMarksButNotForAnAudit) {
  DisposalFacts facts = make_facts(add_cutover({}, 2, 12, true));
  facts.mirror->has_missing_blocks = facts.mirror->is_only_auditing = true;
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepMissingBlocks);
  facts.is_beside_member = true;
  EXPECT_EQ(decide_disposal(facts), Disposal::kDelete);
  facts.mirror->is_only_auditing = false;
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepMissingBlocks);
}

TEST(DisposalTest, ImageWithReplacedBlocksWaitsUntilNeitherMemberHasAMark) {
  DisposalFacts facts = make_facts(PairHistory());
  facts.is_partial = facts.has_replaced_blocks = facts.primary->is_whole = true;
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepMissingBlocks);
  facts.mirror->is_whole = true;
  EXPECT_EQ(decide_disposal(facts), Disposal::kDelete);
}

TEST(DisposalTest, KeepsACopyThatTheMembersDoNotDescendFrom) {
  DisposalFacts facts = make_facts(add_cutover({}, 5000, 100, true));
  facts.position.history = add_cutover({}, 2, 5, true);
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepOtherHistory);
  // The other member's cutover of the same epoch.
  facts = make_facts(add_cutover(add_cutover({}, 2, 5, true, 2), 3, 100, true));
  facts.position.history = add_cutover({}, 2, 5, true, 1);
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepOtherHistory);
  facts = make_facts(PairHistory::create_promoted(7, NodeId(1), Sequence(100)));
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepOtherHistory);
}

TEST(DisposalTest, KeepsACopyThatIsOlderThanTheRecordedCutovers) {
  PairHistory history;
  for (int epoch = 1; epoch <= PairHistory::kMaxCutoverCount; ++epoch) {
    history = add_cutover(history, epoch, 12, true);
  }
  EXPECT_EQ(decide_disposal(make_facts(history)), Disposal::kDelete);
  history = add_cutover(history, 100, 12, true);
  EXPECT_EQ(history.get_list().cutovers_size(), PairHistory::kMaxCutoverCount);
  EXPECT_EQ(decide_disposal(make_facts(history)), Disposal::kKeepOtherHistory);
}

TEST(DisposalTest, CutoverOfAProgramWithoutHistoriesReleasesOnlyEarlierCopies) {
  DisposalFacts facts = make_facts(PairHistory({}, Epoch(5)));
  EXPECT_EQ(decide_disposal(facts), Disposal::kDelete);
  facts.position.history = PairHistory({}, Epoch(4));
  EXPECT_EQ(decide_disposal(facts), Disposal::kDelete);
  facts.position.history = PairHistory({}, Epoch(6));
  EXPECT_EQ(decide_disposal(facts), Disposal::kKeepOtherHistory);
}

TEST(DisposalTest, OnlyATombstoneDeletesAMemberOrACompleteCandidate) {
  for (const Kind kind : {Kind::kMember, Kind::kCompleteCandidate}) {
    DisposalFacts facts = make_facts(add_cutover({}, 2, 12, true));
    facts.kind = kind;
    for (const Cause cause : {Cause::kEviction, Cause::kRelease, Cause::kCopyFromPrimary,
                              Cause::kCopyFromMirror, Cause::kOperatorDiscard}) {
      facts.cause = cause;
      EXPECT_EQ(decide_disposal(facts), Disposal::kKeepInUse);
    }
    facts.cause = Cause::kTombstone;
    EXPECT_EQ(decide_disposal(facts), Disposal::kDelete);
  }
}

// Grows random trees of pairs. A source may lack writes of its peer, and a pair may be continued
// twice, as after a loss of etcd. Each write has a unique name.
TEST(DisposalTest, NeverDeletesAnAcknowledgedWriteThatTheMembersLack) {
  struct Pair {
    PairHistory history;
    std::vector<int> writes;
    std::size_t inherited_count = 0;
    std::size_t acknowledged_count = 0;
  };
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp,cert-msc32-c)
  const auto draw = [&](std::size_t low, std::size_t high) {
    return std::uniform_int_distribution(low, high)(random);
  };
  int write_name = 0;
  int deletion_count = 0;
  for (int round = 0; round < 100; ++round) {
    std::vector<Pair> pairs;
    for (std::uint64_t epoch = 0; epoch < 40; ++epoch) {
      Pair pair;
      if (!pairs.empty()) {
        const Pair& parent = draw(0, 9) == 0 ? pairs[draw(0, pairs.size() - 1)] : pairs.back();
        pair.inherited_count = draw(parent.inherited_count, parent.writes.size());
        pair.writes = parent.writes;
        pair.writes.resize(pair.inherited_count);
        const bool has_proof = pair.inherited_count >= parent.acknowledged_count && draw(0, 1) == 0;
        pair.history = add_cutover(parent.history, epoch, pair.inherited_count, has_proof);
      }
      for (std::size_t count = draw(0, 3); count > 0; --count) pair.writes.push_back(++write_name);
      pair.acknowledged_count = draw(pair.inherited_count, pair.writes.size());
      pairs.push_back(pair);
    }
    for (const Pair& former : pairs) {
      const Pair& members = pairs[draw(0, pairs.size() - 1)];
      DisposalFacts facts = make_facts(members.history);
      facts.primary->position.last_sequence = Sequence(members.writes.size());
      facts.mirror = facts.primary;
      facts.position = {former.history, Sequence(former.writes.size()),
                        Sequence(draw(former.inherited_count, former.acknowledged_count))};
      if (decide_disposal(facts) != Disposal::kDelete) continue;
      ++deletion_count;
      ASSERT_GE(members.writes.size(), former.acknowledged_count);
      for (std::size_t index = 0; index < former.acknowledged_count; ++index) {
        ASSERT_EQ(members.writes[index], former.writes[index]);
      }
    }
  }
  EXPECT_GT(deletion_count, 100);
}

}  // namespace
}  // namespace bulkhead
