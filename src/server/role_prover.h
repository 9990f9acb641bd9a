#pragma once

#include "replication/lease.h"
#include "replication/replicator.h"

namespace bulkhead {

// Proves for one session's requests that its node is still the primary ("Reads" in
// docs/internals/replication.md). The proof is an answer, from the mirror or (for a read) the
// controller, to a message that was sent after the request began. It depends on no clock.
class RoleProver {
 public:
  struct Context {
    Replicator& replicator;
    const Lease& lease;
    LeaseSource& lease_source;
    // Lets an unexpired lease prove a request, which saves a round trip to the mirror. It
    // is off because a clock that stands still, as in a paused virtual machine, makes an expired
    // lease look valid. Turn it on for servers that run on physical machines
    // (journal/reads-without-clocks.md).
    bool trusts_lease_clock = false;
  };
  // The first messages that are sent after a request has begun.
  struct Challenge {
    std::uint64_t confirmation_number = 0;
    std::uint64_t heartbeat_number = 0;
    Time started_at;
  };

  // `advance_session` must call request_confirmation() and check each waiting request.
  RoleProver(Runtime& runtime, const Context& context, Callback advance_session);

  // The proof of a read overlaps with reading its data.
  Challenge start_read(const Replica& replica, Time now);
  Challenge start_write(const Replica& replica);
  // Asks the mirror on behalf of all requests that have started, unless it has been asked already.
  void request_confirmation(Replica& replica);

  // Whether request_confirmation() would ask now, so that writes without proof may precede that.
  [[nodiscard]] bool can_forward_writes(const Replica& replica) const;
  // The pairing in which a client may prove its own reads, or 0. See IoRequest.pairing_id.
  [[nodiscard]] std::uint64_t find_provable_pairing(const Replica& replica) const;

  // If these return false, they have asked for what is missing.
  bool check_read(Replica& replica, const Challenge& challenge, Time now);
  bool check_write(Replica& replica, const Challenge& challenge, Time now);

 private:
  [[nodiscard]] bool is_confirmation_due(const Replica& replica) const;
  [[nodiscard]] bool is_overlap_enabled() const;
  // Returns the number of the next confirmation, and has it requested unless the lease suffices.
  std::uint64_t reserve_confirmation(const Replica& replica);
  bool check_lease_or_confirmation(Replica& replica, const Challenge& challenge, Time now);

  Context context_;
  bool logs_writes_under_lease_ = false;
  Callback advance_session_;
  std::uint64_t needed_confirmation_ = 0;
  Timer batch_timer_;
  Timer mirror_timer_;
};

}  // namespace bulkhead
