#include "replication/credit_account.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "storage/store.h"

namespace bulkhead {
namespace {

TEST(CreditAccountTest, StatementRefundsOnlyTheDebitsThatItCovers) {
  CreditAccount account;
  account.apply_statement({Sequence(0), 10});
  account.add_debit(Sequence(1), 4);
  account.add_debit(Sequence(2), 3);
  EXPECT_EQ(account.get_usable_bytes(), 3);
  account.apply_statement({Sequence(1), 9});
  EXPECT_EQ(account.get_usable_bytes(), 6);
  account.apply_statement({Sequence(2), std::nullopt});
  EXPECT_FALSE(account.is_thin());
}

TEST(CreditAccountTest, IgnoresStatementsUntilAShrinkIsAnswered) {
  CreditAccount account;
  account.add_debit(Sequence(1), 100);
  account.begin_request(/*shrink_target_bytes=*/5);
  account.add_debit(Sequence(2), 2);
  account.apply_statement({Sequence(1), std::nullopt});
  EXPECT_EQ(account.get_usable_bytes(), 3);
  EXPECT_TRUE(account.finish_request({Sequence(1), 6}));
  EXPECT_EQ(account.get_usable_bytes(), 4);
}

TEST(CreditAccountTest, IgnoresStatementsFromBeforeARevert) {
  CreditAccount account;
  account.apply_statement({Sequence(1), 10});
  account.begin_request(std::nullopt);
  account.begin_revert(Sequence(2));
  EXPECT_FALSE(account.finish_request({Sequence(1), 20}));
  EXPECT_EQ(account.get_usable_bytes(), 0);
  account.apply_statement({Sequence(2), 7});
  EXPECT_EQ(account.get_usable_bytes(), 7);
}

TEST(KnownRowsTest, AgreesWithASetOfChunks) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    KnownRows rows;
    std::set<std::uint64_t> expected;
    for (int step = 0; step < 20; ++step) {
      const ByteRange range{random() % 60'000 * kBlockSize, (1 + random() % 9000) * kBlockSize};
      const bool is_added = random() % 3 == 0;
      std::uint64_t unknown_count = 0;
      for (auto index = range.offset / kChunkSize; index * kChunkSize < range.get_end(); ++index) {
        unknown_count += expected.contains(index) ? 0 : 1;
        if (is_added) expected.insert(index);
      }
      ASSERT_EQ(rows.count_unknown_chunks(range), unknown_count);
      if (is_added) rows.add_range(range);
    }
  }
}

TEST(KnownRowsTest, RangeAcrossTwoQueriesNeedsBothAnswers) {
  constexpr std::uint64_t kCount = KnownRows::kQueryChunkCount;
  const ByteRange range{kCount * kChunkSize - kBlockSize, 2 * kBlockSize};
  KnownRows rows;
  EXPECT_EQ(rows.find_open_query(range), 0);
  rows.add_answer(0, {});
  EXPECT_EQ(rows.find_open_query(range), kCount);
  rows.add_answer(kCount, std::array<std::uint64_t, 1>{1});
  EXPECT_EQ(rows.find_open_query(range), std::nullopt);
  EXPECT_EQ(rows.count_unknown_chunks(range), 1);
}

}  // namespace
}  // namespace bulkhead
