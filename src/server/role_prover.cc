#include "server/role_prover.h"

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

// A read that has waited this long for the mirror asks the controller too.
constexpr Duration kMirrorTimeout = std::chrono::milliseconds(50);

}  // namespace

RoleProver::RoleProver(Runtime& runtime, const Context& context, Callback advance_session)
    : context_(context),
      advance_session_(std::move(advance_session)),
      batch_timer_(runtime),
      mirror_timer_(runtime) {
  context_.trusts_lease_clock |= is_bug_injected("trust_lease_clock");
}

RoleProver::Challenge RoleProver::start_read(const Replica& replica, Time now) {
  const Challenge challenge{replica.get_next_confirmation(),
                            context_.lease_source.get_next_heartbeat_number(), now};
  if (context_.trusts_lease_clock) return challenge;
  needed_confirmation_ = challenge.confirmation_number;
  // One request covers the reads of a loop iteration, or all that start while another is pending.
  if (!replica.is_confirmation_pending() && !batch_timer_.is_pending()) {
    batch_timer_.start(Duration::zero(), [this] { advance_session_(); });
  }
  return challenge;
}

RoleProver::Challenge RoleProver::start_write(const Replica& replica) const {
  return {.confirmation_number = replica.get_next_confirmation()};
}

void RoleProver::request_confirmation(Replica& replica) {
  if (replica.get_received_confirmation() < needed_confirmation_ && !batch_timer_.is_pending()) {
    context_.replicator.request_confirmation(replica);
  }
}

bool RoleProver::check_read(Replica& replica, const Challenge& challenge, Time now) {
  if (context_.trusts_lease_clock) return check_lease_or_confirmation(replica, challenge, now);
  if (replica.get_received_confirmation() >= challenge.confirmation_number ||
      (context_.lease.heartbeat_number >= challenge.heartbeat_number &&
       context_.lease.covers_volume(replica.get_id(), now)) ||
      is_bug_injected("skip_primary_proof")) {
    return true;
  }
  const Duration mirror_wait = challenge.started_at + kMirrorTimeout - now;
  if (!replica.is_paired() || replica.get_link()->get_state() != PeerLink::State::kUp ||
      mirror_wait <= Duration::zero()) {
    context_.lease_source.request_prompt_lease(challenge.heartbeat_number);
  } else if (!mirror_timer_.is_pending()) {
    mirror_timer_.start(mirror_wait, [this] { advance_session_(); });
  }
  return false;
}

// The mirror refuses the write of a deposed primary or a fenced client, so it is never
// acknowledged. If a false lease lets it into the log, it is settled like a write that was in
// flight at the fence.
bool RoleProver::check_write(Replica& replica, const Challenge& challenge, Time now) {
  return check_lease_or_confirmation(replica, challenge, now);
}

bool RoleProver::check_lease_or_confirmation(Replica& replica, const Challenge& challenge,
                                             Time now) {
  if (context_.lease.covers_volume(replica.get_id(), now) ||
      replica.get_received_confirmation() >= challenge.confirmation_number ||
      is_bug_injected("skip_primary_proof")) {
    return true;
  }
  context_.replicator.request_confirmation(replica);
  return false;
}

}  // namespace bulkhead
