#pragma once

#include <deque>
#include <map>

#include "placement/node.h"

namespace bulkhead::placement {

// Sets Node::is_slow for the nodes whose volumes should move away. A node is judged against its
// load, which explains waits, and against its peers: if many look slow, none is at fault.
class SlowNodeDetector {
 public:
  void sample_load(const Node& node, const pb::NodeReport& report, Time now);
  void clear_verdict(Node& node);
  // `nodes` is ordered by NodeIndex.
  void update_verdicts(std::deque<Node>& nodes, bool is_failure_correlated, Time now);

 private:
  struct History {
    std::uint64_t mirrored_bytes = 0;
    std::optional<Time> sampled_at;
    double mirrored_bytes_per_second = 0;
    std::uint64_t pending_write_bytes = 0;
    std::optional<Duration> round_trip;  // To this leader.
    // Until then, long waits for the node or on it may be due to its load or to an outage.
    Time explained_until;
  };

  History& get_history(NodeIndex index);
  void collect_evidence(const std::deque<Node>& nodes, Time now);
  void attribute_slow_link(NodeIndex first, NodeIndex second, Time now);

  std::vector<History> histories_;  // By NodeIndex.
  std::map<NodeIndex, Time> evidence_times_;
};

}  // namespace bulkhead::placement
