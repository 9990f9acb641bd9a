#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "placement/node.h"

namespace bulkhead::placement {

// Sets Node::is_slow for the nodes whose volumes should move away: those with a slow disk, and
// those that their peers report as slow for a reason other than load or an outage.
class SlowNodeDetector {
 public:
  // `mirrored_bytes` is the counter in the node's report.
  void sample_mirror_load(const Node& node, std::uint64_t mirrored_bytes, Time now);
  void clear_verdict(Node& node);
  // `nodes` is ordered by NodeIndex. `correlated_at` is ZoneMap::get_correlated_at().
  void update_verdicts(std::deque<Node>& nodes, std::size_t server_count,
                       std::optional<Time> correlated_at, Time now);

 private:
  struct MirrorLoad {
    std::uint64_t mirrored_bytes = 0;
    std::optional<Time> sampled_at;
    std::optional<Time> busy_at;             // When the rate last showed a heavy load.
    std::optional<Time> slow_while_busy_at;  // The last `busy_at` at which a peer found it slow.
  };

  MirrorLoad& get_mirror_load(NodeIndex index);
  void collect_evidence(std::deque<Node>& nodes, bool is_storm, Time now);
  void apply_verdicts(std::deque<Node>& nodes, std::size_t server_count, Time now);

  std::vector<MirrorLoad> mirror_loads_;  // By NodeIndex.
  std::map<NodeIndex, Time> slow_until_;
};

}  // namespace bulkhead::placement
