#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "controller/admin_server.h"
#include "controller/nodes/node_service.h"

namespace bulkhead {

// Lets restarted replicas serve although their peer stays down, after the zone's witness timeout or
// on an operator's call ("The witness timeout" in docs/internals/replication.md). A release first
// collects the watermarks of the pairs' copies from all running nodes.
class WitnessReleaser {
 public:
  WitnessReleaser(Runtime& runtime, LeaderElection& election, ZoneState& zone, NodeService& nodes);

  void handle_call(const AdminCallPointer& call);
  void handle_survey_reply(NodeId sender_id, const pb::CopySurveyReply& reply);

 private:
  // A restarted node's wait for one peer. It ends when either of them registers again.
  struct Wait {
    NodeId node_id;
    NodeId peer_id;
    std::uint64_t node_incarnation = 0;
    std::uint64_t peer_incarnation = 0;
    auto operator<=>(const Wait&) const = default;  // NOLINT(modernize-use-nullptr)
  };
  using WaitingPairs = std::map<Wait, std::vector<VolumeId>>;

  struct Release {
    enum class Phase { kSurveying, kConfirmingLeadership, kAwaitingOutcome };
    Phase phase = Phase::kSurveying;
    WaitingPairs pairs;
    AdminCallPointer call;  // Null for a timeout.
    pb::CopySurvey survey;
    std::map<NodeId, std::uint64_t> asked_incarnations;
    std::set<NodeId> answered_ids;
    std::multimap<VolumeId, pb::CopyPosition> copies;
  };

  void set_timeout(const AdminCallPointer& call);
  void release_awaited(const AdminCallPointer& call);
  [[nodiscard]] Status check_zone() const;

  void run_tick();
  // Returns the number of items that it has examined.
  std::size_t update_waits(const NodeState& node, WaitingPairs& overdue_pairs);
  [[nodiscard]] WaitingPairs list_waiting_pairs(const NodeState& node) const;
  [[nodiscard]] bool have_other_peers_returned(const Wait& wait) const;
  [[nodiscard]] bool is_peer_still_down(const Wait& wait) const;

  void start_release(WaitingPairs pairs, AdminCallPointer call);
  void advance_release();
  // Returns whether every node that is not down has answered.
  bool survey_nodes();
  void send_waivers();
  void report_outcome();

  Runtime& runtime_;
  LeaderElection& election_;
  ZoneState& zone_;
  NodeService& nodes_;
  std::map<NodeId, std::map<Wait, Time>> wait_start_times_;
  NodeId next_node_id_;  // Where the next tick continues.
  std::optional<Release> release_;
  std::uint64_t survey_count_ = 0;
  bool is_storing_timeout_ = false;
  Timer timer_;
};

}  // namespace bulkhead
