#pragma once

#include <deque>
#include <map>

#include "controller/admin_server.h"
#include "controller/nodes/node_service.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/space/space_planner.h"

namespace bulkhead {

// Places clones on the nodes that hold their origin, and has further nodes fetch it as the clones
// multiply ("Clones" in docs/internals/snapshot-protocol.md). It has no durable state.
class ClonePlanner {
 public:
  ClonePlanner(Runtime& runtime, const ZoneState& zone, NodeService& nodes, SpacePlanner& space)
      : runtime_(runtime), zone_(zone), nodes_(nodes), space_(space) {}

  // Like SpacePlanner::request_plan(), for a record and the sources that plan_clone() has made.
  void request_plan(const AdminCallPointer& call, std::vector<CloneSource> sources,
                    const pb::VolumeRecord& clone, Duration timeout,
                    SpacePlanner::PlanCallback on_done);

 private:
  using Growth = SpacePlanner::Growth;

  // One pair of a clone.
  struct Waiter {
    AdminCallPointer call;
    std::shared_ptr<const pb::VolumeRecord> clone;
    Growth growth;
    SpacePlanner::GrowthCallback on_done;
    Time added_at;
    std::shared_ptr<AdminCallPointer> long_wait_token = nullptr;
  };
  struct Holder {
    NodeId node_id;
    std::uint64_t clone_count = 0;
    std::uint64_t clone_limit = 0;
  };
  // A clone whose record is not published yet.
  struct PlacedClone {
    std::array<NodeId, 2> node_ids;
    Time placed_at;
  };
  // One cut that is being cloned. Each segment of a snapshot spreads on its own.
  struct Origin {
    explicit Origin(Runtime& runtime) : timer(runtime) {}

    std::uint64_t cut_id = 0;
    VolumeId source_id;  // Of the pair.
    std::uint64_t size_bytes = 0;
    std::uint64_t clone_size_bytes = 0;  // Of the last request's pair.
    Time requested_at;                   // Of the last request.
    std::uint64_t recent_count = 0;      // Of requests, since the last pause between two.
    std::deque<Waiter> waiters;          // They are placed one at a time.
    std::map<VolumeId, PlacedClone> placed_clones;
    std::map<NodeId, Time> staged_at;  // The nodes that were asked to fetch it, and have no clone.
    Time last_fetch_at = Time::min();  // When one of them was last seen fetching.
    Time next_refresh_at = Time::min();
    Time next_spread_at = Time::min();  // In the future if placement has found no further node.
    bool lacks_pair = false;            // No two holders could take the first waiter.
    bool is_calling = false;            // It then stays in `origins_`.
    Timer timer;
  };

  void add_waiter(const CloneSource& source, Waiter waiter);
  // Purges on the holders if that can be enough, because it saves a fetch.
  bool select_space(PurgeSelector& selector, const CloneSource& source, const Growth& growth,
                    int replica_count) const;
  void advance_origin(Origin& origin);
  void refuse_expired_waiters(Origin& origin);
  bool try_begin_long_wait(Waiter& waiter);
  void update_staged_nodes(Origin& origin);
  void send_origin_requests(Origin& origin, const std::vector<Holder>& holders);
  void request_new_holders(Origin& origin, const std::vector<Holder>& holders);
  void place_first_waiter(Origin& origin, const std::vector<Holder>& holders);
  void finish_first_waiter(Origin& origin, Result<Growth> growth);
  void schedule_advance(Origin& origin, Duration delay);

  [[nodiscard]] bool has_source_snapshot(const Origin& origin) const;
  // Of a staged node, whose replica has a reservation besides the snapshot's data.
  [[nodiscard]] std::uint64_t estimate_staged_bytes(const Origin& origin) const;
  // The nodes that are up and can create a clone at once, those with the fewest clones first.
  [[nodiscard]] std::vector<Holder> list_holders(const Origin& origin) const;
  [[nodiscard]] Holder describe_holder(const Origin& origin, NodeId node_id) const;
  [[nodiscard]] bool is_fetched(const Origin& origin, NodeId node_id) const;
  // When the oldest unfinished fetch began.
  [[nodiscard]] std::optional<Time> find_fetch_start(const Origin& origin) const;
  [[nodiscard]] bool needs_new_holders(const Origin& origin,
                                       const std::vector<Holder>& holders) const;

  Runtime& runtime_;
  const ZoneState& zone_;
  NodeService& nodes_;
  SpacePlanner& space_;
  std::map<std::uint64_t, Origin> origins_;  // By cut id.
  std::vector<std::weak_ptr<AdminCallPointer>> long_wait_tokens_;
};

}  // namespace bulkhead
