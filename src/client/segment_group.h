#pragma once

#include <deque>
#include <vector>

#include "common/status.h"
#include "common/token_bucket.h"
#include "io/runtime.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

class VolumeSession;

// What the sessions of one volume's segments share: the attachment's state, and the I/O limits.
// A server sees only its own segments, so it can bound each of them but not their sum.
class SegmentGroup {
 public:
  explicit SegmentGroup(Runtime& runtime) : runtime_(runtime), timer_(runtime) {}

  // The session must live as long as the group's event loop may run its timers.
  void add_session(VolumeSession& session);
  void end_sessions(const Status& status);
  void grant_write_access(std::uint64_t attachment_number);

  void set_limits(const pb::IoLimits& limits);
  // Whether `session` may send a request now. If not, it is advanced in its turn.
  bool admit_request(VolumeSession& session) { return !is_limited_ || take_turn(session); }
  void charge_request(std::uint64_t transfer_size);

 private:
  bool take_turn(VolumeSession& session);
  [[nodiscard]] Duration get_delay() const;
  void grant_turns();

  Runtime& runtime_;
  std::vector<VolumeSession*> sessions_;
  Status end_status_;
  bool is_limited_ = false;
  TokenBucket request_bucket_;
  TokenBucket byte_bucket_;
  std::deque<VolumeSession*> waiting_sessions_;
  VolumeSession* granted_session_ = nullptr;
  Timer timer_;
};

}  // namespace bulkhead
