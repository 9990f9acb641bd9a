#include "server/writer_claim.h"

#include "common/check.h"

namespace bulkhead {

// A number above the record's was lost by a member of an earlier release, and is replaced.
WriterClaim::WriterClaim(const Replica& replica, const pb::Open& open) {
  BULKHEAD_CHECK(!is_superseded(replica, open.writer_number()), "pair {:016x}: writer_number={}",
                 replica.get_id(), open.writer_number());
  const bool is_current =
      open.writer_number() != 0 && open.writer_number() == replica.get_record().writer_number();
  if (is_current) number_ = open.writer_number();
  if (is_current || !open.has_writer_number()) state_ = State::kAccepted;
}

void WriterClaim::reserve_number(ReplicaTable& replicas, Replica& replica) {
  if (state_ != State::kUnclaimed || !replica.is_paired()) return;
  state_ = State::kReserved;
  number_ = replica.get_record().writer_number() + 1;
  replicas.raise_writer_number(replica, number_);
}

std::optional<std::uint64_t> WriterClaim::take_offer() {
  if (state_ != State::kReserved) return std::nullopt;
  state_ = State::kOffered;
  return number_;
}

bool WriterClaim::accept_offer(std::uint64_t number) {
  if (state_ != State::kOffered || number != number_) return false;
  state_ = State::kAccepted;
  return true;
}

}  // namespace bulkhead
