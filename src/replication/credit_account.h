#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/types.h"
#include "io/runtime.h"

namespace bulkhead {

// The credit that a member has after the write `sequence`, and that no crash takes away.
struct CreditStatement {
  Sequence sequence;
  std::optional<std::uint64_t> credit_bytes;  // No value if it has reserved its whole size.
};

template <typename Message>
CreditStatement read_statement(Sequence sequence, const Message& message) {
  return {sequence,
          message.has_credit_bytes() ? std::optional(message.credit_bytes()) : std::nullopt};
}

// What a primary may still spend of one member's credit: the last statement, less the debits of
// the later writes. A debit is an upper bound, so the next statement refunds the rest.
class CreditAccount {
 public:
  [[nodiscard]] std::uint64_t get_usable_bytes() const;
  [[nodiscard]] bool is_thin() const { return stated_bytes_.has_value(); }
  void add_debit(Sequence sequence, std::uint64_t byte_count);
  // Ignores one that a shrink or a revert may have outdated.
  void apply_statement(const CreditStatement& statement);

  [[nodiscard]] bool is_request_pending() const { return is_request_pending_; }
  // With `shrink_target_bytes`, the member may lower its credit to that.
  void begin_request(std::optional<std::uint64_t> shrink_target_bytes);
  // Returns whether the statement is current.
  bool finish_request(const CreditStatement& statement);
  // The revert `sequence` replaces the member's rows, and so changes its credit.
  void begin_revert(Sequence sequence);

 private:
  struct Debit {
    Sequence sequence;
    std::uint64_t byte_count = 0;
  };

  std::optional<std::uint64_t> stated_bytes_;
  std::vector<Debit> debits_;  // In order, and later than the statement.
  std::uint64_t debited_bytes_ = 0;
  Sequence revert_sequence_;
  bool is_request_pending_ = false;
  bool is_shrinking_ = false;
};

// The chunks in which a mirror is known to have a row, so that a write needs no credit there.
class KnownRows {
 public:
  // One query covers this many chunks, from a multiple of it.
  static constexpr std::uint64_t kQueryChunkCount = 4096;
  static constexpr std::uint64_t kChunksPerMask = 64;

  [[nodiscard]] std::uint64_t count_unknown_chunks(ByteRange range) const;
  void add_range(ByteRange range);
  // The first index of a query that covers part of `range`, and that has no answer yet.
  [[nodiscard]] std::optional<std::uint64_t> find_open_query(ByteRange range) const;
  // Only this pairing's writes add rows afterwards, so the query need not be repeated.
  void add_answer(std::uint64_t first_index, std::span<const std::uint64_t> masks);
  void forget_query_range(std::uint64_t first_index);

 private:
  absl::flat_hash_map<std::uint64_t, std::uint64_t> masks_;  // By index / kChunksPerMask.
  absl::flat_hash_set<std::uint64_t> answered_indexes_;
};

// A primary's view of both members' credits. It lasts for one pairing.
struct PairCredits {
  struct Member {
    CreditAccount account;
    std::uint64_t target_bytes = 0;  // The credit that it should hold, if that is above the floor.
    std::uint64_t shrink_target_bytes = 0;  // Of the last request, if that was to shrink.
    std::uint64_t needed_bytes = 0;         // Of the last request.
    Time requested_at = Time::min();
    // Until `retry_at`, the member is asked only for less than it has refused.
    std::uint64_t refused_bytes = 0;
    Time retry_at = Time::min();
    // The last pass that frees its trimmed rows, one query's range at a time.
    Sequence reclaimed_sequence;
    Time reclaimed_at = Time::min();
    std::optional<std::uint64_t> reclaim_index;  // No value once the pass has ended.
  };

  Member primary;
  Member mirror;
  KnownRows mirror_rows;
  std::uint64_t recent_debit_bytes = 0;  // Since the last review.
  Sequence last_trim_sequence;
  bool is_first_review_scheduled = false;
  bool is_retry_pending = false;
  std::optional<Time> refused_at;  // When a waiting write last got no credit.
};

}  // namespace bulkhead
