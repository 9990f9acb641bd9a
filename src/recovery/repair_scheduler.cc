#include "recovery/repair_scheduler.h"

#include <algorithm>

namespace bulkhead {
namespace {

constexpr Duration kStepInterval = std::chrono::milliseconds(20);
constexpr std::size_t kMaxBlocksPerStep = 64;
constexpr Duration kMinPause = std::chrono::milliseconds(250);
constexpr Duration kMaxPause = std::chrono::seconds(16);

}  // namespace

void RepairScheduler::update_replica(PairId id) {
  Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || !replica->is_intact() ||
      replica->get_bad_block_count() == replica->get_conflict_count()) {
    passes_.erase(id);
    if (replica != nullptr && replica->is_intact() &&
        replica->get_record().audit() == pb::AUDIT_REPAIRING) {
      replicas_.set_audit(*replica, pb::AUDIT_DONE);
    }
    return;
  }
  const Conditions conditions{replica->get_epoch(), replica->is_paired(),
                              replica->get_former_members().size(), replica->get_bad_block_count()};
  Pass& pass = passes_[id];
  if (std::exchange(pass.conditions, conditions) == conditions) return;
  pass.pause = kMinPause;
  pass.due_at = std::min(pass.due_at, runtime_.get_time() + kMinPause);
  if (next_step_at_ > pass.due_at || !timer_.is_pending()) schedule_step(pass.due_at);
}

void RepairScheduler::schedule_step(Time due_at) {
  const Time now = runtime_.get_time();
  next_step_at_ = std::max(due_at, now + kStepInterval);
  timer_.start(next_step_at_ - now, [this] { advance_passes(); });
}

// The replicas take turns, so that one with many lost blocks cannot hold up the others.
void RepairScheduler::advance_passes() {
  Time due_at = Time::max();
  bool has_room = true;
  auto entry = passes_.upper_bound(last_served_id_);
  for (std::size_t count = passes_.size(); count > 0; --count, ++entry) {
    if (entry == passes_.end()) entry = passes_.begin();
    auto& [id, pass] = *entry;
    Replica* replica = replicas_.find_replica(id);
    if (replica == nullptr || !replica->is_intact()) continue;
    if (has_room && pass.due_at <= runtime_.get_time()) has_room = advance_pass(*replica, pass);
    due_at = std::min(due_at, pass.due_at);
  }
  if (due_at != Time::max()) schedule_step(due_at);
}

bool RepairScheduler::advance_pass(Replica& replica, Pass& pass) {
  const PairId id = replica.get_id();
  const bool has_peer = replica.get_link() != nullptr && !replica.get_link()->is_failing();
  const bool has_holder = has_peer || !replica.get_former_members().empty();
  const std::vector<BadBlock> blocks =
      store_.list_bad_blocks(id, {pass.next_offset, kMaxVolumeSize},
                             has_holder && !replica.is_sealed() ? kMaxBlocksPerStep : 0);
  for (const BadBlock& block : blocks) {
    // The peer lacks the write, so a request would only use the rate of the rejoin that sends it.
    const bool awaits_rejoin = has_peer && !replica.is_paired() &&
                               replica.find_uncommitted_write({block.offset, kBlockSize}) != 0;
    if (!awaits_rejoin && block.origin != kConflictOrigin &&
        !repairer_.try_repair(replica, block.offset, /*is_first_attempt=*/false))
      return false;
    pass.next_offset = block.offset + kBlockSize;
    last_served_id_ = id;
  }
  if (blocks.size() == kMaxBlocksPerStep) return true;
  pass.next_offset = 0;
  pass.due_at = runtime_.get_time() + pass.pause;
  pass.pause = std::min(2 * pass.pause, kMaxPause);
  return true;
}

}  // namespace bulkhead
