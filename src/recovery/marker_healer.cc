#include "recovery/marker_healer.h"

namespace bulkhead {
namespace {

constexpr Duration kRoundInterval = std::chrono::milliseconds(500);
constexpr std::size_t kMaxMarkersPerRound = 256;
constexpr Duration kPeerTimeout = std::chrono::seconds(60);

}  // namespace

MarkerHealer::MarkerHealer(Runtime& runtime, Store& store, ReplicaTable& replicas,
                           Repairer& repairer,
                           absl::AnyInvocable<void(const pb::Proposal&)> send_proposal)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      repairer_(repairer),
      send_proposal_(std::move(send_proposal)),
      timer_(runtime) {}

Replica* MarkerHealer::find_retaining_replica(PairId id) {
  Replica* replica = replicas_.find_replica(id);
  const bool is_retaining =
      replica != nullptr && replica->get_config().retained_node_id() != 0 && replica->is_intact();
  return is_retaining ? replica : nullptr;
}

void MarkerHealer::update_replica(PairId id) {
  const Replica* replica = find_retaining_replica(id);
  if (replica == nullptr) {
    healings_.erase(id);
    return;
  }
  healings_[id].has_had_markers |= replica->needs_retained_replica();
  if (!timer_.is_pending()) timer_.start(kRoundInterval, [this] { run_round(); });
}

void MarkerHealer::run_round() {
  for (auto& [id, healing] : healings_) {
    Replica* replica = find_retaining_replica(id);
    if (replica == nullptr) continue;
    if (replica->needs_retained_replica()) {
      repairer_.repair_blocks(
          *replica, list_markers(replica->get_record().markers(), kMaxMarkersPerRound), nullptr);
    } else if (replica->is_primary()) {
      propose_release(*replica);
    } else if (std::exchange(healing.has_had_markers, false)) {
      // The next sync tells the primary that this mirror has no marker left.
      replicas_.unpair_replica(*replica);
    }
  }
  if (!healings_.empty()) timer_.start(kRoundInterval, [this] { run_round(); });
}

// The wait for a lost peer is bounded, because the retained node may be the only possible target.
// A primary whose old disk lacks the list may still have markers, so it relies on its peer alone.
void MarkerHealer::propose_release(const Replica& replica) {
  const bool is_peer_healed = replica.is_paired() && !replica.has_peer_markers();
  const bool is_peer_lost =
      replica.is_degraded() && runtime_.get_time() - *replica.get_degraded_at() >= kPeerTimeout;
  if (!replicas_.is_trusted(replica) ||
      !(is_peer_healed || (is_peer_lost && replica.has_marker_list()))) {
    return;
  }
  pb::Proposal proposal;
  proposal.set_kind(pb::Proposal::RELEASE_RETAINED);
  proposal.set_volume_id(replica.get_id());
  proposal.set_epoch(replica.get_epoch());
  store_.flush([this, proposal] { send_proposal_(proposal); });
}

}  // namespace bulkhead
