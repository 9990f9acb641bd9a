#include "placement/node_selector.h"

#include <algorithm>

namespace bulkhead::placement {
namespace {

constexpr std::size_t kSampleCount = 8;
// In units of utilization: a pair past the peer limit is formed only to correct this imbalance.
constexpr double kExcessPeerPenalty = 0.1;
// Without this bonus, and some noise, equally full nodes form the same pairs again and again, and
// all volumes of a failed node have the same source.
constexpr double kNewPeerBonus = 0.02;

}  // namespace

std::optional<NodeIndex> NodeSelector::select_node(std::uint64_t size_bytes,
                                                   const CopyHolders& holders,
                                                   const Affinity& affinity, LoadFunction get_load,
                                                   bool is_blank) {
  const ZoneMap::FreeIndex& free_index = zone_.get_free_index();
  if (free_index.empty() || free_index.begin()->first < size_bytes) return std::nullopt;
  const Node* partner = holders.partner;
  std::optional<NodeIndex> best;
  Score best_score;
  const auto consider_node = [&](NodeIndex index) {
    const Node& node = zone_.get_node(index);
    if (!node.is_in_service() || node.cleared_for_volume_id != 0 ||
        node.space.get_free_bytes() < size_bytes || holders.has_rack_of(node)) {
      return;
    }
    const std::optional<double> load = get_load(node);
    if (!load) return;
    Score score = score_node(node, *load, size_bytes, partner, affinity);
    if (is_blank && node.get_health() == NodeHealth::kHealthy) score.is_unhealthy = false;
    score.shared_domain_count = holders.count_in_domain(node.domain);
    if (best && score >= best_score) return;
    best = index;
    best_score = score;
  };
  const auto sample_zone = [&](std::size_t sample_count) {
    const std::size_t node_count = zone_.get_nodes().size();
    const bool is_exhaustive = node_count <= 2 * sample_count;
    for (std::size_t i = 0; i < (is_exhaustive ? node_count : sample_count); ++i) {
      consider_node(is_exhaustive ? i : random_() % node_count);
    }
  };
  // A copy that will probably fail is not worth a long search: the zone may have no healthy node.
  const auto has_good_node = [&] {
    return best && !best_score.is_unreachable &&
           ((partner != nullptr && partner->is_impaired) ||
            (!best_score.is_unhealthy && !best_score.is_saturated && !best_score.shares_server));
  };

  for (const auto& [server, count] : affinity.get_segment_counts()) {
    for (const NodeIndex index : zone_.get_server_nodes(server)) consider_node(index);
  }
  if (partner != nullptr && !partner->peers.empty()) {
    for (std::size_t i = 0; i < kSampleCount; ++i) {
      consider_node(partner->peers[random_() % partner->peers.size()]);
    }
  }
  sample_zone(kSampleCount);
  const std::size_t wide_count = kSampleCount * kSampleCount;
  if (!has_good_node()) sample_zone(wide_count);
  std::size_t scanned_count = 0;
  for (const auto& [free_bytes, index] : free_index) {
    // Without any usable node yet the scan goes on: one large, empty rack must not hide the rest.
    if (has_good_node() || free_bytes < size_bytes || (best && ++scanned_count > wide_count)) break;
    consider_node(index);
  }
  // The samples can miss a domain that is small, or has room on few nodes.
  const std::span<const FreeIndex> domains = zone_.get_domains().get_free_indexes();
  for (DomainId domain = 0; domain < domains.size(); ++domain) {
    scanned_count = 0;
    for (const auto& [free_bytes, index] : domains[domain]) {
      if (holders.count_in_domain(domain) >= best_score.shared_domain_count ||
          free_bytes < size_bytes || ++scanned_count > wide_count) {
        break;
      }
      consider_node(index);
    }
  }
  return best;
}

NodeSelector::Score NodeSelector::score_node(const Node& node, double load,
                                             std::uint64_t size_bytes, const Node* partner,
                                             const Affinity& affinity) {
  const double noise = kNewPeerBonus * std::ldexp(static_cast<double>(random_()), -66);
  // Failed links, a recent outage, space that is kept free, and a segment of the same volume each
  // make a node rank as full.
  Score score{.is_unhealthy = !node.is_healthy(),
              .exceeds_server_limit = affinity.exceeds_server_limit(node),
              .is_saturated = std::isinf(load),
              .shares_server = affinity.shares_server(node),
              .usage = std::max(node.space.get_utilization(size_bytes),
                                node.space.get_physical_utilization()) +
                       load + noise + (node.impaired_at ? 1 : 0) +
                       static_cast<double>(node.failed_link_count) /
                           static_cast<double>(node.get_peer_count() + 1)};
  if (node.space.get_free_bytes() < size_bytes + node.kept_free_bytes) score.usage += 1;
  score.usage += node.space.get_pool_imbalance();
  score.usage += affinity.count_segments(node, partner);
  if (partner == nullptr) return score;
  // Not ruled out: the report may be old, and a failed attempt costs less than a stalled writer.
  score.is_unreachable = !partner->can_reach(node);
  if (partner->has_peer(node.index)) return score;
  const bool is_at_limit = std::max(node.peers.size(), partner->peers.size()) >= policy_.peer_limit;
  score.usage += is_at_limit ? kExcessPeerPenalty : -kNewPeerBonus;
  return score;
}

bool NodeSelector::has_other_rack(const Node& partner, NodeIndex ignored_node) const {
  return std::ranges::any_of(zone_.get_free_index(), [&](const auto& entry) {
    return entry.second != ignored_node && zone_.get_node(entry.second).rack != partner.rack;
  });
}

}  // namespace bulkhead::placement
