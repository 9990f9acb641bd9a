#include "replication/trust.h"

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

bool is_writer_a_witness(const TrustFacts& facts) {
  // A damaged batch may have held a write that another client has read, or that client's number.
  if (!facts.evidence.writer_number || facts.integrity != Integrity::kPresumed) return false;
  // An old disk may have forgotten another client's writes together with that client's number. So
  // neither a client that has only read nor a superseded one is a witness. Without a
  // min_witness_number, any client may have been superseded.
  const std::uint64_t number = *facts.evidence.writer_number;
  if (facts.min_witness_number == 0 || number < facts.min_witness_number) return false;
  // A disk that lacks the number is older than its offer, which a client of 0.4.0 has received
  // without a sequence number.
  return number <= facts.writer_number;
}

}  // namespace

Trust decide_trust(const TrustFacts& facts) {
  const TrustEvidence& evidence = facts.evidence;
  if (evidence.required_sequence > facts.last_sequence &&
      !is_bug_injected("ignore_client_evidence")) {
    return Trust::kSuspect;
  }
  // Until the controller has answered, the witness and the replica may both have missed a cutover.
  if (!facts.is_checked) return Trust::kUnchanged;
  if (facts.integrity != Integrity::kPresumed && facts.integrity != Integrity::kUnverified)
    return Trust::kUnchanged;
  if (evidence.is_peer_covered || evidence.has_stored_witness || is_writer_a_witness(facts))
    return Trust::kVerified;
  const bool is_witness_gone = evidence.is_peer_lost || evidence.is_peer_overdue;
  return is_witness_gone && facts.integrity == Integrity::kPresumed ? Trust::kWaived
                                                                    : Trust::kUnchanged;
}

}  // namespace bulkhead
