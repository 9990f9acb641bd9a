#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "controller/state/zone_state.h"
#include "protocol/membership.pb.h"

namespace bulkhead {

// The controller's side of holder_search.proto. One survey at a time serves all waiting requests,
// so a node gets at most one message a second, however many blocks are lost.
class HolderSurveyor {
 public:
  // Returns false if the node has no session.
  using Sender = absl::AnyInvocable<bool(NodeId, const pb::ControllerToNode&)>;

  HolderSurveyor(Runtime& runtime, const ZoneState& zone, Sender send)
      : runtime_(runtime), zone_(zone), send_(std::move(send)), timer_(runtime) {}

  void handle_request(NodeId sender, const pb::HolderRequest& request);
  void handle_answer(NodeId sender, const pb::HolderSurvey& answer);

 private:
  struct Search {
    absl::btree_set<NodeId> requester_ids;
    absl::btree_set<NodeId> holder_ids;
  };
  using Searches = absl::btree_map<VolumeId, Search>;

  void schedule_survey();
  void start_survey();
  void finish_survey();

  Runtime& runtime_;
  const ZoneState& zone_;
  Sender send_;
  Searches waiting_searches_;
  std::deque<VolumeId> waiting_ids_;  // The same pairs, in the order of their requests.
  Searches running_searches_;
  absl::flat_hash_set<NodeId> awaited_node_ids_;
  std::uint64_t survey_number_ = 0;
  Time next_survey_at_;
  Timer timer_;
};

}  // namespace bulkhead
