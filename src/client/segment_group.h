#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/config_check.h"
#include "client/request_limiter.h"
#include "client/segment_claim.h"
#include "common/status.h"
#include "io/runtime.h"
#include "protocol/payload_file.h"

namespace bulkhead {

class VolumeSession;

// What the sessions of one volume's segments share: the attachment's state, the snapshot
// generation and the I/O limits. A server sees only its own segments, so it cannot bound their sum.
class SegmentGroup {
 public:
  explicit SegmentGroup(Runtime& runtime) : runtime_(runtime) {}

  // The session must live as long as the group's event loop may run its timers.
  void add_session(VolumeSession& session);
  // For a segment that is read from a snapshot, and has no session.
  void add_end_handler(std::function<void(const Status&)> handler);
  void end_sessions(const Status& status);
  void grant_write_access(std::uint64_t attachment_number);
  // Both run completions, so call them from the event loop.
  void finish_withdrawals();
  pb::SavedVolume suspend_sessions(PayloadWriter& payloads);
  SegmentClaim& get_claim() { return claim_; }
  ConfigCheck& get_config_check() { return config_check_; }
  // Of a snapshot. One answer holds for all segments, so only one of them asks at a time.
  std::weak_ptr<void>& get_existence_query() { return existence_query_; }

  // From now on, no write reaches a segment that has not cut this snapshot.
  void raise_snapshot_id(std::uint64_t snapshot_id);
  [[nodiscard]] std::uint64_t get_snapshot_id() const { return snapshot_id_; }
  [[nodiscard]] std::uint64_t get_client_id() const { return client_id_; }

  RequestLimiter& get_limiter() { return limiter_; }

 private:
  Runtime& runtime_;
  std::vector<VolumeSession*> sessions_;
  std::vector<std::function<void(const Status&)>> end_handlers_;
  Status end_status_;
  SegmentClaim claim_{runtime_, sessions_};
  ConfigCheck config_check_{runtime_};
  std::weak_ptr<void> existence_query_;
  std::uint64_t snapshot_id_ = 0;
  // Any attachment number can be added without an overflow to 0.
  const std::uint64_t client_id_ = runtime_.get_random() / 2 + 1;
  RequestLimiter limiter_{runtime_};
};

}  // namespace bulkhead
