#include "replication/health_prober.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "replication/sync_state.h"

namespace bulkhead {
namespace {

constexpr Duration kMemberProbeInterval = std::chrono::milliseconds(40);
constexpr Duration kMemberProbeLifetime = std::chrono::seconds(1);
// The exchange ids of syncs and of former members' polls are random, or a pair's id.
constexpr std::uint64_t kProbeExchangeId = UINT64_MAX;

}  // namespace

HealthProber::HealthProber(Runtime& runtime, ReplicaTable& replicas, PeerLinks& links,
                           VolumeHealthTable::QueryHandler query_configs)
    : runtime_(runtime),
      replicas_(replicas),
      links_(links),
      query_configs_(std::move(query_configs)) {
  replicas_.get_space().get_healths().set_query_handler(
      std::bind_front(&HealthProber::start_probes, this));
}

void HealthProber::start_probes(const std::vector<PairId>& ids) {
  query_configs_(ids);
  for (const PairId id : ids) probes_[id] = {runtime_.get_time() + kMemberProbeLifetime};
  if (!timer_.is_pending()) timer_.start(kMemberProbeInterval, [this] { ask_members(); });
}

// A member refuses a sync that names no epoch, and its refusal describes its replica.
void HealthProber::ask_members() {
  std::erase_if(probes_, [this](const auto& entry) {
    return runtime_.get_time() >= entry.second.expires_at ||
           !replicas_.get_space().get_healths().has_open_query(entry.first);
  });
  for (auto& [id, probe] : probes_) {
    const pb::VolumeConfig& config = replicas_.find_replica(id)->get_config();
    probe.links = {links_.acquire_link(config.primary()), links_.acquire_link(config.mirror())};
    for (std::size_t index = 0; index < probe.links.size(); ++index) {
      if (!probe.links[index]->is_connected() || std::exchange(probe.is_sent[index], true))
        continue;
      pb::PeerMessage message = make_peer_message(id, kProbeExchangeId);
      message.mutable_sync_request();
      probe.links[index]->send(message);
    }
  }
  if (!probes_.empty()) timer_.start(kMemberProbeInterval, [this] { ask_members(); });
}

bool HealthProber::handle_reply(NodeId sender, const pb::PeerMessage& message) {
  if (!message.has_sync_reply() || message.exchange_id() != kProbeExchangeId) return false;
  const PairId id(message.volume_id());
  const Replica* copy = replicas_.find_replica(id);
  const pb::SyncState& member = message.sync_reply();
  if (copy == nullptr || !probes_.contains(id)) return true;
  // A member on an old disk may not know yet that it lacks writes.
  if (const auto prefix = copy->get_consistent_prefix();
      prefix && names_member(member.config(), sender) && read_member_report(member).is_usable &&
      member.config().history_id() == copy->get_config().history_id() &&
      member.config().epoch() >= copy->get_epoch() &&
      member.last_sequence() >= prefix->sequence()) {
    SpaceManager& space = replicas_.get_space();
    space.set_volume_health(id,
                            std::min(space.get_healths().get_health(id), VolumeHealth::kDegraded));
  }
  return true;
}

}  // namespace bulkhead
