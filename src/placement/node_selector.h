#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <random>

#include "placement/affinity.h"

namespace bulkhead::placement {

// Chooses a node for a new replica from a few samples, in time that does not grow with the zone.
class NodeSelector {
 public:
  // The fraction of a node's inbound bandwidth that is in use, infinity if it can take no further
  // copy now, or nothing to rule the node out.
  using LoadFunction = absl::FunctionRef<std::optional<double>(const Node&)>;

  NodeSelector(const ZoneMap& zone, const Policy& policy, std::uint64_t seed)
      : zone_(zone), policy_(policy), random_(seed) {}

  // Returns a node in service with `size_bytes` free, outside the racks of `holders`. Their domains
  // and `affinity` only rank the nodes. For a blank replica, which needs no copy that an outage
  // could interrupt, a flapping node ranks before one in a holder's domain.
  std::optional<NodeIndex> select_node(std::uint64_t size_bytes, const CopyHolders& holders,
                                       const Affinity& affinity, LoadFunction get_load,
                                       bool is_blank = false);
  // Whether a node in service is outside the rack of `partner`, however full.
  [[nodiscard]] bool has_other_rack(const Node& partner, NodeIndex ignored_node) const;

 private:
  // Lower is better, and an earlier field outweighs all later ones.
  struct Score {
    bool is_unreachable = false;
    bool is_unhealthy = false;
    bool exceeds_server_limit = false;
    bool is_saturated = false;
    bool shares_server = false;
    int shared_domain_count = 0;
    double usage = 0;                                // Of space and bandwidth.
    auto operator<=>(const Score&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  Score score_node(const Node& node, double load, std::uint64_t size_bytes, const Node* partner,
                   const Affinity& affinity);

  const ZoneMap& zone_;
  const Policy& policy_;
  std::mt19937_64 random_;
};

}  // namespace bulkhead::placement
