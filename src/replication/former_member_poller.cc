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

const pb::VolumeConfig* FormerMemberPoller::find_polled_config(PairId id) const {
  const Replica* replica = replicas_.find_replica(id);
  if (replica != nullptr && replica->is_former_member()) return &replica->get_config();
  const SetAsideCopies::Copy* copy = replicas_.get_set_aside_copies().find_copy(id);
  if (copy == nullptr || names_member(copy->latest_config, replicas_.get_node_id())) return nullptr;
  return &copy->latest_config;
}

void FormerMemberPoller::update_replica(PairId id) {
  const pb::VolumeConfig* config = find_polled_config(id);
  if (config == nullptr) {
    polls_.erase(id);
    return;
  }
  Poll& poll = polls_.try_emplace(id, runtime_).first->second;
  const Epoch epoch(config->epoch());
  if (std::exchange(poll.epoch, epoch) != epoch) restart_poll(id, poll);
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
void FormerMemberPoller::send_requests(PairId id, Poll& poll) {
  const pb::VolumeConfig* config = find_polled_config(id);
  if (config == nullptr) return;
  const Replica* replica = replicas_.find_replica(id);
  const bool is_former_member = replica != nullptr && replica->is_former_member();
  pb::PeerMessage message = make_peer_message(id, 0);
  pb::SyncState& request = *message.mutable_sync_request();
  if (is_former_member) {
    request = describe_replica_with_history(*replica);
    // The sequence numbers of a copy that never was in a pair are no evidence against the members.
    if (replica->get_record().is_partial() || replica->get_record().is_unused_copy())
      request.clear_committed_sequence();
  } else {
    *request.mutable_config() = *config;
  }
  *request.mutable_former_member() = self_;
  poll.links = {links_.acquire_link(config->primary()), links_.acquire_link(config->mirror())};
  for (const auto& link : poll.links) {
    if (!link->is_connected()) continue;
    link->send(message);
    link->expect_reply();
  }
  // The controller tells only members of a tombstone, or of the successors of lost members.
  if (poll.interval >= kRepairPollInterval) {
    query_config_(id);
    if (is_former_member && !std::exchange(poll.is_logged, true)) {
      spdlog::warn(
          "volume {}: keeping this former member; `bulkhead volume explain` gives the reason",
          format_volume_id(id));
    }
  }
  const bool has_missing_blocks =
      is_former_member && replica->decide_release() == Disposal::kKeepMissingBlocks;
  poll.timer.start(poll.interval, [this, id, &poll] { send_requests(id, poll); });
  poll.interval =
      std::min(2 * poll.interval, has_missing_blocks ? kRepairPollInterval : kMaxPollInterval);
}

}  // namespace bulkhead
