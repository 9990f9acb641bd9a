#include "controller/space/space_planner.h"

#include "controller/state/completion_counter.h"
#include "placement/timing.h"
#include "protocol/credit_limits.h"
#include "protocol/recovery_reserve.h"
#include "protocol/segment_layout.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

constexpr Duration kFirstPlacementRetryDelay = std::chrono::milliseconds(5);
constexpr Duration kMaxPlacementRetryDelay = std::chrono::milliseconds(250);
constexpr Duration kReleaseTimeout = std::chrono::seconds(1);
// Each takes time in proportion to the zone's disks. The others wait for a later selection.
constexpr std::size_t kMaxRequestsPerSelection = 32;

Status explain_placement_error(const Status& status) {
  if (!absl::IsDeadlineExceeded(status)) return status;
  return make_error(StatusCode::kUnavailable, "the zone's placement service is unavailable: {}",
                    get_message(status));
}

bool covers_growth(const SpacePlanner::Growth& planned, const SpacePlanner::Growth& needed) {
  return planned.id == needed.id && planned.size_bytes == needed.size_bytes &&
         planned.previous_size_bytes == needed.previous_size_bytes &&
         (needed.previous_size_bytes == 0 ||
          std::ranges::is_permutation(planned.node_ids, needed.node_ids));
}

bool is_new_pair(const SpacePlanner::Growth& growth) { return growth.previous_size_bytes == 0; }

void describe_growth(const SpacePlanner::Growth& growth, pb::ReserveGrowth& reserve) {
  reserve.set_volume_id(growth.id);
  reserve.set_added_bytes(growth.size_bytes - growth.previous_size_bytes);
  reserve.set_size_bytes(growth.size_bytes);
  reserve.set_primary_node_id(growth.node_ids[0]);
  reserve.set_mirror_node_id(growth.node_ids[1]);
}

// Runs `place_pair` for each entry of `plan` at once, and passes on those that have succeeded.
void place_pairs(const SpacePlanner::Plan& plan, const SpacePlanner::Strategy& strategy,
                 Duration timeout, absl::AnyInvocable<void(SpacePlanner::Plan, Status)> on_done) {
  using Growth = SpacePlanner::Growth;
  const auto placed = std::make_shared<SpacePlanner::Plan>();
  const auto status = std::make_shared<Status>();
  CompletionCounter replies([placed, status, on_done = std::move(on_done)]() mutable {
    on_done(std::move(*placed), *status);
  });
  for (const Growth& growth : plan) {
    strategy.place_pair(
        growth, timeout,
        [placed, status, count_down = replies.add_callback()](Result<Growth> result) mutable {
          status->Update(result.status());
          if (result.ok()) placed->push_back(*std::move(result));
          count_down();
        });
  }
  replies.finish();
}

}  // namespace

SpacePlanner::SpacePlanner(Runtime& runtime, Network& network, LeaderOptions placement,
                           const ZoneState& zone, VolumePurger& purger)
    : runtime_(runtime),
      zone_(zone),
      purger_(purger),
      placement_(runtime, network, std::move(placement)) {}

SpacePlanner::Plan SpacePlanner::list_growth(const pb::VolumeRecord& volume) const {
  const VolumeId id(volume.volume_id());
  Plan plan;
  const auto add_pair = [&](VolumeId pair_id, std::uint64_t size_bytes) {
    Growth growth{.id = pair_id, .size_bytes = size_bytes};
    if (const pb::VolumeRecord* pair = zone_.volumes.find(pair_id)) {
      growth.previous_size_bytes = get_reserved_size(*pair);
      growth.node_ids = {NodeId(pair->primary_node_id()), NodeId(pair->mirror_node_id())};
    }
    if (growth.size_bytes > growth.previous_size_bytes) plan.push_back(growth);
  };
  if (!volume.has_layout()) {
    add_pair(id, get_reserved_size(volume));
    return plan;
  }
  const pb::SegmentLayout& layout = volume.layout();
  const std::uint64_t size = get_target_size(layout);
  const pb::VolumeRecord* current = zone_.volumes.find(id);
  if (current != nullptr && size == get_target_size(current->layout())) return plan;
  for (std::uint64_t index = 0; index < count_segments(layout, size); ++index) {
    // A blank segment must never take the place of a lost one.
    const bool is_lost = current != nullptr && index < count_segments(layout) &&
                         zone_.volumes.find(id + index) == nullptr;
    if (!is_lost) add_pair(id + index, get_segment_size(layout, index, size));
  }
  return plan;
}

pb::PlacementRequest SpacePlanner::make_request(const pb::VolumeRecord& volume,
                                                const Growth& growth) const {
  pb::PlacementRequest request;
  // Placement would hold back a refusal that a purge has to answer.
  request.set_is_space_settled(purger_.has_candidates() ||
                               runtime_.get_time() > purger_.get_settling_time());
  if (growth.previous_size_bytes == 0) {
    pb::PlaceVolume& place = *request.mutable_place_volume();
    place.set_volume_id(growth.id);
    place.set_size_bytes(growth.size_bytes);
    place.set_further_bytes(growth.further_bytes);
    for (const NodeId id : growth.allowed_node_ids) place.add_allowed_node_ids(id);
    for (const NodeId id : growth.allowed_standby_ids) place.add_allowed_standby_ids(id);
    place.set_tenant(volume.tenant());
    if (volume.has_placement_rules()) *place.mutable_placement_rules() = volume.placement_rules();
    return request;
  }
  describe_growth(growth, *request.mutable_reserve_growth());
  return request;
}

void SpacePlanner::request_plan(const pb::VolumeRecord& volume, Duration timeout,
                                PlanCallback on_done) {
  const auto place_one = [this, volume = std::make_shared<const pb::VolumeRecord>(volume)](
                             const Growth& growth, Duration remaining_time,
                             GrowthCallback on_placed) {
    place_pair(*volume, growth, remaining_time, std::move(on_placed));
  };
  const auto select_space = [count = count_reserved_replicas(volume)](PurgeSelector& selector,
                                                                      const Growth& growth) {
    const std::uint64_t size =
        get_allocated_size(growth.size_bytes) - get_allocated_size(growth.previous_size_bytes);
    return growth.previous_size_bytes == 0
               ? selector.add_replicas(count, size)
               : selector.grow_pair(growth.id, growth.node_ids, size,
                                    get_allocated_size(growth.size_bytes));
  };
  request_plan(volume, {place_one, select_space}, timeout, std::move(on_done));
}

void SpacePlanner::request_plan(const pb::VolumeRecord& volume, const Strategy& strategy,
                                Duration timeout, PlanCallback on_done) {
  // Placement counts a purged volume in its spread group until an inventory would have shown it.
  const bool may_follow_purge =
      !volume.placement_rules().spread_group().empty() &&
      runtime_.get_time() < purger_.get_settling_time() + placement::kInventoryTimeout;
  if (!purger_.has_candidates() && !may_follow_purge &&
      !purger_.get_revert_claims().has_reservations())
    return place_plan(list_growth(volume), strategy, timeout, std::move(on_done));
  const auto request = requests_.insert(
      requests_.end(), {volume, strategy, runtime_.get_time() + timeout, std::move(on_done)});
  request->has_purged = may_follow_purge;
  try_placement(request);
}

bool SpacePlanner::is_group_busy(const Request& request) const {
  const SpreadGroup group(request.volume.tenant(), request.volume.placement_rules().spread_group());
  if (group.second.empty()) return false;
  if (!request.refusal.ok() && unpublished_groups_.contains(group)) return true;
  // The oldest of the group's refused requests goes first.
  for (const Request& other : requests_) {
    if (&other == &request && !request.refusal.ok()) break;
    if (!other.refusal.ok() && other.volume.tenant() == group.first &&
        other.volume.placement_rules().spread_group() == group.second) {
      return true;
    }
  }
  return false;
}

bool SpacePlanner::uses_reserved_disk(const Plan& plan) const {
  const auto is_reserved = [this](NodeId id) {
    return purger_.get_revert_claims().is_reserved(id);
  };
  return std::ranges::any_of(plan, [&](const Growth& growth) {
    return std::ranges::any_of(growth.node_ids, is_reserved) ||
           std::ranges::any_of(growth.allowed_node_ids, is_reserved) ||
           std::ranges::any_of(growth.allowed_standby_ids, is_reserved);
  });
}

// Its selection would count on the space that a revert is about to take.
bool SpacePlanner::needs_reserved_disk(const PurgeSelector& selector,
                                       const Request& request) const {
  if (!purger_.get_revert_claims().has_reservations()) return false;
  PurgeSelector trial = selector;
  const std::optional<Plan> plan = select_space(trial, request);
  return plan && uses_reserved_disk(*plan);
}

void SpacePlanner::try_placement(RequestList::iterator request) {
  if (is_group_busy(*request)) return retry_placement(request);
  Plan pairs = list_growth(request->volume);
  // Placement chooses each pair's servers on its own, and so can miss the only way to fit all.
  // A clone follows the plan at once, because a fetch to another server could take the room.
  if (pairs.size() > 1 &&
      (request->strategy.is_clone || runtime_.get_time() >= request->settles_at) &&
      std::ranges::equal(request->selected_plan, pairs, covers_growth)) {
    pairs = request->selected_plan;
  }
  request->has_tried_selected_plan = runtime_.get_time() >= request->settles_at;
  // The callback may run at once, and end the request.
  const Strategy strategy = request->strategy;
  place_plan(std::move(pairs), strategy,
             std::max(Duration::zero(), request->deadline - runtime_.get_time()),
             [this, request](Result<Plan> plan) {
               if (plan.ok() && uses_reserved_disk(*plan)) {
                 release_plan(*plan);
                 return retry_placement(request);
               }
               const Status status = plan.ok() ? check_plan(*plan, request->volume) : plan.status();
               if (!absl::IsResourceExhausted(status))
                 return finish_request(request, status.ok() ? std::move(plan) : status);
               if (std::exchange(request->refusal, status).ok()) {
                 // Reports and the purger's polls may be this late with what has filled the zone.
                 request->settles_at = runtime_.get_time() + VolumePurger::kSpaceSettlingTime;
                 request->has_tried_selected_plan = false;
               }
               request->is_waiting_for_selection = true;
               schedule_selection();
             });
}

void SpacePlanner::finish_request(RequestList::iterator request, Result<Plan> plan) {
  PlanCallback on_done = std::move(request->on_done);
  requests_.erase(request);
  on_done(std::move(plan));
  schedule_selection();
}

Status SpacePlanner::check_plan(const Plan& plan, pb::VolumeRecord volume) {
  Result<Callback> release = apply_plan(plan, volume);
  if (release.ok()) (*release)();
  return release.status();
}

void SpacePlanner::schedule_selection() {
  if (is_purging_ || selection_timer_.is_pending() ||
      std::ranges::none_of(requests_, &Request::is_waiting_for_selection)) {
    return;
  }
  selection_timer_.start(std::chrono::milliseconds(1), [this] { select_purges(); });
}

// One selection covers all refused requests, so that no two count on the same free space. It also
// covers those that are being tried again, whose space is not in the ledger yet.
void SpacePlanner::select_purges() {
  PurgeSelector selector = purger_.make_selector();
  for (const auto& [node_id, size_bytes] : ledger_.get_reserved_bytes())
    selector.add_reservation(node_id, size_bytes);
  std::vector<RequestList::iterator> retried_requests;
  std::vector<RequestList::iterator> refused_requests;
  std::size_t count = 0;
  for (auto request = requests_.begin();
       request != requests_.end() && count < kMaxRequestsPerSelection; ++request) {
    if (request->refusal.ok()) continue;
    if (is_group_busy(*request) || needs_reserved_disk(selector, *request)) {
      if (std::exchange(request->is_waiting_for_selection, false))
        retried_requests.push_back(request);
      continue;
    }
    ++count;
    const std::size_t selected_count = selector.get_selected_ids().size();
    std::optional<Plan> plan = select_space(selector, *request);
    const bool fits = plan.has_value();
    if (fits) request->selected_plan = *std::move(plan);
    if (selector.get_selected_ids().size() > selected_count) {
      request->retry_delay = {};
      request->settles_at = runtime_.get_time() + VolumePurger::kSpaceSettlingTime;
      request->has_tried_selected_plan = false;
      request->has_purged = true;
    }
    if (!std::exchange(request->is_waiting_for_selection, false)) continue;
    // Placement may be late with more than its figures of space, such as a spread group's servers.
    const bool may_succeed = fits ? !request->has_tried_selected_plan || request->has_purged ||
                                        is_blocked_by_reservations(*request)
                                  : !request->has_tried_selected_plan && request->has_purged;
    (may_succeed ? retried_requests : refused_requests).push_back(request);
  }
  is_purging_ = true;
  // A zone that may lack volumes purges nothing.
  purger_.purge_volumes(
      purger_.has_candidates() ? selector.get_selected_ids() : std::set<VolumeId>(),
      "a volume needs its space", scope_.wrap([this, retried_requests] {
        is_purging_ = false;
        for (const auto request : retried_requests) retry_placement(request);
        schedule_selection();
      }));
  for (const auto request : refused_requests) finish_request(request, request->refusal);
}

std::optional<SpacePlanner::Plan> SpacePlanner::select_space(PurgeSelector& selector,
                                                             const Request& request) const {
  PurgeSelector trial = selector;
  trial.set_volume(request.volume);
  Plan plan = list_growth(request.volume);
  const auto pair_count = std::ranges::count_if(plan, is_new_pair);
  const auto select_pairs = [&] {
    return std::ranges::all_of(plan, [&](Growth& growth) {
      if (!request.strategy.select_space(trial, growth)) return false;
      if (!is_new_pair(growth)) return true;
      const PurgeSelector::PairLayout& layout = trial.get_pair_layout();
      growth.allowed_node_ids = layout.member_ids;
      growth.allowed_standby_ids = layout.standby_ids;
      growth.needs_fetch = layout.needs_fetch;
      return true;
    });
  };
  if (!select_pairs()) {
    if (pair_count < 2) return std::nullopt;
    trial = selector;
    trial.set_volume(request.volume);
    trial.set_large_racks_preferred(true);
    if (!select_pairs()) return std::nullopt;
    trial.set_large_racks_preferred(false);
  }
  const int replica_count = count_reserved_replicas(request.volume);
  std::uint64_t demand_bytes = purger_.get_recovery_demand();
  // Placement requires room for the growth of a reserved standby, but on no particular disk.
  for (const Growth& growth : plan) {
    if (!is_new_pair(growth) && replica_count > 2)
      demand_bytes += growth.size_bytes - growth.previous_size_bytes;
  }
  if (!trial.keep_reserve(kRecoveryReserve, demand_bytes)) return std::nullopt;
  // A fetch may outlast the call and its plan, and could then go where another pair needs the room.
  // So purges must allow any choice.
  if (pair_count > 1 && std::ranges::any_of(plan, &Growth::needs_fetch)) {
    const std::size_t selected_count = trial.get_selected_ids().size();
    const bool needs_purges = selected_count > selector.get_selected_ids().size();
    PurgeSelector extended = trial;
    if (extended.fit_any_layout(pair_count, replica_count) &&
        (needs_purges || extended.get_selected_ids().size() == selected_count)) {
      trial = std::move(extended);
      for (Growth& growth : plan) growth.clear_layout();
    } else if (needs_purges) {
      return std::nullopt;
    }
  }
  for (Growth& growth : plan) {
    if (growth.needs_fetch) growth.clear_layout();
  }
  selector = std::move(trial);
  return plan;
}

// Each reservation soon appears in a report, or expires.
bool SpacePlanner::is_blocked_by_reservations(const Request& request) const {
  PurgeSelector selector = purger_.make_selector(/*counts_reservations=*/true);
  return select_space(selector, request) && !selector.get_selected_ids().empty();
}

// A node reports a purge at once, so the first delays are short.
void SpacePlanner::retry_placement(RequestList::iterator request) {
  request->retry_delay =
      std::clamp(request->retry_delay * 3 / 2, kFirstPlacementRetryDelay, kMaxPlacementRetryDelay);
  if (runtime_.get_time() + request->retry_delay >= request->deadline) {
    return finish_request(
        request, absl::UnavailableError("the zone's space is being freed or is reserved: retry"));
  }
  runtime_.schedule(request->retry_delay, scope_.wrap([this, request] { try_placement(request); }));
}

void SpacePlanner::place_plan(Plan plan, const Strategy& strategy, Duration timeout,
                              PlanCallback on_done) {
  // One new pair asks for the room of all, so that a volume that cannot fit reserves nothing. A
  // clone's pairs may each wait for a fetch, and so start together.
  Plan later_pairs;
  if (!strategy.is_clone && std::ranges::count_if(plan, is_new_pair) > 1) {
    later_pairs = std::exchange(plan, {});
    const auto first = std::ranges::find_if(later_pairs, is_new_pair);
    plan.push_back(*first);
    later_pairs.erase(first);
    for (const Growth& growth : later_pairs)
      plan.front().further_bytes += is_new_pair(growth) ? growth.size_bytes : 0;
  }
  auto finish = [this, on_done = std::move(on_done)](Plan placed, const Status& status) mutable {
    std::ranges::sort(placed, {}, &Growth::id);
    if (status.ok()) return on_done(std::move(placed));
    // While one pair moves for a resize, the others keep the room for their growth.
    if (get_reason(status) == pb::Error::OPERATION_PENDING)
      std::erase_if(placed, std::not_fn(is_new_pair));
    release_plan(placed);
    on_done(status);
  };
  if (later_pairs.empty()) return place_pairs(plan, strategy, timeout, std::move(finish));
  place_pairs(plan, strategy, timeout,
              [this, later_pairs, strategy, deadline = runtime_.get_time() + timeout,
               finish = std::move(finish)](Plan first, const Status& first_status) mutable {
                if (!first_status.ok()) return finish({}, first_status);
                place_pairs(later_pairs, strategy,
                            std::max(Duration::zero(), deadline - runtime_.get_time()),
                            [first = std::move(first), finish = std::move(finish)](
                                Plan placed, const Status& status) mutable {
                              placed.push_back(first.front());
                              finish(std::move(placed), status);
                            });
              });
}

// If the call is lost, the reservations expire.
void SpacePlanner::release_plan(const Plan& plan) {
  if (plan.empty()) return;
  pb::PlacementRequest request;
  for (const Growth& growth : plan) {
    if (is_new_pair(growth)) {
      request.mutable_release_space()->add_new_volume_ids(growth.id);
    } else {
      describe_growth(growth, *request.mutable_release_space()->add_growths());
    }
  }
  placement_.call(std::move(request), kReleaseTimeout, [](const Result<pb::PlacementReply>&) {});
}

void SpacePlanner::place_pair(const pb::VolumeRecord& volume, Growth growth, Duration timeout,
                              GrowthCallback on_done) {
  pb::PlacementRequest request = make_request(volume, growth);
  call_placement(std::move(request), timeout,
                 [growth = std::move(growth),
                  on_done = std::move(on_done)](const Result<pb::PlacementReply>& reply) mutable {
                   if (!reply.ok()) return on_done(reply.status());
                   if (growth.previous_size_bytes == 0) {
                     growth.node_ids = {NodeId(reply->placed().primary_node_id()),
                                        NodeId(reply->placed().mirror_node_id())};
                   }
                   on_done(std::move(growth));
                 });
}

void SpacePlanner::call_placement(
    pb::PlacementRequest request, Duration timeout,
    absl::AnyInvocable<void(const Result<pb::PlacementReply>&)> on_done) {
  placement_.call(
      std::move(request), timeout,
      [this, on_done = std::move(on_done)](const Result<pb::PlacementReply>& reply) mutable {
        if (reply.ok())
          ledger_.set_overcommit_ratio(to_overcommit_ratio(reply->overcommit_ratio()));
        on_done(reply.ok() ? reply : explain_placement_error(reply.status()));
      });
}

bool SpacePlanner::is_sufficient(const Plan& plan, const pb::VolumeRecord& volume) const {
  return std::ranges::equal(plan, list_growth(volume), covers_growth);
}

Result<Callback> SpacePlanner::apply_plan(const Plan& plan, pb::VolumeRecord& volume) {
  std::vector<SpaceLedger::Reservation> reservations;
  Status status;
  for (const Growth& growth : plan) {
    const auto [primary_id, mirror_id] = growth.node_ids;
    const bool is_new = growth.previous_size_bytes == 0;
    if (is_new && (primary_id == mirror_id || !zone_.nodes.is_in_service(primary_id) ||
                   !zone_.nodes.is_in_service(mirror_id))) {
      status = absl::UnavailableError("placement chose a server that is out of service: retry");
      break;
    }
    const auto reservation =
        ledger_.reserve(growth.node_ids, growth.previous_size_bytes, growth.size_bytes);
    status = reservation.status();
    if (!status.ok()) break;
    reservations.push_back(*reservation);
    if (is_new && growth.id == volume.volume_id()) {
      volume.set_primary_node_id(primary_id);
      volume.set_mirror_node_id(mirror_id);
      if (growth.origin) *volume.mutable_origin() = *growth.origin;
      if (growth.origin) volume.set_clone_state(pb::VolumeRecord::CLONE_UNFINISHED);
    } else if (is_new) {
      pb::PlannedSegment& segment = *volume.add_planned_segments();
      segment.set_index(growth.id - volume.volume_id());
      segment.set_primary_node_id(primary_id);
      segment.set_mirror_node_id(mirror_id);
      if (growth.origin) *segment.mutable_origin() = *growth.origin;
    }
  }
  const auto group =
      unpublished_groups_.emplace(volume.tenant(), volume.placement_rules().spread_group());
  Callback release = [this, group, reservations = std::move(reservations)] {
    unpublished_groups_.erase(group);
    for (const SpaceLedger::Reservation& reservation : reservations) ledger_.release(reservation);
  };
  if (status.ok()) return release;
  release();
  release_plan(plan);
  return status;
}

}  // namespace bulkhead
