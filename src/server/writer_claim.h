#pragma once

#include <optional>

#include "protocol/data.pb.h"
#include "replication/replica_table.h"
#include "replication/writer_table.h"

namespace bulkhead {

// Makes one session's client the volume's only writer ("One writer" in
// docs/internals/replication.md). The client must know its writer number before a write or a base
// read runs. Otherwise it could later pass for a new client, and send a request that undoes its
// successor's writes.
class WriterClaim {
 public:
  WriterClaim(WriterTable& writers, const Replica& replica, const pb::Open& open);

  // Whether a later client has claimed the volume. 0 is the number of a client that has none.
  static bool is_superseded(const Replica& replica, std::uint64_t writer_number) {
    return writer_number != 0 && writer_number < replica.get_record().writer_number();
  }
  [[nodiscard]] bool is_superseded(const Replica& replica) const {
    return is_superseded(replica, number_);
  }
  [[nodiscard]] bool is_accepted() const { return state_ == State::kAccepted; }

  // Whether another running client may have the current number.
  [[nodiscard]] bool has_rival(const Replica& replica) const {
    return writers_.may_have_other_writer(replica, lock_id_);
  }
  // The number that reserve_number() would give to a client that has had none, or 0.
  [[nodiscard]] std::uint64_t find_new_number(const Replica& replica) const;
  // Takes the next number if the client needs one. Only a pair knows which number that is.
  void reserve_number(ReplicaTable& replicas, Replica& replica);
  // Call when both members have stored the number. Returns it once, to be sent to the client.
  std::optional<std::uint64_t> take_offer();
  // Returns false if `number` is not on offer.
  bool accept_offer(const Replica& replica, std::uint64_t number);

 private:
  // Each state leads to the next.
  enum class State { kUnclaimed, kReserved, kOffered, kAccepted };

  WriterTable& writers_;
  State state_ = State::kUnclaimed;
  std::uint64_t number_ = 0;
  std::uint64_t lock_id_;
};

}  // namespace bulkhead
