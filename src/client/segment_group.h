#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/config_check.h"
#include "client/request_limiter.h"
#include "client/segment_claim.h"
#include "client/volume_cut.h"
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
  // `caller` has heard of attachment `number`. A request may span segments, so if any of them has
  // an outdated write, all withdraw their writes. Returns whether `caller` has to.
  bool withdraw_other_writes(const VolumeSession& caller, std::uint64_t number, bool is_read_only);
  // Both run completions, so call them from the event loop.
  void finish_withdrawals();
  pb::SavedVolume suspend_sessions(PayloadWriter& payloads);
  SegmentClaim& get_claim() { return claim_; }
  ConfigCheck& get_config_check() { return config_check_; }
  // Of a snapshot. One answer holds for all segments, so only one of them asks at a time.
  std::weak_ptr<void>& get_existence_query() { return existence_query_; }

  VolumeCut& get_cut() { return cut_; }
  RequestLimiter& get_limiter() { return limiter_; }

 private:
  [[nodiscard]] bool has_claimed_segment() const;
  void push_snapshot_markers();

  Runtime& runtime_;
  std::vector<VolumeSession*> sessions_;
  std::vector<std::function<void(const Status&)>> end_handlers_;
  Status end_status_;
  SegmentClaim claim_{runtime_, sessions_};
  ConfigCheck config_check_{runtime_};
  std::weak_ptr<void> existence_query_;
  VolumeCut cut_{runtime_,
                 {.is_writer = [this] { return has_claimed_segment(); },
                  .push_markers = [this] { push_snapshot_markers(); }}};
  RequestLimiter limiter_{runtime_};
};

}  // namespace bulkhead
