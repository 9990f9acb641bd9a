#include "placement/node_selector.h"

#include <algorithm>

namespace bulkhead::placement {
namespace {

constexpr std::size_t kSampleCount = 8;
// For when the first samples hold no good node.
constexpr std::size_t kWideSampleCount = 48;
constexpr std::size_t kMaxIndexScanCount = 256;

// In units of utilization: a pair past the peer limit is formed only to correct this imbalance.
constexpr double kExcessPeerPenalty = 0.1;
// Without these, equally full nodes form the same pairs again and again, and all volumes of a
// failed node have the same source.
constexpr double kNewPeerBonus = 0.02;
constexpr double kMaxNoise = 0.005;
constexpr double kConnectivityWeight = 4;

}  // namespace

std::optional<NodeSelector::Choice> NodeSelector::select_node(std::uint64_t size_bytes,
                                                              const Node* partner,
                                                              Penalizer penalizer) {
  const ZoneMap::FreeIndex& free_index = zone_.get_free_index();
  if (free_index.empty() || free_index.begin()->first < size_bytes) return std::nullopt;

  std::optional<Choice> best;
  const auto consider_node = [&](NodeIndex index) {
    const Node& node = zone_.get_node(index);
    if (!node.is_in_service() || node.cleared_for_volume_id != 0 ||
        node.space.get_free_bytes() < size_bytes ||
        (partner != nullptr && node.rack == partner->rack)) {
      return;
    }
    const std::optional<double> penalty = penalizer(node);
    if (!penalty) return;
    const double noise = kMaxNoise * std::ldexp(static_cast<double>(random_()), -64);
    const double score = *penalty + score_node(node, size_bytes, partner) + noise;
    if (!best || score < best->score) best = {index, score};
  };
  const auto sample_zone = [&](std::size_t sample_count) {
    const std::size_t node_count = zone_.get_nodes().size();
    const bool is_exhaustive = node_count <= 2 * sample_count;
    for (std::size_t i = 0; i < (is_exhaustive ? node_count : sample_count); ++i) {
      consider_node(is_exhaustive ? i : random_() % node_count);
    }
  };
  // A copy that will probably fail is not worth a long search: the zone may have no healthy node.
  const double good_score =
      partner != nullptr && partner->needs_probe ? kUnreachablePenalty : kBusyPenalty;
  const auto has_good_node = [&] { return best && best->score < good_score; };

  if (partner != nullptr && !partner->peers.empty()) {
    for (std::size_t i = 0; i < kSampleCount; ++i) {
      consider_node(partner->peers[random_() % partner->peers.size()]);
    }
  }
  sample_zone(kSampleCount);
  if (!has_good_node()) sample_zone(kWideSampleCount);
  std::size_t scanned_count = 0;
  for (const auto& [free_bytes, index] : free_index) {
    // Without any usable node yet the scan goes on: one large, empty rack must not hide the rest.
    if (has_good_node() || free_bytes < size_bytes ||
        (best && ++scanned_count > kMaxIndexScanCount)) {
      break;
    }
    consider_node(index);
  }
  return best;
}

double NodeSelector::score_node(const Node& node, std::uint64_t size_bytes,
                                const Node* partner) const {
  double score = node.space.get_utilization(size_bytes) +
                 kConnectivityWeight * node.connectivity_penalty +
                 (node.is_healthy() ? 0 : kUnhealthyPenalty);
  if (partner == nullptr) return score;
  // Not ruled out: the report may be old, and a failed attempt costs less than a stalled writer.
  if (!partner->can_reach(node)) score += kUnreachablePenalty;
  if (partner->has_peer(node.index)) return score;
  const bool is_at_limit = std::max(node.peers.size(), partner->peers.size()) >= policy_.peer_limit;
  return score + (is_at_limit ? kExcessPeerPenalty : -kNewPeerBonus);
}

bool NodeSelector::has_other_rack(const Node& partner, NodeIndex ignored_node) const {
  return std::ranges::any_of(zone_.get_free_index(), [&](const auto& entry) {
    return entry.second != ignored_node && zone_.get_node(entry.second).rack != partner.rack;
  });
}

}  // namespace bulkhead::placement
