#include "placement/standby_planner.h"

#include <algorithm>
#include <cmath>

#include "common/saturating.h"

namespace bulkhead::placement {
namespace {

// A standby starts only if this part of the capacity stays unused, and is evicted only once nothing
// does. It would otherwise be copied again after every few writes.
constexpr std::uint64_t kStartMarginDivisor = 400;
// A server installs nothing on a standby with less room, and counts no replica as less.
constexpr std::uint64_t kMinStandbyBytes = kMiB;
// An existing standby yields only to one whose benefit is this many times its own.
constexpr double kDisplacementFactor = 1.25;
// A source replaces a standby for its domain only while fewer of its standbys are being filled.
constexpr std::size_t kMaxFillingCount = 4;
// The time in which a slow server must catch up, once it is rid of its members. It is shorter than
// a verdict.
constexpr Duration kSlowHolderTimeout = std::chrono::seconds(20);

// What the standbys of `node` may occupy beside those of its disk's other shards. A shard lends
// free space, but not what its members have reserved.
std::uint64_t compute_standby_room(
    ZoneMap& zone, const Node& node,
    absl::FunctionRef<std::uint64_t(const Node&)> get_standby_bytes) {
  std::uint64_t room = node.space.get_standby_capacity();
  std::uint64_t used_bytes = 0;
  for (const NodeIndex index : zone.list_pool_nodes(node)) {
    if (index == node.index) continue;
    const Node& other = zone.get_node(index);
    const std::uint64_t free_bytes = other.space.get_lendable_bytes();
    room += free_bytes;
    used_bytes += subtract_saturating(get_standby_bytes(other),
                                      other.space.get_standby_capacity() - free_bytes);
  }
  return subtract_saturating(room, used_bytes);
}

// The members' credits are such a margin already.
std::uint64_t get_start_margin(const Node& node) {
  if (node.space.can_overcommit()) return kMinStandbyBytes;
  return std::max(kMinStandbyBytes, node.space.get_physical_capacity() / kStartMarginDivisor);
}

// Down to one of 16 steps in each power of two.
double round_benefit(double benefit) {
  int exponent = 0;
  const double fraction = std::frexp(benefit, &exponent);
  return std::ldexp(std::floor(std::ldexp(fraction, 5)), exponent - 5);
}

}  // namespace

Result<NodeIndex> StandbyPlanner::reserve_standby(PairId pair_id, std::uint64_t size_bytes,
                                                  const Node& primary, const Node& mirror,
                                                  const Affinity& affinity,
                                                  absl::FunctionRef<bool(const Node&)> is_allowed,
                                                  Time now) {
  const std::optional<NodeIndex> target = selector_.select_node(
      size_bytes, {&primary, &mirror}, affinity,
      [&](const Node& node) { return is_allowed(node) ? std::optional(0.0) : std::nullopt; });
  if (!target) {
    return make_error(StatusCode::kResourceExhausted,
                      "a reserved standby needs {} free on a server in a third rack; choose a "
                      "smaller size or another standby mode, or add servers",
                      format_size(size_bytes));
  }
  zone_.reserve_space(zone_.get_node(*target), pair_id, size_bytes, now,
                      SpaceAccount::Purpose::kStandby);
  reserved_nodes_[pair_id] = *target;
  return *target;
}

// The stall without a standby is proportional to the stored bytes. A long one does more harm than
// several short ones, so the benefit is its square, for each byte that the standby occupies.
double StandbyPlanner::compute_benefit(const Node& node, const ReportedReplica& replica) const {
  if (replica.rules.has_reserved_standby()) return HUGE_VAL;
  if (!settings_.is_standby_enabled || replica.rules.standby != pb::PlacementRules::AUTO ||
      replica.stored_bytes < settings_.standby_threshold_bytes) {
    return 0;
  }
  const auto stored_bytes = static_cast<double>(replica.stored_bytes);
  const std::uint64_t cost = node.space.get_standby_cost(replica.size_bytes, replica.stored_bytes);
  return stored_bytes * stored_bytes / static_cast<double>(std::max<std::uint64_t>(cost, 1));
}

std::uint64_t StandbyPlanner::get_cost(const Option& option, const Node& target) {
  const ReportedReplica& replica = option.replica;
  return replica.rules.has_reserved_standby()
             ? 0
             : std::max(std::min(replica.size_bytes, kMinStandbyBytes),
                        target.space.get_standby_cost(replica.size_bytes, replica.stored_bytes));
}

std::size_t StandbyPlanner::review_node(const Node& node, bool may_spread, Time now) {
  examined_count_ = 0;
  std::vector<PairId> orphan_ids;
  for (auto entry = by_source_.lower_bound({node.index, PairId()});
       entry != by_source_.end() && entry->first == node.index; ++entry) {
    if (!node.is_reporting || node.find_replica(entry->second) == nullptr) {
      orphan_ids.push_back(entry->second);
    }
  }
  for (const PairId pair_id : orphan_ids) {
    const Task* task = queue_.find_task(pair_id);
    if (task == nullptr || !task->is_degraded()) stop_standby(pair_id, now);
  }
  if (!node.is_reporting) return orphan_ids.size();

  if (node.is_in_service())
    allowance_ += subtract_saturating(node.space.get_standby_capacity(), get_start_margin(node));
  for (const ReportedReplica& replica : node.replicas) {
    if (!replica.is_primary) continue;
    const Option option{replica, node, zone_.get_node(replica.peer),
                        compute_benefit(node, replica)};
    if (option.benefit > 0 && !replica.rules.has_reserved_standby()) {
      costs_by_benefit_[round_benefit(option.benefit)] += get_cost(option, node);
    }
    review_option(option, now);
  }
  if (may_spread) spread_standbys(node, now);
  return examined_count_;
}

// A pair has no current standby while its next one fills, so a source replaces few at a time.
void StandbyPlanner::spread_standbys(const Node& node, Time now) {
  std::size_t filling_count = 0;
  std::vector<std::pair<Option, const Node*>> options;
  for (const ReportedReplica& replica : node.replicas) {
    const Task* task = replica.is_primary ? queue_.find_task(replica.pair_id) : nullptr;
    if (task == nullptr || !task->is_standby()) continue;
    const Node& holder = zone_.get_node(*task->move->target);
    const Candidate* copy = holder.find_candidate(replica.pair_id);
    if (!task->blocked_until &&
        (copy == nullptr || copy->stored_bytes < replica.stored_bytes / 8 * 7))
      ++filling_count;
    const Option option{replica, node, zone_.get_node(replica.peer),
                        compute_benefit(node, replica)};
    if (option.benefit > 0 && option.count_shared_domains(holder) > 0)
      options.emplace_back(option, &holder);
  }
  for (const auto& [option, holder] : options) {
    if (filling_count >= kMaxFillingCount) return;
    const PairId pair_id = option.replica.pair_id;
    if (!standbys_.contains(pair_id) || moves_.find_paired_peer(node, option.replica) == nullptr)
      continue;
    if (const Node* target = select_spread_target(option, *holder, now)) {
      stop_standby(pair_id, now);
      start_standby(option, *target, now);
      ++filling_count;
    }
  }
}

// It displaces no other standby, which might then return to this one's domain.
const Node* StandbyPlanner::select_spread_target(const Option& option, const Node& holder,
                                                 Time now) {
  const int shared_count = option.count_shared_domains(holder);
  if (!may_start_standby() ||
      shared_count <= zone_.get_domains().count_unavoidable_sharing({&option.node, &option.peer},
                                                                    option.replica.size_bytes)) {
    return nullptr;
  }
  const auto is_better = [&](const Node* target) {
    return target != nullptr && option.count_shared_domains(*target) < shared_count &&
           target->is_healthy() && list_displaced(option, *target)->empty();
  };
  if (const Node* other = find_holder(option, now); is_better(other)) return other;
  const Node* target = select_target(option);
  return is_better(target) ? target : nullptr;
}

bool StandbyPlanner::finish_sweep() {
  const bool is_first = !minimum_benefit_;
  minimum_benefit_ = 0;
  std::uint64_t total_bytes = 0;
  for (const auto& [benefit, bytes] : costs_by_benefit_) {
    total_bytes += bytes;
    if (total_bytes <= allowance_) continue;
    minimum_benefit_ = benefit;
    break;
  }
  costs_by_benefit_.clear();
  allowance_ = 0;
  absl::erase_if(reserved_nodes_, [&](const auto& entry) {
    return zone_.get_node(entry.second).space.get_reservation(entry.first) == 0;
  });
  return is_first;
}

void StandbyPlanner::review_pair(const Node& node, const ReportedReplica& replica, Time now) {
  review_option({replica, node, zone_.get_node(replica.peer), compute_benefit(node, replica)}, now);
}

void StandbyPlanner::review_option(const Option& option, Time now) {
  const PairId pair_id = option.replica.pair_id;
  // The zone's minimum only keeps standbys from starting. One that exists leaves when another
  // displaces it, or when its server needs the space.
  const bool is_useful = option.benefit > 0;
  if (!is_useful && !standbys_.contains(pair_id)) return;
  Task* task = queue_.find_task(pair_id);
  // A degraded pair may be about to use its standby.
  if (moves_.find_paired_peer(option.node, option.replica) == nullptr) return;
  if (task != nullptr && !task->is_standby()) return unindex_standby(pair_id);

  if (task != nullptr) {
    const Move& move = *task->move;
    const Node& target = zone_.get_node(*move.target);
    const bool has_same_members = std::minmax(move.source, move.replaced) ==
                                  std::minmax(option.node.index, option.peer.index);
    const bool has_failed = task->blocked_until && (target.find_copy(pair_id) == nullptr ||
                                                    task->retry_reason == WaitReason::kNoSpace);
    if (!has_same_members) {
      stop_standby(pair_id, now);
    } else if (!is_useful || has_failed || !can_keep(option, target, now)) {
      // A reserved standby stays until another has begun.
      if (!option.replica.rules.has_reserved_standby())
        return evict_standby(pair_id, target.index, now);
      replace_standby(option, target, now);
      return;
    } else if (has_better_holder(option, target, now)) {
      evict_standby(pair_id, target.index, now);
    } else if (is_unreachable_for_long(*task, now) && replace_standby(option, target, now)) {
      // It would otherwise be the better holder until its successor is half full.
      if (!option.replica.rules.has_reserved_standby()) evict_standby(pair_id, target.index, now);
      return;
    } else {
      task->follow_replica(option.replica);
      evict_surplus_standbys(pair_id, target);
      return index_standby(option, move.source, target);
    }
  }
  unindex_standby(pair_id);
  if (!is_useful) return;
  // The holder may have an earlier leader's standby.
  const Node* target = find_holder(option, now);
  if (target == nullptr && option.benefit >= minimum_benefit_.value_or(HUGE_VAL) &&
      may_start_standby()) {
    target = select_target(option);
  }
  if (target != nullptr) start_standby(option, *target, now);
}

// Many failed links are probably one fault, which ends before the standbys could be rebuilt.
bool StandbyPlanner::is_unreachable_for_long(Task& task, Time now) const {
  const Node& source = zone_.get_node(task.move->source);
  const Node& target = zone_.get_node(*task.move->target);
  if (!target.is_reporting || source.is_impaired) {
    task.unreachable_since.reset();
    return false;
  }
  // No copy is attempted to such a target, and so none fails.
  if (task.blocked_until && (target.is_impaired || !source.can_reach(target)))
    task.unreachable_since = task.unreachable_since.value_or(now);
  const Duration timeout =
      zone_.are_many_servers_cut_off() ? policy_.standby_hold_down : policy_.correlated_hold_down;
  return task.blocked_until && task.unreachable_since && now - *task.unreachable_since >= timeout;
}

bool StandbyPlanner::replace_standby(const Option& option, const Node& holder, Time now) {
  const Node* target = may_start_standby() ? select_target(option) : nullptr;
  if (target == nullptr || target == &holder || !option.node.can_reach(*target)) return false;
  stop_standby(option.replica.pair_id, now);
  start_standby(option, *target, now);
  return true;
}

// A former member may report its cached copy only after a whole copy has begun elsewhere.
bool StandbyPlanner::has_better_holder(const Option& option, const Node& target, Time now) const {
  const ReportedReplica& replica = option.replica;
  const Candidate* copy = target.find_copy(replica.pair_id);
  if (replica.rules.has_reserved_standby() ||
      (copy != nullptr && copy->stored_bytes >= replica.stored_bytes / 2)) {
    return false;
  }
  const Node* holder = find_holder(option, now);
  return holder != nullptr && holder != &target && holder->is_reporting &&
         option.count_shared_domains(*holder) <= option.count_shared_domains(target) &&
         holder->estimate_missing_bytes(replica.pair_id, replica.stored_bytes,
                                        replica.last_sequence) < replica.stored_bytes / 2;
}

// Most verdicts of peers are transient, and rebuilding a server's standbys takes far longer.
bool StandbyPlanner::can_stay_on_slow_node(PairId pair_id, const Node& node, Time now) const {
  if (node.reported_health != NodeHealth::kHealthy) return false;
  if (now - node.slow_since < kSlowHolderTimeout) return true;
  const Task* task = queue_.find_task(pair_id);
  return task != nullptr && task->assignment && task->assignment->target == node.index &&
         task->assignment->remaining_bytes <= kMiB + task->assignment->written_bytes_per_second;
}

// A server that has just fallen silent will probably return, and then lack only a delta.
bool StandbyPlanner::can_keep(const Option& option, const Node& target, Time now) const {
  const bool is_available =
      target.is_reporting
          ? target.is_in_service() &&
                (!target.is_slow || can_stay_on_slow_node(option.replica.pair_id, target, now))
          : !target.is_replaced() &&
                (hold_down_.is_active() ||
                 is_recent(target.reported_at, policy_.correlated_hold_down, now));
  return is_available && target.rack != option.node.rack && target.rack != option.peer.rack &&
         (target.get_room_for(option.replica.pair_id) >= option.replica.size_bytes ||
          (target.space.can_overcommit() && !option.replica.rules.has_reserved_standby()));
}

const Node* StandbyPlanner::find_holder(const Option& option, Time now) const {
  const ReportedReplica& replica = option.replica;
  std::vector<NodeIndex> holders = zone_.find_copy_holders(replica.pair_id);
  if (const auto reserved = reserved_nodes_.find(replica.pair_id);
      reserved != reserved_nodes_.end()) {
    holders.push_back(reserved->second);
  }
  const Node* best = nullptr;
  std::pair<int, std::uint64_t> best_rank;
  for (const NodeIndex index : holders) {
    const Node& holder = zone_.get_node(index);
    const std::pair rank(option.count_shared_domains(holder),
                         holder.estimate_missing_bytes(replica.pair_id, replica.stored_bytes,
                                                       replica.last_sequence));
    if (can_keep(option, holder, now) && list_displaced(option, holder) &&
        (best == nullptr || rank < best_rank)) {
      best = &holder;
      best_rank = rank;
    }
  }
  return best;
}

std::optional<std::vector<PairId>> StandbyPlanner::list_displaced(const Option& option,
                                                                  const Node& target) const {
  std::vector<PairId> pair_ids;
  const std::uint64_t cost = get_cost(option, target);
  if (cost == 0) return pair_ids;
  if (!target.space.can_create_standby(option.replica.size_bytes) &&
      target.find_copy(option.replica.pair_id) == nullptr) {
    return std::nullopt;
  }
  const auto get_planned_bytes = [this](const Node& node) {
    const auto planned = planned_bytes_.find(node.index);
    return planned == planned_bytes_.end() ? 0 : planned->second;
  };
  std::uint64_t bytes = cost + get_planned_bytes(target) + get_start_margin(target);
  const std::uint64_t allowance = compute_standby_room(zone_, target, get_planned_bytes);
  for (auto entry = by_target_.lower_bound({target.index, 0, PairId()}); bytes > allowance;
       ++entry) {
    if (entry == by_target_.end()) return std::nullopt;
    const auto& [node, benefit, pair_id] = *entry;
    if (node != target.index || benefit * kDisplacementFactor >= option.benefit)
      return std::nullopt;
    bytes -= standbys_.at(pair_id).bytes;
    pair_ids.push_back(pair_id);
  }
  return pair_ids;
}

const Node* StandbyPlanner::select_target(const Option& option) {
  const ReportedReplica& replica = option.replica;
  const Affinity affinity(zone_, queue_, policy_, replica.pair_id, replica.rules);
  examined_count_ += affinity.get_cost();
  const auto get_load = [&](const Node& node) -> std::optional<double> {
    ++examined_count_;
    const auto displaced_ids = list_displaced(option, node);
    if (!displaced_ids) return HUGE_VAL;
    // A standby starts with its volume's first write, so its data says little about its later load.
    return static_cast<double>(planned_size_bytes_[node.index]) /
               static_cast<double>(node.space.get_capacity()) +
           (displaced_ids->empty() ? 0 : 1);
  };
  // A standby that can be promoted without its size needs room only for its data.
  const bool is_thin = option.node.space.can_overcommit() && !replica.rules.has_reserved_standby();
  const std::uint64_t size_bytes = is_thin ? 0 : replica.size_bytes;
  const std::optional<NodeIndex> index =
      selector_.select_node(size_bytes, {&option.node, &option.peer}, affinity, get_load);
  if (!index) return nullptr;
  const Node& target = zone_.get_node(*index);
  const bool is_usable =
      target.get_health() == NodeHealth::kHealthy && list_displaced(option, target) &&
      (replica.rules.has_reserved_standby() || !affinity.exceeds_server_limit(target));
  return is_usable ? &target : nullptr;
}

void StandbyPlanner::start_standby(const Option& option, const Node& target, Time now) {
  const PairId pair_id = option.replica.pair_id;
  const std::vector<PairId> displaced_ids = *list_displaced(option, target);
  for (const PairId displaced_id : displaced_ids) evict_standby(displaced_id, target.index, now);
  const bool is_source = option.replica.is_primary;
  const Move move{.priority = Priority::kBackground,
                  .reason = MoveReason::kStandby,
                  .source = is_source ? option.node.index : option.peer.index,
                  .replaced = is_source ? option.peer.index : option.node.index,
                  .target = target.index};
  tracker_.add_move(option.replica, move, now);
  index_standby(option, move.source, target);
  reserved_nodes_.erase(pair_id);
}

// No server ends a reserved standby by itself, also after its pair has got another.
void StandbyPlanner::evict_surplus_standbys(PairId pair_id, const Node& target) {
  if (target.find_candidate(pair_id) == nullptr) return;
  for (const NodeIndex index : zone_.find_candidate_holders(pair_id)) {
    const Node& holder = zone_.get_node(index);
    if (index != target.index && holder.is_reporting &&
        holder.find_candidate(pair_id)->is_reserved_standby) {
      outbox_[index].evicted_volume_ids.insert(pair_id);
    }
  }
}

void StandbyPlanner::index_standby(const Option& option, NodeIndex source, const Node& target) {
  const ReportedReplica& replica = option.replica;
  const PairId pair_id = replica.pair_id;
  const Standby standby{source, target.index, get_cost(option, target), option.benefit,
                        replica.rules.has_reserved_standby() ? 0 : replica.size_bytes};
  if (const auto found = standbys_.find(pair_id);
      found != standbys_.end() && found->second == standby)
    return;
  unindex_standby(pair_id);
  standbys_[pair_id] = standby;
  by_source_.emplace(standby.source, pair_id);
  by_target_.emplace(standby.target, standby.benefit, pair_id);
  planned_bytes_[standby.target] += standby.bytes;
  planned_size_bytes_[standby.target] += standby.size_bytes;
}

void StandbyPlanner::unindex_standby(PairId pair_id) {
  const auto entry = standbys_.extract(pair_id);
  if (!entry) return;
  const Standby& standby = entry.mapped();
  by_source_.erase({standby.source, pair_id});
  by_target_.erase({standby.target, standby.benefit, pair_id});
  planned_bytes_[standby.target] -= standby.bytes;
  planned_size_bytes_[standby.target] -= standby.size_bytes;
}

void StandbyPlanner::stop_standby(PairId pair_id, Time now) {
  unindex_standby(pair_id);
  Task* task = queue_.find_task(pair_id);
  if (task != nullptr && task->is_standby()) tracker_.cancel_move(*task, now);
}

// The standby of a pair that is degraded or moving may be about to become a member.
void StandbyPlanner::evict_standby(PairId pair_id, NodeIndex holder, Time now) {
  const Task* task = queue_.find_task(pair_id);
  if (task != nullptr && !task->is_standby()) return unindex_standby(pair_id);
  if (task == nullptr || task->move->target == holder) stop_standby(pair_id, now);
  if (zone_.get_node(holder).is_reporting) outbox_[holder].evicted_volume_ids.insert(pair_id);
}

void StandbyPlanner::evict_copies_of_draining_nodes(Time now) {
  for (const Node& node : zone_.get_nodes()) {
    if (node.mode != pb::SetServerMode::DRAINING) continue;
    for (const Candidate& copy : node.cached_copies) {
      outbox_[node.index].evicted_volume_ids.insert(copy.pair_id);
    }
    for (const Candidate& copy : node.candidates) {
      if (copy.is_standby || copy.is_reserved_standby) evict_standby(copy.pair_id, node.index, now);
    }
  }
}

void StandbyPlanner::evict_standbys(const Node& node, Time now) {
  // A node with credits evicts a standby by itself, when a write needs its space.
  if (node.space.can_overcommit() ||
      node.space.get_standby_bytes() <= node.space.get_standby_capacity()) {
    return;
  }
  const std::uint64_t room = compute_standby_room(
      zone_, node, [](const Node& other) { return other.space.get_standby_bytes(); });
  std::uint64_t excess_bytes = subtract_saturating(
      node.space.get_standby_bytes(), std::max(room, node.space.get_standby_capacity()));
  std::vector<std::pair<double, const Candidate*>> copies;
  for (const Candidate& copy : node.candidates) {
    const Task* task = queue_.find_task(copy.pair_id);
    if (!copy.is_standby || (task != nullptr && !task->is_standby())) continue;
    const auto standby = standbys_.find(copy.pair_id);
    copies.emplace_back(standby == standbys_.end() ? 0 : standby->second.benefit, &copy);
  }
  std::ranges::sort(copies);
  for (const auto& [benefit, copy] : copies) {
    if (excess_bytes == 0) return;
    evict_standby(copy->pair_id, node.index, now);
    excess_bytes = subtract_saturating(
        excess_bytes, node.space.get_standby_cost(copy->size_bytes, copy->stored_bytes));
  }
}

}  // namespace bulkhead::placement
