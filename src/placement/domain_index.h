#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "placement/node.h"

namespace bulkhead::placement {

// (free bytes, node), most free first.
using FreeIndex = absl::btree_set<std::pair<std::uint64_t, NodeIndex>, std::greater<>>;

// The nodes that hold a pair's other copies. Either may be null.
struct CopyHolders {
  const Node* partner = nullptr;  // The member that the new copy is paired with, or copied from.
  const Node* other = nullptr;    // The second member, if the new copy is a standby.

  [[nodiscard]] bool has_rack_of(const Node& node) const {
    return (partner != nullptr && node.shares_rack(*partner)) ||
           (other != nullptr && node.shares_rack(*other));
  }
  // How many of them fail together with a node of `domain`.
  [[nodiscard]] int count_in_domain(DomainId domain) const {
    const auto is_in_domain = [&](const Node* node) {
      return node != nullptr && domain != kNoDomain && node->domain == domain;
    };
    return int{is_in_domain(partner)} + int{is_in_domain(other)};
  }
};

// The nodes that accept new replicas, by failure domain.
class DomainIndex {
 public:
  // Without `free_bytes`, the node leaves the index.
  void update_node(const Node& node, std::optional<std::uint64_t> free_bytes);

  // By DomainId. The servers without a label are under kNoDomain.
  [[nodiscard]] std::span<const FreeIndex> get_free_indexes() const { return free_indexes_; }
  // The fewest of `holders` that a new copy of `size_bytes` must share a domain with.
  [[nodiscard]] int count_unavoidable_sharing(const CopyHolders& holders,
                                              std::uint64_t size_bytes) const;

 private:
  std::vector<FreeIndex> free_indexes_;
  std::vector<std::optional<std::pair<DomainId, std::uint64_t>>> entries_;  // By NodeIndex.
};

}  // namespace bulkhead::placement
