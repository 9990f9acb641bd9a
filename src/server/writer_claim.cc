#include "server/writer_claim.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead {

// The record is below the client's number if this replica has lost that number. The next pairing
// then shows whether the client is current or superseded.
WriterClaim::WriterClaim(const Replica& replica, const pb::Open& open)
    : number_(open.writer_number()) {
  BULKHEAD_CHECK(!is_superseded(replica, open.writer_number()), "pair {:016x}: writer_number={}",
                 replica.get_id(), open.writer_number());
  const bool is_current = number_ != 0 && number_ == replica.get_record().writer_number();
  if (is_current || !open.has_writer_number()) state_ = State::kAccepted;
}

void WriterClaim::reserve_number(ReplicaTable& replicas, Replica& replica) {
  if (state_ != State::kUnclaimed || !replica.is_paired()) return;
  state_ = State::kReserved;
  // A client's number never rises, because the members would refuse its own earlier Open or Watch
  // as superseded. It falls only if both members have lost it, as those of an earlier release do.
  const std::uint64_t next_number = replica.get_record().writer_number() + 1;
  number_ = number_ == 0 ? next_number : std::min(number_, next_number);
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
