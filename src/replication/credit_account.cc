#include "replication/credit_account.h"

#include <algorithm>
#include <bit>

#include "common/injected_bug.h"
#include "common/saturating.h"
#include "storage/store.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kChunksPerMask = KnownRows::kChunksPerMask;

// Calls `function(key, mask)` for the chunks that `range` touches.
template <typename Function>
void visit_chunk_masks(ByteRange range, const Function& function) {
  const std::uint64_t end = round_up(range.get_end(), kChunkSize) / kChunkSize;
  for (std::uint64_t index = range.offset / kChunkSize; index < end;) {
    const std::uint64_t count = std::min(end, round_up(index + 1, kChunksPerMask)) - index;
    function(index / kChunksPerMask, ~std::uint64_t{0} >> (kChunksPerMask - count)
                                                              << (index % kChunksPerMask));
    index += count;
  }
}

}  // namespace

std::uint64_t CreditAccount::get_usable_bytes() const {
  return stated_bytes_ ? subtract_saturating(*stated_bytes_, debited_bytes_) : UINT64_MAX;
}

void CreditAccount::add_debit(Sequence sequence, std::uint64_t byte_count) {
  if (byte_count == 0) return;
  debits_.push_back({sequence, byte_count});
  debited_bytes_ += byte_count;
}

void CreditAccount::apply_statement(const CreditStatement& statement) {
  if (is_shrinking_ || statement.sequence < oldest_sequence_) return;
  stated_bytes_ = statement.credit_bytes;
  auto debit = debits_.begin();
  for (; debit != debits_.end() &&
         (debit->sequence <= statement.sequence || is_bug_injected("forget_later_debits"));
       ++debit) {
    debited_bytes_ -= debit->byte_count;
  }
  debits_.erase(debits_.begin(), debit);
}

// The member shrinks its credit after it has applied the earlier writes, which settles their
// debits.
void CreditAccount::begin_request(std::optional<std::uint64_t> shrink_target_bytes) {
  is_request_pending_ = true;
  if (!shrink_target_bytes) return;
  stated_bytes_ = std::min(get_usable_bytes(), *shrink_target_bytes);
  debits_.clear();
  debited_bytes_ = 0;
  is_shrinking_ = true;
}

bool CreditAccount::finish_request(const CreditStatement& statement) {
  is_request_pending_ = is_shrinking_ = false;
  apply_statement(statement);
  return statement.sequence >= oldest_sequence_;
}

void CreditAccount::begin_revert(Sequence sequence) {
  oldest_sequence_ = sequence;
  if (stated_bytes_) stated_bytes_ = 0;
}

void CreditAccount::begin_limit(Sequence sequence) {
  oldest_sequence_ = std::max(oldest_sequence_, sequence);
  if (!stated_bytes_) stated_bytes_ = 0;
}

// The primary sees its own rows, so its pin credit needs no word that none is shared.
CreditStatement PairCredits::select_credit(const Member& member, const CreditStatement& statement) {
  if (!member.is_for_pins) return statement;
  if (member.is_mirror) return {statement.sequence, statement.pin_credit_bytes};
  return {statement.sequence, statement.pin_credit_bytes.value_or(0)};
}

void PairCredits::apply_statement(bool is_mirror, const CreditStatement& statement) {
  for (const bool is_for_pins : {false, true}) {
    Member& member = get_member(is_mirror, is_for_pins);
    member.account.apply_statement(select_credit(member, statement));
  }
}

std::uint64_t KnownRows::count_unknown_chunks(ByteRange range) const {
  std::uint64_t count = 0;
  visit_chunk_masks(range, [&](std::uint64_t key, std::uint64_t mask) {
    const auto found = masks_.find(key);
    count += std::popcount(found == masks_.end() ? mask : mask & ~found->second);
  });
  return count;
}

void KnownRows::add_range(ByteRange range) {
  visit_chunk_masks(range, [&](std::uint64_t key, std::uint64_t mask) { masks_[key] |= mask; });
}

void KnownRows::add_answer(std::uint64_t first_index, std::span<const std::uint64_t> masks) {
  answered_indexes_.insert(first_index);
  for (std::size_t i = 0; i < masks.size(); ++i) {
    if (masks[i] != 0) masks_[first_index / kChunksPerMask + i] |= masks[i];
  }
}

void KnownRows::forget_query_range(std::uint64_t first_index) {
  answered_indexes_.erase(first_index);
  for (std::uint64_t index = 0; index < kQueryChunkCount; index += kChunksPerMask)
    masks_.erase((first_index + index) / kChunksPerMask);
}

std::optional<std::uint64_t> KnownRows::find_open_query(ByteRange range) const {
  for (std::uint64_t index = round_down(range.offset / kChunkSize, kQueryChunkCount);
       index * kChunkSize < range.get_end(); index += kQueryChunkCount) {
    if (!answered_indexes_.contains(index)) return index;
  }
  return std::nullopt;
}

}  // namespace bulkhead
