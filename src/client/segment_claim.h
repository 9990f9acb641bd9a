#pragma once

#include <vector>

#include "io/runtime.h"

namespace bulkhead {

class VolumeSession;

// Makes a client the writer of all segments before it writes to any, because the servers keep a
// writer number for each pair ("One writer" in docs/segments.md).
class SegmentClaim {
 public:
  SegmentClaim(Runtime& runtime, const std::vector<VolumeSession*>& sessions)
      : sessions_(sessions), timer_(runtime) {}

  // Ends with VolumeSession::complete_claim() for each unclaimed segment. No effect while it runs.
  void start();
  void cancel();

 private:
  // The client first checks the segments that it has claimed before. Otherwise one that has been
  // superseded there could supersede its successor in a segment that a resize has added.
  enum class Phase { kIdle, kStarting, kVerifying, kClaiming, kFailed };

  void enter_phase(Phase phase);
  void send_requests(Phase phase);
  void finish_phase();

  const std::vector<VolumeSession*>& sessions_;
  Phase phase_ = Phase::kIdle;
  std::uint64_t phase_number_ = 0;  // Identifies the replies that count.
  std::vector<VolumeSession*> asked_sessions_;
  std::size_t reply_count_ = 0;
  Timer timer_;
};

}  // namespace bulkhead
