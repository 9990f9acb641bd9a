#pragma once

#include <absl/container/flat_hash_map.h>

#include "replication/replica.h"

namespace bulkhead {

// What a node knows of the client with each pair's current writer number ("One writer" in
// docs/internals/replication.md). It is kept only in memory, and without it that client may be
// anybody.
class WriterTable {
 public:
  struct LastClaim {
    std::uint64_t unix_nanoseconds = 0;  // See IoRequest.claim_unix_nanoseconds.
    Time reserved_at;
    bool has_delayed_rival = false;  // An earlier claim has waited for the controller.
  };

  // Call after a change of the replica. It notes the attachment in which the number already exists.
  void update_replica(const Replica& replica);
  // Call when it is no member, because a number that was never offered can be given out again.
  void remove_replica(PairId id) { entries_.erase(id); }
  // The current number is that of a client of the current attachment, or of `attachment_number` if
  // that is higher. See Open.lock_id.
  void record_writer(const Replica& replica, std::uint64_t lock_id,
                     std::uint64_t attachment_number = 0);

  // 0 if it is unknown, or if that client is of an earlier attachment.
  [[nodiscard]] std::uint64_t get_lock_id(const Replica& replica) const;
  // Whether a running client of the current attachment without `lock_id` may have the number.
  [[nodiscard]] bool may_have_other_writer(const Replica& replica, std::uint64_t lock_id) const;
  LastClaim& get_last_claim(PairId id) { return entries_[id].last_claim; }

 private:
  struct Entry {
    std::uint64_t instance = 0;
    std::uint64_t writer_number = 0;
    std::uint64_t attachment_number = 0;
    std::uint64_t lock_id = 0;
    LastClaim last_claim;
  };

  // Null unless the entry is about the current number.
  [[nodiscard]] const Entry* find_entry(const Replica& replica) const;

  absl::flat_hash_map<PairId, Entry> entries_;
};

}  // namespace bulkhead
