#pragma once

#include <map>
#include <span>

#include "protocol/membership.pb.h"
#include "replication/replica_table.h"

namespace bulkhead {

// A node's side of holder_search.proto: it learns which other nodes hold an image of a pair, and
// tells the controller of its own.
class HolderLocator {
 public:
  struct Handlers {
    absl::AnyInvocable<bool()> is_supported_by_zone;
    absl::AnyInvocable<void(const pb::NodeToController&)> send_to_controller;
    Callback on_holders;  // A list has arrived.
  };

  HolderLocator(Runtime& runtime, const Store& store, const ReplicaTable& replicas,
                Handlers handlers)
      : runtime_(runtime),
        store_(store),
        replicas_(replicas),
        handlers_(std::move(handlers)),
        request_timer_(runtime) {}

  // Returns true if get_holders() is complete, recent and from a search that began at or after
  // `min_time`, or if the zone cannot search. Otherwise it asks the controller; call it again.
  bool locate_holders(PairId id, Time min_time);
  // Without this node. Valid until the event ends.
  [[nodiscard]] std::span<const pb::Member> get_holders(PairId id) const;
  void handle_message(const pb::ControllerToNode& message);

 private:
  struct Search {
    std::vector<pb::Member> holders;
    Time requested_at = Time::min();
    std::optional<Time> pending_since;  // The first request that is not answered yet.
    Time complete_as_of = Time::min();
  };

  void send_request();
  void answer_survey(const pb::HolderSurvey& survey);

  Runtime& runtime_;
  const Store& store_;
  const ReplicaTable& replicas_;
  Handlers handlers_;
  std::map<PairId, Search> searches_;
  std::vector<PairId> unsent_ids_;
  Timer request_timer_;
};

}  // namespace bulkhead
