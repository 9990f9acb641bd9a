#include "sim/system/fault_sequence.h"

#include <algorithm>

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMoveTimeout = 12s;

}  // namespace

void FaultSequence::start() {
  context_.focused_volume_id = VolumeId();
  const Zone::RecordHistory* history = context_.draw_volume();
  if (history == nullptr) return schedule_step(1s, [this] { start(); });
  context_.focused_volume_id = VolumeId(history->back().volume_id());
  final_cutover_count_ =
      count_cutovers(*history) + static_cast<int>(context_.random.draw_between(1, 3));
  move_deadline_ = context_.world.get_time() + kMoveTimeout;
  move_volume();
}

void FaultSequence::move_volume() {
  const Zone::RecordHistory& history = context_.zone.get_volumes().at(context_.focused_volume_id);
  if (history.back().is_deleted()) return start();
  if (count_cutovers(history) >= final_cutover_count_ ||
      context_.world.get_time() >= move_deadline_) {
    return forget_state(context_.random.draw_between(1, 2));
  }
  // A cutover makes its source the primary, so this is the member that has stayed the longest.
  ServerHost* target = context_.draw_members().front();
  context_.damager.take_image();
  if (std::ranges::all_of(context_.draw_members(), &Host::get_process)) {
    inject_(draw_kind(Stage::kMove), target);
  }
  schedule_step(1s, [this] { move_volume(); });
}

void FaultSequence::forget_state(std::uint64_t fault_count) {
  if (fault_count == 0) return schedule_step(15s, [this] { start(); });
  inject_(draw_kind(Stage::kForget), nullptr);
  schedule_step(2s, [this, fault_count] { forget_state(fault_count - 1); });
}

const FaultKind& FaultSequence::draw_kind(Stage stage) {
  std::vector<std::uint64_t> weights;
  weights.reserve(kinds_.size());
  for (const FaultKind& kind : kinds_) {
    weights.push_back(kind.stage == stage ? static_cast<std::uint64_t>(100 * kind.frequency) : 0);
  }
  return kinds_[context_.random.draw_weighted_index(weights)];
}

void FaultSequence::schedule_step(Duration max_delay, Callback step) {
  context_.world.schedule(context_.random.draw_duration({}, max_delay),
                          scope_.wrap(std::move(step)));
}

}  // namespace bulkhead::sim
