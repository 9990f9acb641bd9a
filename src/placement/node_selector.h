#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <random>

#include "placement/zone_map.h"

namespace bulkhead::placement {

// Chooses a node for a new replica from a few samples, in time that does not grow with the zone.
class NodeSelector {
 public:
  // Penalties. Utilization, from 0 to 1, decides among nodes without any.
  static constexpr double kBusyPenalty = 20;
  static constexpr double kUnhealthyPenalty = 100;
  static constexpr double kUnreachablePenalty = 1000;

  struct Choice {
    NodeIndex node = 0;
    double score = 0;  // Lower is better.
  };
  // The caller's own penalty for a node, or nothing to rule it out.
  using Penalizer = absl::FunctionRef<std::optional<double>(const Node&)>;

  NodeSelector(const ZoneMap& zone, const Policy& policy, std::uint64_t seed)
      : zone_(zone), policy_(policy), random_(seed) {}

  // Returns a node in service with `size_bytes` free, in another rack than `partner`, which holds
  // the other replica and may be null.
  std::optional<Choice> select_node(std::uint64_t size_bytes, const Node* partner,
                                    Penalizer penalizer);
  // Whether a node in service is outside the rack of `partner`, however full.
  [[nodiscard]] bool has_other_rack(const Node& partner, NodeIndex ignored_node) const;

 private:
  [[nodiscard]] double score_node(const Node& node, std::uint64_t size_bytes,
                                  const Node* partner) const;

  const ZoneMap& zone_;
  const Policy& policy_;
  std::mt19937_64 random_;
};

}  // namespace bulkhead::placement
