#include "replication/pin_ledger.h"

#include "common/injected_bug.h"
#include "common/saturating.h"
#include "replication/replica_table.h"

namespace bulkhead {

std::uint64_t PinLedger::get_credit(PairId id) const {
  const auto found = credits_.find(id);
  return found == credits_.end() ? 0 : found->second;
}

std::optional<std::uint64_t> PinLedger::state_credit(PairId id) const {
  const std::uint64_t byte_count = get_credit(id);
  if (byte_count == 0 && !store_.may_pin_rows(id)) return std::nullopt;
  return byte_count;
}

void PinLedger::set_credit(Replica& replica, std::uint64_t byte_count) {
  const PairId id = replica.get_id();
  const std::uint64_t old_bytes = get_credit(id);
  const auto count = static_cast<std::uint32_t>(byte_count / kChunkSize);
  // Most refills stay below what is logged already.
  if (count > replica.get_record().pin_credit_count() ||
      (count == 0 && replica.get_record().pin_credit_count() > 0)) {
    replicas_.log_pin_credit(replica, count);
  }
  if (byte_count == old_bytes) return;
  total_bytes_ += byte_count - old_bytes;
  store_.set_pin_credit(
      std::min(store_.get_pin_credit() + subtract_saturating(byte_count, old_bytes), total_bytes_));
  credits_[id] = byte_count;
}

void PinLedger::use_credit(PairId id, std::uint64_t byte_count) {
  byte_count = std::min(byte_count, get_credit(id));
  if (byte_count == 0) return;
  credits_[id] -= byte_count;
  total_bytes_ -= byte_count;
  store_.set_pin_credit(subtract_saturating(store_.get_pin_credit(), byte_count));
}

void PinLedger::restore_credit(const Replica& replica) {
  const std::uint64_t byte_count = replica.get_record().pin_credit_count() * kChunkSize;
  if (byte_count == 0 || !replica.is_member() || is_bug_injected("volatile_pin_credit")) return;
  credits_[replica.get_id()] = byte_count;
  total_bytes_ += byte_count;
  store_.set_pin_credit(store_.get_pin_credit() +
                        std::min(byte_count, round_down(store_.get_free_bytes(), kChunkSize)));
}

void PinLedger::forget_replica(PairId id) {
  const auto entry = credits_.extract(id);
  if (!entry) return;
  total_bytes_ -= entry.mapped();
  store_.set_pin_credit(std::min(store_.get_pin_credit(), total_bytes_));
}

void PinLedger::expect_snapshots(PairId id, std::uint64_t byte_count) {
  absl::erase_if(expected_pinned_bytes_, [&](const auto& entry) {
    return entry.first == id || replicas_.find_replica(entry.first) == nullptr;
  });
  if (byte_count > 0) expected_pinned_bytes_[id] = byte_count;
}

std::uint64_t PinLedger::compute_expected_bytes(PairId ignored_id) const {
  std::uint64_t total_bytes = 0;
  for (const auto& [id, byte_count] : expected_pinned_bytes_) {
    const Replica* replica = replicas_.find_replica(id);
    if (id == ignored_id || replica == nullptr || replica->is_former_member() ||
        replica->is_cached() || replica->is_standby()) {
      continue;
    }
    total_bytes += subtract_saturating(byte_count, store_.get_pinned_bytes(id));
  }
  return total_bytes;
}

}  // namespace bulkhead
