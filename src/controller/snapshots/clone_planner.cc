#include "controller/snapshots/clone_planner.h"

#include "common/mix_bits.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

// A holder's clones of one snapshot take at most half of the space that its other volumes leave,
// but it may have this many.
constexpr std::uint64_t kMinCloneLimit = 4;
// The limits are granted once more for each such time that a fetch takes, so that a large snapshot
// or a small budget slows the creates and never stops them.
constexpr Duration kCloneLimitRenewalInterval = std::chrono::seconds(10);
// A fetch is abandoned after the first of these, plus the snapshot's size at the second.
constexpr Duration kOriginFetchTimeout = std::chrono::minutes(5);
constexpr double kMinOriginFetchRate = 10 * kMiB;
// A fetched origin cannot be evicted, so one without a clone must not hold its space for long.
constexpr Duration kUnusedOriginLifetime = std::chrono::minutes(5);
constexpr Duration kRecentCloneInterval = std::chrono::minutes(1);
constexpr Duration kOriginRefreshInterval = std::chrono::seconds(5);
constexpr Duration kOriginPlacementTimeout = std::chrono::seconds(2);
constexpr Duration kCloneWaiterPollInterval = std::chrono::milliseconds(50);
// A waiting create holds one of the API's slots for the zone, of which there are at least 8. So
// only this many wait for a fetch until their timeout, and the others only for the time below.
constexpr std::size_t kMaxLongWaitCount = 4;
constexpr Duration kShortCloneWait = std::chrono::milliseconds(200);
// Leaves time for an error to reach the caller before its own timeout.
constexpr Duration kCloneReplyMargin = std::chrono::milliseconds(200);

Status make_clone_retry_error(std::string_view cause) {
  return add_reason(absl::UnavailableError(std::string(cause)), pb::Error::OPERATION_PENDING);
}

}  // namespace

void ClonePlanner::request_plan(const AdminCallPointer& call, std::vector<CloneSource> sources,
                                const pb::VolumeRecord& clone, Duration timeout,
                                SpacePlanner::PlanCallback on_done) {
  const auto record = std::make_shared<const pb::VolumeRecord>(clone);
  // Null for a segment beyond the snapshot's end, which is blank.
  const auto find_source = [shared = std::make_shared<std::vector<CloneSource>>(std::move(sources)),
                            record](const Growth& growth) {
    const std::uint64_t index = growth.id - record->volume_id();
    return index < shared->size() ? &(*shared)[index] : nullptr;
  };
  SpacePlanner::Strategy strategy;
  strategy.is_clone = true;
  strategy.place_pair = [this, call, record, find_source](const Growth& growth,
                                                          Duration remaining_time,
                                                          SpacePlanner::GrowthCallback on_placed) {
    if (const CloneSource* source = find_source(growth))
      return add_waiter(*source, {call, record, growth, std::move(on_placed), runtime_.get_time()});
    space_.place_pair(*record, growth, remaining_time, std::move(on_placed));
  };
  strategy.select_space = [this, record, find_source](PurgeSelector& selector,
                                                      const Growth& growth) {
    const int replica_count = count_reserved_replicas(*record);
    if (const CloneSource* source = find_source(growth))
      return select_space(selector, *source, growth, replica_count);
    return selector.add_replicas(replica_count, get_allocated_size(growth.size_bytes));
  };
  space_.request_plan(clone, strategy, timeout, std::move(on_done));
}

bool ClonePlanner::select_space(PurgeSelector& selector, const CloneSource& source,
                                const Growth& growth, int replica_count) const {
  const auto origin = origins_.find(source.origin.cut_id());
  if (origin == origins_.end()) return false;
  std::set<NodeId> holder_ids;
  for (const Holder& holder : list_holders(origin->second)) holder_ids.insert(holder.node_id);
  return selector.add_clone(replica_count, get_allocated_size(growth.size_bytes), holder_ids,
                            estimate_staged_bytes(origin->second));
}

void ClonePlanner::add_waiter(const CloneSource& source, Waiter waiter) {
  const Time now = runtime_.get_time();
  Origin& origin = origins_.try_emplace(source.origin.cut_id(), runtime_).first->second;
  origin.cut_id = source.origin.cut_id();
  origin.source_id = source.pair_id;
  origin.size_bytes = source.size_bytes;
  origin.clone_size_bytes = waiter.growth.size_bytes;
  waiter.growth.origin = source.origin;
  if (origin.recent_count > 0 && now - origin.requested_at > kRecentCloneInterval)
    origin.recent_count = 0;
  origin.requested_at = now;
  ++origin.recent_count;
  origin.waiters.push_back(std::move(waiter));
  schedule_advance(origin, Duration::zero());
}

void ClonePlanner::schedule_advance(Origin& origin, Duration delay) {
  origin.timer.start(delay, [this, &origin] { advance_origin(origin); });
}

void ClonePlanner::advance_origin(Origin& origin) {
  if (origin.is_calling) return;
  const Time now = runtime_.get_time();
  std::erase_if(origin.placed_clones, [&](const auto& entry) {
    return zone_.volumes.find(entry.first) != nullptr ||
           now - entry.second.placed_at > kOriginRefreshInterval;
  });
  update_staged_nodes(origin);
  if (origin.waiters.empty() && origin.staged_at.empty() &&
      now - origin.requested_at > kRecentCloneInterval) {
    origins_.erase(std::uint64_t{origin.cut_id});
    return;
  }
  schedule_advance(origin,
                   origin.waiters.empty() ? kOriginRefreshInterval : kCloneWaiterPollInterval);
  if (!has_source_snapshot(origin)) {
    if (origin.waiters.empty()) return;
    return finish_first_waiter(origin, absl::NotFoundError("the snapshot was deleted"));
  }
  const std::vector<Holder> holders = list_holders(origin);
  if (now >= origin.next_refresh_at) send_origin_requests(origin, holders);
  refuse_expired_waiters(origin);
  if (origin.waiters.empty()) return;
  if (holders.size() < 2) {
    return finish_first_waiter(
        origin, make_clone_retry_error("the snapshot is degraded: retry once it has two copies"));
  }
  // Purges have made the room on the holders that a plan names, unless one has lost the snapshot.
  Growth& growth = origin.waiters.front().growth;
  std::vector<NodeId>& planned_ids = growth.allowed_node_ids;
  std::erase_if(planned_ids,
                [&](NodeId id) { return std::ranges::count(holders, id, &Holder::node_id) == 0; });
  if (planned_ids.size() < 2) growth.clear_layout();
  if (planned_ids.empty() && needs_new_holders(origin, holders))
    return request_new_holders(origin, holders);
  place_first_waiter(origin, holders);
}

void ClonePlanner::refuse_expired_waiters(Origin& origin) {
  if (!find_fetch_start(origin)) return;
  std::vector<SpacePlanner::GrowthCallback> completions;
  for (Waiter& waiter : std::exchange(origin.waiters, {})) {
    if (waiter.call->is_abandoned() || waiter.call->get_remaining_time() <= kCloneReplyMargin ||
        (runtime_.get_time() - waiter.added_at >= kShortCloneWait &&
         !try_begin_long_wait(waiter))) {
      completions.push_back(std::move(waiter.on_done));
    } else {
      origin.waiters.push_back(std::move(waiter));
    }
  }
  // A completion may add a waiter.
  for (SpacePlanner::GrowthCallback& on_done : completions) {
    on_done(make_clone_retry_error(
        "the snapshot is being copied to further servers, within the zone's recovery budget: "
        "repeat the create until it succeeds"));
  }
}

// The waiters of one call share its token.
bool ClonePlanner::try_begin_long_wait(Waiter& waiter) {
  if (waiter.long_wait_token != nullptr) return true;
  std::erase_if(long_wait_tokens_, [](const auto& token) { return token.expired(); });
  for (const auto& token : long_wait_tokens_) {
    if (*token.lock() != waiter.call) continue;
    waiter.long_wait_token = token.lock();
    return true;
  }
  if (long_wait_tokens_.size() == kMaxLongWaitCount) return false;
  waiter.long_wait_token = std::make_shared<AdminCallPointer>(waiter.call);
  long_wait_tokens_.emplace_back(waiter.long_wait_token);
  return true;
}

void ClonePlanner::update_staged_nodes(Origin& origin) {
  const Time now = runtime_.get_time();
  if (find_fetch_start(origin)) origin.last_fetch_at = now;
  const bool is_idle =
      now - std::max(origin.requested_at, origin.last_fetch_at) > kUnusedOriginLifetime;
  const auto is_needed = [&](NodeId node_id, Time staged_at) {
    const auto is_member = [&](const auto& entry) {
      return std::ranges::count(entry.second.node_ids, node_id) > 0;
    };
    if (std::ranges::any_of(origin.placed_clones, is_member)) return true;
    // It stays until the node has created its first clone.
    if (zone_.volumes.count_clones(origin.cut_id, node_id) > 0 && !is_idle)
      return !zone_.snapshots.get_origin_holders(origin.cut_id).contains(node_id);
    if (!has_source_snapshot(origin) || zone_.nodes.find(node_id)->liveness == Liveness::kDown)
      return false;
    if (is_fetched(origin, node_id)) return !is_idle;
    // No clone fits there any more, and the fetch may be stuck. Placement may not know that yet,
    // and would choose the node again at once.
    if (now - staged_at >= kOriginRefreshInterval &&
        PurgeSelector(zone_, std::set{node_id}).lacks_space(node_id, origin.size_bytes)) {
      return false;
    }
    const auto size_bytes = static_cast<double>(origin.size_bytes);
    return now - staged_at < kOriginFetchTimeout + from_seconds(size_bytes / kMinOriginFetchRate);
  };
  std::erase_if(origin.staged_at, [&](const auto& entry) {
    if (is_needed(entry.first, entry.second)) return false;
    pb::OriginRequest withdrawal;
    withdrawal.set_cut_id(origin.cut_id);
    withdrawal.set_is_withdrawn(true);
    nodes_.get_channel(entry.first).push_origin_request(std::move(withdrawal));
    return true;
  });
}

void ClonePlanner::send_origin_requests(Origin& origin, const std::vector<Holder>& holders) {
  constexpr std::size_t kMaxSourceCount = 4;
  origin.next_refresh_at = runtime_.get_time() + kOriginRefreshInterval;
  std::size_t fetch_count = 0;
  for (const auto& [node_id, staged_at] : origin.staged_at) {
    pb::OriginRequest request;
    request.set_cut_id(origin.cut_id);
    request.set_size_bytes(origin.size_bytes);
    request.set_is_unreserved(true);
    // Each fetch begins with another holder.
    for (std::size_t index = 0; index < std::min(holders.size(), kMaxSourceCount); ++index) {
      const NodeId source_id = holders[(fetch_count + index) % holders.size()].node_id;
      if (source_id != node_id) *request.add_holders() = zone_.nodes.find(source_id)->get_member();
    }
    fetch_count += is_fetched(origin, node_id) ? 0 : 1;
    nodes_.get_channel(node_id).push_origin_request(std::move(request));
  }
}

bool ClonePlanner::needs_new_holders(const Origin& origin,
                                     const std::vector<Holder>& holders) const {
  if (runtime_.get_time() < origin.next_spread_at) return false;
  std::uint64_t spare_count = 0;
  std::uint64_t limit_sum = 0;
  for (const Holder& holder : holders) {
    spare_count += holder.clone_limit - std::min(holder.clone_limit, holder.clone_count);
    limit_sum += holder.clone_limit;
  }
  std::size_t fetch_count = 0;
  for (const auto& [node_id, staged_at] : origin.staged_at) {
    if (is_fetched(origin, node_id)) continue;
    spare_count += describe_holder(origin, node_id).clone_limit;
    ++fetch_count;
  }
  if (origin.lacks_pair && fetch_count == 0) return true;
  // A series of creates is expected to go on, so the fetches begin before they are needed.
  const std::uint64_t expected_count =
      std::min(limit_sum / holders.size(), 2 * (origin.recent_count - 1));
  return fetch_count + 2 <= holders.size() &&
         spare_count < 2 * origin.waiters.size() + expected_count;
}

void ClonePlanner::request_new_holders(Origin& origin, const std::vector<Holder>& holders) {
  const Waiter& waiter = origin.waiters.front();
  pb::PlacementRequest request = space_.make_request(*waiter.clone, waiter.growth);
  request.set_is_space_settled(true);
  pb::PlaceVolume& place = *request.mutable_place_volume();
  place.set_volume_id(origin.cut_id);
  place.mutable_new_holders()->set_origin_bytes(estimate_staged_bytes(origin));
  for (const Holder& holder : holders) place.mutable_new_holders()->add_holder_ids(holder.node_id);
  for (const auto& [node_id, staged_at] : origin.staged_at)
    place.mutable_new_holders()->add_holder_ids(node_id);
  origin.is_calling = true;
  space_.call_placement(std::move(request), kOriginPlacementTimeout,
                        [this, &origin](const Result<pb::PlacementReply>& reply) {
                          origin.is_calling = false;
                          const Time now = runtime_.get_time();
                          const std::size_t previous_count = origin.staged_at.size();
                          const pb::Placed placed = reply.ok() ? reply->placed() : pb::Placed();
                          for (const NodeId id : {NodeId(placed.primary_node_id()),
                                                  NodeId(placed.mirror_node_id())}) {
                            if (zone_.nodes.is_in_service(id) && zone_.nodes.find(id)->is_up())
                              origin.staged_at.try_emplace(id, now);
                          }
                          if (origin.staged_at.size() == previous_count) {
                            origin.next_spread_at = now + kOriginRefreshInterval;
                          } else {
                            origin.next_refresh_at = now;
                          }
                          origin.lacks_pair = false;
                          advance_origin(origin);
                        });
}

void ClonePlanner::place_first_waiter(Origin& origin, const std::vector<Holder>& holders) {
  const Time now = runtime_.get_time();
  const std::optional<Time> fetch_start = find_fetch_start(origin);
  const Waiter& waiter = origin.waiters.front();
  const bool is_planned = !waiter.growth.allowed_node_ids.empty();
  const bool is_last_attempt = is_planned || (!fetch_start && now < origin.next_spread_at);
  const std::uint64_t limit_factor =
      1 + (now - fetch_start.value_or(now)) / kCloneLimitRenewalInterval;
  pb::PlacementRequest request = space_.make_request(*waiter.clone, waiter.growth);
  if (!is_last_attempt) request.set_is_space_settled(true);
  for (const Holder& holder : holders) {
    if (!is_planned && (is_last_attempt || holder.clone_count < holder.clone_limit * limit_factor))
      request.mutable_place_volume()->add_allowed_node_ids(holder.node_id);
  }
  const auto wait_for_holders = [this, &origin] {
    origin.lacks_pair = true;
    schedule_advance(origin,
                     find_fetch_start(origin) ? kCloneWaiterPollInterval : Duration::zero());
  };
  if (request.place_volume().allowed_node_ids_size() < 2) return wait_for_holders();
  origin.is_calling = true;
  space_.call_placement(std::move(request),
                        std::clamp(waiter.call->get_remaining_time() * 9 / 10, Duration::zero(),
                                   kOriginPlacementTimeout),
                        [this, &origin, pair = waiter.growth, is_last_attempt,
                         wait_for_holders](const Result<pb::PlacementReply>& reply) mutable {
                          origin.is_calling = false;
                          if (absl::IsResourceExhausted(reply.status())) {
                            if (!is_last_attempt) return wait_for_holders();
                            // The next request may follow a purge on any node.
                            origin.next_spread_at = Time::min();
                          }
                          if (!reply.ok()) return finish_first_waiter(origin, reply.status());
                          pair.node_ids = {NodeId(reply->placed().primary_node_id()),
                                           NodeId(reply->placed().mirror_node_id())};
                          // The snapshot, or a node's last clone of it, may have been deleted
                          // during the call.
                          const std::vector<Holder> current = list_holders(origin);
                          const auto is_holder = [&](NodeId id) {
                            return std::ranges::count(current, id, &Holder::node_id) > 0;
                          };
                          if (!std::ranges::all_of(pair.node_ids, is_holder))
                            return schedule_advance(origin, kCloneWaiterPollInterval);
                          origin.placed_clones[pair.id] = {pair.node_ids, runtime_.get_time()};
                          finish_first_waiter(origin, std::move(pair));
                        });
}

void ClonePlanner::finish_first_waiter(Origin& origin, Result<Growth> growth) {
  SpacePlanner::GrowthCallback on_done = std::move(origin.waiters.front().on_done);
  origin.waiters.pop_front();
  origin.lacks_pair = false;
  schedule_advance(origin, Duration::zero());
  on_done(std::move(growth));
}

bool ClonePlanner::has_source_snapshot(const Origin& origin) const {
  const pb::VolumeRecord* source = zone_.volumes.find(origin.source_id);
  return source != nullptr && !source->is_deleted() &&
         std::ranges::count(source->snapshots().entries(), origin.cut_id,
                            &pb::SnapshotPlan::Entry::cut_id) > 0;
}

std::uint64_t ClonePlanner::estimate_staged_bytes(const Origin& origin) const {
  // No report has one snapshot's size, and a trim or a revert can leave the head with less. What
  // all snapshots hold is an upper bound, but it leaves out what they read from an origin.
  std::uint64_t data_bytes = zone_.activity.find_stored_bytes(origin.source_id).value_or(0);
  if (const pb::VolumeRecord* source = zone_.volumes.find(origin.source_id)) {
    if (source->has_origin()) {
      data_bytes += zone_.snapshot_usages.get_pinned_bytes(origin.source_id,
                                                           NodeId(source->primary_node_id()));
    }
    data_bytes = std::max(data_bytes, zone_.snapshot_usages.get_pair_usage(*source).held_bytes());
  }
  // An unreserved replica keeps only its room in the store's manifest.
  return std::min(origin.size_bytes, kMiB) + std::min(origin.size_bytes, data_bytes);
}

std::vector<ClonePlanner::Holder> ClonePlanner::list_holders(const Origin& origin) const {
  if (!has_source_snapshot(origin)) return {};
  absl::btree_set<NodeId> node_ids;
  for (const auto& [node_id, report] : zone_.snapshots.get_reports(origin.source_id)) {
    const auto is_usable = [&](const pb::HeldSnapshot& held) {
      return held.cut_id() == origin.cut_id && !held.is_partial() && !held.is_damaged();
    };
    if (is_member(*zone_.volumes.find(origin.source_id), node_id) &&
        std::ranges::any_of(report.snapshots(), is_usable))
      node_ids.insert(node_id);
  }
  // A report is late, and the records show at once that a node's last clone is deleted or has left.
  for (const auto& [node_id, count] : zone_.snapshots.get_origin_holders(origin.cut_id)) {
    if (zone_.volumes.count_clones(origin.cut_id, node_id) > 0) node_ids.insert(node_id);
  }
  for (const auto& [node_id, staged_at] : origin.staged_at) {
    if (is_fetched(origin, node_id)) node_ids.insert(node_id);
  }
  std::vector<Holder> holders;
  for (const NodeId node_id : node_ids) {
    if (zone_.nodes.find(node_id)->is_up()) holders.push_back(describe_holder(origin, node_id));
  }
  // Equally used holders form different pairs, so that a failure has many sources.
  const VolumeId seed = origin.waiters.empty() ? VolumeId() : origin.waiters.front().growth.id;
  std::ranges::sort(holders, {}, [&](const Holder& holder) {
    return std::pair(holder.clone_count * zone_.max_clones_per_holder / holder.clone_limit,
                     mix_bits(holder.node_id ^ seed));
  });
  return holders;
}

ClonePlanner::Holder ClonePlanner::describe_holder(const Origin& origin, NodeId node_id) const {
  Holder holder{node_id, zone_.volumes.count_clones(origin.cut_id, node_id)};
  const std::uint64_t capacity = zone_.nodes.find(node_id)->record.description().capacity_bytes();
  const std::uint64_t free_bytes =
      capacity - std::min(capacity, zone_.volumes.get_node_usage(node_id).allocated_bytes);
  holder.clone_limit = std::clamp(
      (free_bytes / get_allocated_size(origin.clone_size_bytes) + holder.clone_count) / 2,
      std::min(kMinCloneLimit, zone_.max_clones_per_holder), zone_.max_clones_per_holder);
  for (const auto& [id, placed] : origin.placed_clones)
    holder.clone_count += std::ranges::count(placed.node_ids, node_id);
  return holder;
}

bool ClonePlanner::is_fetched(const Origin& origin, NodeId node_id) const {
  return zone_.snapshots.get_report(VolumeId(origin.cut_id), node_id).origin_cut_id() ==
         origin.cut_id;
}

std::optional<Time> ClonePlanner::find_fetch_start(const Origin& origin) const {
  std::optional<Time> start;
  for (const auto& [node_id, staged_at] : origin.staged_at) {
    if (!is_fetched(origin, node_id)) start = std::min(start.value_or(staged_at), staged_at);
  }
  return start;
}

}  // namespace bulkhead
