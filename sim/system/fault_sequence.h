#pragma once

#include <functional>
#include <vector>

#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {

// Correlates faults on one volume: it moves the volume through several cutovers, and then makes a
// part of the zone forget its recent state. Independent faults rarely build up such a history while
// a server that missed it is still away. The kinds, counts, targets and times are random.
class FaultSequence {
 public:
  using Inject = std::function<void(const FaultKind& kind, Host* target)>;

  FaultSequence(FaultContext& context, std::vector<FaultKind> kinds, Inject inject)
      : context_(context), kinds_(std::move(kinds)), inject_(std::move(inject)) {}

  // Repeats the sequence until stop().
  void start();
  void stop() { scope_.cancel(); }

 private:
  void move_volume();
  void forget_state(std::uint64_t fault_count);
  const FaultKind& draw_kind(Stage stage);
  void schedule_step(Duration max_delay, Callback step);

  FaultContext& context_;
  std::vector<FaultKind> kinds_;
  Inject inject_;
  // The move ends when the focused volume has had this many cutovers, or at the deadline.
  int final_cutover_count_ = 0;
  Duration move_deadline_{};
  CallbackScope scope_;
};

}  // namespace bulkhead::sim
