#include "server/role_prover.h"

#include "common/check.h"
#include "common/injected_bug.h"

namespace bulkhead {
namespace {

// A read that has waited this long for the mirror asks the controller too.
constexpr Duration kMirrorTimeout = std::chrono::milliseconds(50);

// Any confirmation would satisfy a challenge that was never started.
void check_challenge(const Replica& replica, const RoleProver::Challenge& challenge) {
  BULKHEAD_CHECK(replica.is_primary() && challenge.confirmation_number != 0,
                 "pair {:016x}: confirmation_number={}", replica.get_id(),
                 challenge.confirmation_number);
}

}  // namespace

RoleProver::RoleProver(Runtime& runtime, const Context& context, Callback advance_session)
    : context_(context),
      advance_session_(std::move(advance_session)),
      batch_timer_(runtime),
      mirror_timer_(runtime) {
  context_.trusts_lease_clock |= is_bug_injected("trust_lease_clock");
  logs_writes_under_lease_ =
      context_.trusts_lease_clock || is_bug_injected("log_write_under_lease");
}

RoleProver::Challenge RoleProver::start_read(const Replica& replica, Time now) {
  return {reserve_confirmation(replica), context_.lease_source.get_next_heartbeat_number(), now};
}

RoleProver::Challenge RoleProver::start_write(const Replica& replica) {
  return {logs_writes_under_lease_ ? replica.get_next_confirmation()
                                   : reserve_confirmation(replica)};
}

std::uint64_t RoleProver::reserve_confirmation(const Replica& replica) {
  if (context_.trusts_lease_clock) return replica.get_next_confirmation();
  needed_confirmation_ = replica.get_next_confirmation();
  // One request covers the I/O of a loop iteration, or all that starts while another is pending.
  if (!replica.is_confirmation_pending() && !batch_timer_.is_pending()) {
    batch_timer_.start(Duration::zero(), [this] { advance_session_(); });
  }
  return needed_confirmation_;
}

bool RoleProver::is_confirmation_due(const Replica& replica) const {
  return replica.get_received_confirmation() < needed_confirmation_ && !batch_timer_.is_pending();
}

void RoleProver::request_confirmation(Replica& replica) {
  if (is_confirmation_due(replica)) context_.replicator.request_confirmation(replica);
}

// A lease proves a request without any message.
bool RoleProver::is_overlap_enabled() const {
  return context_.lease_source.get_feature_level() >= FeatureLevel::kLevel4 &&
         !context_.trusts_lease_clock;
}

bool RoleProver::can_forward_writes(const Replica& replica) const {
  return is_confirmation_due(replica) && is_overlap_enabled();
}

std::uint64_t RoleProver::find_provable_pairing(const Replica& replica) const {
  return replica.is_paired() && is_overlap_enabled() ? replica.get_pairing_id() : 0;
}

bool RoleProver::check_read(Replica& replica, const Challenge& challenge, Time now) {
  check_challenge(replica, challenge);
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

// The mirror would refuse a fenced client's write, but once it is in this log a rejoin applies it.
bool RoleProver::check_write(Replica& replica, const Challenge& challenge, Time now) {
  check_challenge(replica, challenge);
  if (logs_writes_under_lease_) return check_lease_or_confirmation(replica, challenge, now);
  return replica.get_received_confirmation() >= challenge.confirmation_number ||
         is_bug_injected("skip_primary_proof");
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
