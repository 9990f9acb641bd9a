#pragma once

#include <vector>

#include "io/runtime.h"

namespace bulkhead {

class VolumeSession;

// Makes a client the only writer of all segments before it writes to any, because the servers keep
// a writer number for each pair ("One writer" in docs/using/segments.md). A round claims segments,
// and then checks for another writer. Of two clients, the one that checks later sees the other's
// claims.
class SegmentClaim {
 public:
  // Of one segment. Each leads to the next, and only the last allows writes.
  enum class State { kUnclaimed, kPending, kAnswered, kComplete };

  SegmentClaim(Runtime& runtime, const std::vector<VolumeSession*>& sessions)
      : runtime_(runtime), sessions_(sessions), timer_(runtime) {}

  // Begins a round, unless one runs.
  void start();
  void cancel();
  // Call when a segment has become kAnswered, or kUnclaimed again.
  void handle_claim_reply();
  // See IoRequest.claim_unix_nanoseconds.
  [[nodiscard]] std::uint64_t get_unix_nanoseconds() const { return unix_nanoseconds_; }

 private:
  // A client verifies one of its earlier claims before it claims a further segment. Otherwise one
  // that has been superseded would supersede its successor there.
  enum class Phase { kIdle, kStarting, kVerifying, kClaiming, kChecking };

  [[nodiscard]] bool has_segment(State state) const;
  void enter_phase(Phase phase);
  void begin_round();
  void send_claims();
  void wait_for_claims();
  void enter_idle_phase();
  void start_check();
  void probe_any_segment(State state, std::size_t first_index);
  void probe_all_segments();
  void finish_round();

  Runtime& runtime_;
  const std::vector<VolumeSession*>& sessions_;
  Phase phase_ = Phase::kIdle;
  std::uint64_t phase_number_ = 0;  // Identifies the replies that count.
  std::uint64_t unix_nanoseconds_ = 0;
  std::vector<VolumeSession*> checked_sessions_;  // They were kAnswered when the check began.
  std::size_t reply_count_ = 0;
  bool may_have_other_writer_ = false;
  Timer timer_;
};

}  // namespace bulkhead
