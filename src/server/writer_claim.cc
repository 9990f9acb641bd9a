#include "server/writer_claim.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead {

// The record is below the client's number if this replica has lost that number. The next pairing
// then shows whether the client is current or superseded.
WriterClaim::WriterClaim(WriterTable& writers, const Replica& replica, const pb::Open& open)
    : writers_(writers), number_(open.writer_number()), lock_id_(open.lock_id()) {
  BULKHEAD_CHECK(!is_superseded(replica, open.writer_number()), "pair {:016x}: writer_number={}",
                 replica.get_id(), open.writer_number());
  const bool is_current = number_ != 0 && number_ == replica.get_record().writer_number();
  if (is_current || !open.has_writer_number()) state_ = State::kAccepted;
}

std::uint64_t WriterClaim::find_new_number(const Replica& replica) const {
  const bool is_new = state_ == State::kUnclaimed && number_ == 0 && replica.is_paired();
  return is_new ? replica.get_record().writer_number() + 1 : 0;
}

void WriterClaim::reserve_number(ReplicaTable& replicas, Replica& replica) {
  if (state_ != State::kUnclaimed || !replica.is_paired()) return;
  state_ = State::kReserved;
  // A client's number never rises, because the members would refuse its own earlier Open or Watch
  // as superseded. It falls only if both members have lost it.
  const std::uint64_t next_number = replica.get_record().writer_number() + 1;
  number_ = number_ == 0 ? next_number : std::min(number_, next_number);
  // A rival counts until both members have stored the number, and this client knows it.
  const std::uint64_t known_lock_id = has_rival(replica) ? 0 : lock_id_;
  replicas.raise_writer_number(replica, number_);
  writers_.record_writer(replica, known_lock_id);
}

std::optional<std::uint64_t> WriterClaim::take_offer() {
  if (state_ != State::kReserved) return std::nullopt;
  state_ = State::kOffered;
  return number_;
}

bool WriterClaim::accept_offer(const Replica& replica, std::uint64_t number) {
  if (state_ != State::kOffered || number != number_) return false;
  state_ = State::kAccepted;
  writers_.record_writer(replica, lock_id_);
  return true;
}

}  // namespace bulkhead
