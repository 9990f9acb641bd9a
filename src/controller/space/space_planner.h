#pragma once

#include <list>
#include <set>
#include <vector>

#include "common/callback_scope.h"
#include "controller/space/space_ledger.h"
#include "controller/space/volume_purger.h"
#include "protocol/placement.pb.h"
#include "protocol/rpc_client.h"

namespace bulkhead {

// Finds the space for a create or a resize: placement chooses members for the new pairs and admits
// the growth of the existing ones, and the ledger then checks each against the records.
class SpacePlanner {
 public:
  // A pair that is new or grows.
  struct Growth {
    VolumeId id;
    std::uint64_t previous_size_bytes = 0;  // 0 for a new pair.
    std::uint64_t size_bytes = 0;
    std::array<NodeId, 2> node_ids{};       // The primary first.
    std::optional<pb::CloneOrigin> origin;  // Of a new pair that is not blank.
    // See PlaceVolume.
    std::vector<NodeId> allowed_node_ids;
    std::vector<NodeId> allowed_standby_ids;
    std::uint64_t further_bytes = 0;
    bool needs_fetch = false;  // A disk of `allowed_node_ids` has yet to fetch the origin.

    void clear_layout() {
      allowed_node_ids.clear();
      allowed_standby_ids.clear();
      needs_fetch = false;
    }
  };
  using Plan = std::vector<Growth>;
  using PlanCallback = absl::AnyInvocable<void(Result<Plan>)>;
  using GrowthCallback = absl::AnyInvocable<void(Result<Growth>)>;
  // How a volume's pairs find their members, and their space among the soft-deleted volumes.
  struct Strategy {
    std::function<void(const Growth&, Duration timeout, GrowthCallback)> place_pair;
    std::function<bool(PurgeSelector&, const Growth&)> select_space;
    bool is_clone = false;
  };

  SpacePlanner(Runtime& runtime, Network& network, LeaderOptions placement, const ZoneState& zone,
               VolumePurger& purger);

  // What `volume` needs beyond its published records. New pairs have no members yet.
  [[nodiscard]] Plan list_growth(const pb::VolumeRecord& volume) const;
  // Has placement reserve all of it. The volume is not held meanwhile, so that a slow placement
  // service cannot delay its failover. Soft-deleted volumes are purged if that makes it fit.
  void request_plan(const pb::VolumeRecord& volume, Duration timeout, PlanCallback on_done);
  void request_plan(const pb::VolumeRecord& volume, const Strategy& strategy, Duration timeout,
                    PlanCallback on_done);
  // False if a member or a size has changed since the plan was requested.
  [[nodiscard]] bool is_sufficient(const Plan& plan, const pb::VolumeRecord& volume) const;
  // Enters the members of the new pairs into `volume`. The space stays reserved until the result is
  // called, which must wait until all of the volume's records are published.
  Result<Callback> apply_plan(const Plan& plan, pb::VolumeRecord& volume);

  // Asks placement for one pair. `on_done` receives `growth` with its members.
  void place_pair(const pb::VolumeRecord& volume, Growth growth, Duration timeout,
                  GrowthCallback on_done);
  [[nodiscard]] pb::PlacementRequest make_request(const pb::VolumeRecord& volume,
                                                  const Growth& growth) const;
  void call_placement(pb::PlacementRequest request, Duration timeout,
                      absl::AnyInvocable<void(const Result<pb::PlacementReply>&)> on_done);

  void record_deletion() { purger_.record_deletion(); }

 private:
  // A request_plan() that may need purges.
  struct Request {
    pb::VolumeRecord volume;
    Strategy strategy;
    Time deadline;
    PlanCallback on_done;
    Status refusal = {};  // The last one. OK until there is one.
    bool is_waiting_for_selection = false;
    Duration retry_delay = {};
    Time settles_at = {};  // Until then, placement may not know of the space that it is to get.
    // From the last selection in which it has fitted. Its new pairs name the disks with the room.
    Plan selected_plan = {};
    bool has_tried_selected_plan = false;
    bool has_purged = false;
  };
  using RequestList = std::list<Request>;

  using SpreadGroup = std::pair<std::string, std::string>;  // The tenant, and the group's name.

  // Places all of `plan`, or else releases what placement has reserved for it.
  void place_plan(Plan plan, const Strategy& strategy, Duration timeout, PlanCallback on_done);
  void release_plan(const Plan& plan);
  // Whether another volume may yet take servers that the request's spread group then forbids.
  [[nodiscard]] bool is_group_busy(const Request& request) const;
  // See RevertClaims::is_reserved().
  [[nodiscard]] bool uses_reserved_disk(const Plan& plan) const;
  [[nodiscard]] bool needs_reserved_disk(const PurgeSelector& selector,
                                         const Request& request) const;
  void try_placement(RequestList::iterator request);
  void finish_request(RequestList::iterator request, Result<Plan> plan);
  Status check_plan(const Plan& plan, pb::VolumeRecord volume);
  void schedule_selection();
  void select_purges();
  // Leaves `selector` unchanged, and has no value, if no purge would make room for the request.
  std::optional<Plan> select_space(PurgeSelector& selector, const Request& request) const;
  [[nodiscard]] bool is_blocked_by_reservations(const Request& request) const;
  void retry_placement(RequestList::iterator request);

  Runtime& runtime_;
  const ZoneState& zone_;
  VolumePurger& purger_;
  SpaceLedger ledger_{zone_};
  RpcClient<pb::PlacementRequest, pb::PlacementReply> placement_;
  RequestList requests_;                           // The oldest first.
  std::multiset<SpreadGroup> unpublished_groups_;  // Of the applied plans.
  bool is_purging_ = false;
  Timer selection_timer_{runtime_};
  CallbackScope scope_;
};

// With a reserved standby.
inline int count_reserved_replicas(const pb::VolumeRecord& volume) {
  return volume.placement_rules().standby() == pb::PlacementRules::RESERVED ? 3 : 2;
}

}  // namespace bulkhead
