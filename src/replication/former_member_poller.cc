#include "replication/former_member_poller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/volume_id.h"
#include "replication/sync_state.h"

namespace bulkhead {
namespace {

// The new member learns of a cutover within milliseconds.
constexpr Duration kMinPollInterval = std::chrono::milliseconds(20);
constexpr Duration kMaxPollInterval = std::chrono::seconds(10);
// A member learns from a poll where it can fetch its missing blocks.
constexpr Duration kRepairPollInterval = std::chrono::seconds(1);

}  // namespace

FormerMemberPoller::FormerMemberPoller(Runtime& runtime, ReplicaTable& replicas, PeerLinks& links,
                                       pb::Member self,
                                       absl::AnyInvocable<void(PairId)> query_config)
    : runtime_(runtime),
      replicas_(replicas),
      links_(links),
      self_(std::move(self)),
      query_config_(std::move(query_config)) {}

void FormerMemberPoller::update_replica(PairId id) {
  std::vector<std::pair<PairId, Epoch>> polled;
  for (const Replica* former : replicas_.list_former_replicas(id))
    polled.emplace_back(former->get_store_id(), former->get_epoch());
  if (polled.empty()) {
    polls_.erase(id);
    return;
  }
  Poll& poll = polls_.try_emplace(id, runtime_).first->second;
  if (std::exchange(poll.polled, polled) != polled) restart_poll(id, poll);
}

void FormerMemberPoller::handle_link_change(const PeerLink& link) {
  for (auto& [id, poll] : polls_) {
    if (poll.links[0].get() != &link && poll.links[1].get() != &link) continue;
    if (link.is_failing()) replicas_.forget_member_report(id, link.get_node_id());
    if (link.get_state() == PeerLink::State::kUp) restart_poll(id, poll);
  }
}

void FormerMemberPoller::restart_poll(PairId id, Poll& poll) {
  poll.interval = kMinPollInterval;
  poll.timer.start(Duration::zero(), [this, id, &poll] { send_requests(id, poll); });
}

// A member refuses a sync with any node but its peer, and its refusal describes its replica.
pb::PeerMessage FormerMemberPoller::make_request(const Replica& former) const {
  pb::PeerMessage message = make_peer_message(former.get_id(), former.get_store_id());
  pb::SyncState& request = *message.mutable_sync_request() = describe_replica_with_history(former);
  *request.mutable_former_member() = self_;
  // The sequence numbers of a copy that never was in a pair are no evidence against the members.
  // An imported image has none that is known to be committed.
  if (former.is_partial() || former.is_unused_copy() || former.get_record().has_kept_blocks())
    request.clear_committed_sequence();
  if (names_member(former.get_config(), replicas_.get_node_id())) {
    request.clear_config();
    request.set_image_epoch(former.get_epoch());
  }
  return message;
}

void FormerMemberPoller::send_requests(PairId id, Poll& poll) {
  const std::vector<Replica*> formers = replicas_.list_former_replicas(id);
  if (formers.empty()) return;
  const pb::VolumeConfig& config = formers.front()->get_config();
  poll.links = {links_.acquire_link(config.primary()), links_.acquire_link(config.mirror())};
  for (const auto& link : poll.links) {
    if (!link->is_connected()) continue;
    for (const Replica* former : formers) link->send(make_request(*former));
    link->expect_reply();
  }
  // The controller tells only members of a tombstone, or of the successors of lost members.
  if (poll.interval >= kRepairPollInterval) {
    query_config_(id);
    if (!std::exchange(poll.is_logged, true)) {
      spdlog::warn(
          "volume {}: keeping this former member; `bulkhead volume explain` gives the reason",
          format_volume_id(id));
    }
  }
  const bool has_missing_blocks = std::ranges::any_of(formers, [](const Replica* former) {
    return former->decide_release() == Disposal::kKeepMissingBlocks;
  });
  poll.timer.start(poll.interval, [this, id, &poll] { send_requests(id, poll); });
  poll.interval =
      std::min(2 * poll.interval, has_missing_blocks ? kRepairPollInterval : kMaxPollInterval);
}

}  // namespace bulkhead
