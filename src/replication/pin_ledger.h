#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "replication/replica.h"

namespace bulkhead {

class ReplicaTable;

// The space that each member holds for the rows that its next writes may pin ("Snapshots" in
// docs/operating/space.md). A pin credit lasts until the member pairs again, also across a restart.
class PinLedger {
 public:
  PinLedger(Store& store, ReplicaTable& replicas) : store_(store), replicas_(replicas) {}

  [[nodiscard]] std::uint64_t get_credit(PairId id) const;
  // For a CreditStatement. No value if the member has none, and needs none.
  [[nodiscard]] std::optional<std::uint64_t> state_credit(PairId id) const;
  // Logs it. A rise must be within Store::get_free_bytes().
  void set_credit(Replica& replica, std::uint64_t byte_count);
  // Call just before a write that pins `byte_count` bytes. It makes that much of the credit free.
  void use_credit(PairId id, std::uint64_t byte_count);
  // After a restart. The record does not say what is left, so the disk may have less.
  void restore_credit(const Replica& replica);
  // Call before any allocation. Gives free space to the restored credits that still lack some.
  void fill_restored_credits();
  void forget_replica(PairId id);

  // A move's target fetches its snapshots after the cutover, and they will pin `byte_count` bytes.
  // Call it with 0 once they are complete. It does not outlive the process.
  void expect_snapshots(PairId id, std::uint64_t byte_count);
  // What such fetches, except that of `ignored_id`, have yet to pin.
  [[nodiscard]] std::uint64_t compute_expected_bytes(PairId ignored_id = PairId()) const;

 private:
  Store& store_;
  ReplicaTable& replicas_;
  absl::flat_hash_map<PairId, std::uint64_t> credits_;  // Their sum is Store::get_pin_credit().
  std::map<PairId, std::uint64_t> unrestored_bytes_;
  absl::flat_hash_map<PairId, std::uint64_t> expected_pinned_bytes_;
};

}  // namespace bulkhead
