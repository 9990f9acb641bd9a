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
  unrestored_bytes_.erase(id);
  if (byte_count == old_bytes) return;
  store_.set_pin_credit(store_.get_pin_credit() + byte_count - old_bytes);
  credits_[id] = byte_count;
}

void PinLedger::use_credit(PairId id, std::uint64_t byte_count) {
  byte_count = std::min(byte_count, get_credit(id));
  if (byte_count == 0) return;
  credits_[id] -= byte_count;
  store_.set_pin_credit(store_.get_pin_credit() - byte_count);
}

void PinLedger::restore_credit(const Replica& replica) {
  const std::uint64_t byte_count = replica.get_record().pin_credit_count() * kChunkSize;
  if (byte_count == 0 || !replica.is_member() || is_bug_injected("volatile_pin_credit")) return;
  unrestored_bytes_[replica.get_id()] = byte_count;
  fill_restored_credits();
}

// The provisioned limit is not known yet, and did not apply to a credit on an overcommitted disk.
void PinLedger::fill_restored_credits() {
  std::uint64_t lacking_bytes = 0;
  for (auto entry = unrestored_bytes_.begin(); entry != unrestored_bytes_.end();) {
    auto& [id, byte_count] = *entry;
    const std::uint64_t added_bytes =
        std::min(byte_count, round_down(store_.get_physical_free_bytes(), kChunkSize));
    store_.set_pin_credit(store_.get_pin_credit() + added_bytes);
    credits_[id] += added_bytes;
    byte_count -= added_bytes;
    lacking_bytes += byte_count;
    entry = byte_count == 0 ? unrestored_bytes_.erase(entry) : std::next(entry);
  }
  // A shard starts with only its part of the pool's free space.
  while (lacking_bytes >= kChunkSize && !store_.request_physical_bytes(lacking_bytes) &&
         store_.get_physical_free_bytes() < lacking_bytes) {
    lacking_bytes /= 2;
  }
}

void PinLedger::forget_replica(PairId id) {
  unrestored_bytes_.erase(id);
  if (const auto entry = credits_.extract(id))
    store_.set_pin_credit(store_.get_pin_credit() - entry.mapped());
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
