#include "placement/domain_index.h"

#include <algorithm>

namespace bulkhead::placement {

void DomainIndex::update_node(const Node& node, std::optional<std::uint64_t> free_bytes) {
  if (node.index >= entries_.size()) entries_.resize(node.index + 1);
  if (node.domain >= free_indexes_.size()) free_indexes_.resize(node.domain + 1);
  const auto current =
      free_bytes ? std::optional(std::pair(node.domain, *free_bytes)) : std::nullopt;
  const auto previous = std::exchange(entries_[node.index], current);
  if (previous == current) return;
  if (previous) free_indexes_[previous->first].erase({previous->second, node.index});
  if (current) free_indexes_[current->first].emplace(current->second, node.index);
}

int DomainIndex::count_unavoidable_sharing(const CopyHolders& holders,
                                           std::uint64_t size_bytes) const {
  int count = 2;
  for (DomainId domain = 0; domain < free_indexes_.size() && count > 0; ++domain) {
    const FreeIndex& nodes = free_indexes_[domain];
    if (!nodes.empty() && nodes.begin()->first >= size_bytes) {
      count = std::min(count, holders.count_in_domain(domain));
    }
  }
  return count;
}

}  // namespace bulkhead::placement
