#pragma once

#include <map>
#include <optional>
#include <set>

#include "recovery/holder_locator.h"

namespace bulkhead {

// Decides whether the read of a snapshot's bad block waits for a former member or fails ("Bad
// blocks" in docs/internals/replication.md). The SnapshotManager fetches the block.
class SnapshotHolderTracker {
 public:
  struct Handlers {
    // The controller answers with an update that has the volume's former members.
    absl::AnyInvocable<void(PairId)> query_config;
    absl::AnyInvocable<void(PairId)> on_holder_returned;
  };

  SnapshotHolderTracker(Runtime& runtime, const SnapshotIndex& index, HolderLocator& locator,
                        Handlers handlers)
      : runtime_(runtime), index_(index), locator_(locator), handlers_(std::move(handlers)) {}

  // Whether a former member may supply a bad block of the damaged snapshot. The answer is true
  // until the controller has replied, so the caller must ask again.
  bool may_repair_snapshot(const Replica& member, SnapshotId snapshot_id);
  void apply_update(const pb::ConfigUpdate& update);

 private:
  struct Search {
    Epoch epoch;
    Time queried_at = Time::min();
    Time absent_at;  // The search's start, or the last time when a possible holder was away.
    std::optional<std::vector<NodeId>> former_member_ids = {};  // The controller's last answer.
    std::set<NodeId> running_ids = {};                          // Among those.
  };

  Search& refresh_search(const Replica& member);

  Runtime& runtime_;
  const SnapshotIndex& index_;
  HolderLocator& locator_;
  Handlers handlers_;
  std::map<PairId, Search> searches_;
};

}  // namespace bulkhead
