#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/types.h"
#include "io/runtime.h"
#include "protocol/credit.pb.h"

namespace bulkhead {

// The credit that a member has after the write `sequence`, and that no crash takes away.
struct CreditStatement {
  Sequence sequence;
  std::optional<std::uint64_t> credit_bytes;  // No value if it has reserved its whole size.
  std::optional<std::uint64_t> pin_credit_bytes = {};  // No value if no write can pin a row.
};

template <typename Message>
CreditStatement read_statement(Sequence sequence, const Message& message) {
  CreditStatement statement{sequence};
  if (message.has_credit_bytes()) statement.credit_bytes = message.credit_bytes();
  if (message.has_pin_credit_bytes()) statement.pin_credit_bytes = message.pin_credit_bytes();
  return statement;
}

template <typename Message>
void write_statement(const CreditStatement& statement, Message& message) {
  if (statement.credit_bytes) message.set_credit_bytes(*statement.credit_bytes);
  if (statement.pin_credit_bytes) message.set_pin_credit_bytes(*statement.pin_credit_bytes);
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
  // From `sequence` on, a member that needed no credit may need one.
  void begin_limit(Sequence sequence);

 private:
  struct Debit {
    Sequence sequence;
    std::uint64_t byte_count = 0;
  };

  std::optional<std::uint64_t> stated_bytes_;
  std::vector<Debit> debits_;  // In order, and later than the statement.
  std::uint64_t debited_bytes_ = 0;
  Sequence oldest_sequence_;  // Earlier statements are outdated.
  bool is_request_pending_ = false;
  bool is_shrinking_ = false;
};

// The chunks in which a write is known to need no credit of one kind on the mirror.
class KnownRows {
 public:
  // One query covers this many chunks, from a multiple of it.
  static constexpr std::uint64_t kQueryChunkCount = 4096;
  static constexpr std::uint64_t kChunksPerMask = 64;

  [[nodiscard]] std::uint64_t count_unknown_chunks(ByteRange range) const;
  void add_range(ByteRange range);
  // The first index of a query that covers part of `range`, and that has no answer yet.
  [[nodiscard]] std::optional<std::uint64_t> find_open_query(ByteRange range) const;
  // Only this pairing's writes add chunks afterwards, so the query need not be repeated.
  void add_answer(std::uint64_t first_index, std::span<const std::uint64_t> masks);
  void reopen_queries() { answered_indexes_.clear(); }
  void forget_query_range(std::uint64_t first_index);

 private:
  absl::flat_hash_map<std::uint64_t, std::uint64_t> masks_;  // By index / kChunksPerMask.
  absl::flat_hash_set<std::uint64_t> answered_indexes_;
};

// A primary's view of both members' credits. It lasts for one pairing.
struct PairCredits {
  // One of a member's two credits: for the rows of its head, or for those that a write pins.
  struct Member {
    bool is_mirror = false;
    bool is_for_pins = false;
    CreditAccount account = {};
    KnownRows known_rows = {};        // Only of the mirror.
    KnownRows trimmable_chunks = {};  // Of a clone's mirror: where a trim needs no credit.
    std::uint64_t target_bytes = 0;   // The credit that it should hold, if that is above the floor.
    std::uint64_t recent_debit_bytes = 0;                   // Since the last review.
    std::optional<std::uint64_t> shrink_target_bytes = {};  // Of the last request, if it shrank.
    std::uint64_t needed_bytes = 0;                         // Of the last request.
    // Of the primary, which serves it after the forwarded writes, as the mirror would.
    std::optional<pb::CreditRequest> deferred_request = {};
    Time requested_at = Time::min();
    // Until `retry_at`, the member is asked only for less than it has refused.
    std::uint64_t refused_bytes = 0;
    Time retry_at = Time::min();
    bool repeats_queries = false;  // At `retry_at`.
    // The last pass that frees its trimmed rows, one query's range at a time.
    Sequence reclaimed_sequence = {};
    Time reclaimed_at = Time::min();
    std::optional<std::uint64_t> reclaim_index = {};  // No value once the pass has ended.
    bool is_freeing_rows = false;                     // Until a step is answered.
  };

  Member& get_member(bool is_mirror, bool is_for_pins = false) {
    return members.at((is_for_pins ? 2 : 0) + (is_mirror ? 1 : 0));
  }
  // The part of `statement` for `member`, as its credit_bytes.
  static CreditStatement select_credit(const Member& member, const CreditStatement& statement);
  void apply_statement(bool is_mirror, const CreditStatement& statement);

  std::array<Member, 4> members{{{false, false}, {true, false}, {false, true}, {true, true}}};
  Sequence last_trim_sequence;
  bool is_first_review_scheduled = false;
  bool is_retry_pending = false;
  std::optional<Time> refused_at;  // When a waiting write last got no credit.
};

}  // namespace bulkhead
