#include "sim/system/standby_promotion.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace bulkhead::sim {
namespace {

const Replica* find_replica(const ServerHost& server, PairId id) {
  for (const Shard* shard : server.list_shards()) {
    const Replica* replica = shard->get_node()->get_replicas().find_replica(id);
    if (replica != nullptr && (replica->is_member() || replica->is_promotable_standby()))
      return replica;
  }
  return nullptr;
}

}  // namespace

bool StandbyPromotion::kill_members() {
  for (const auto& [id, history] : zone_.get_volumes()) {
    if (history.back().is_deleted()) continue;
    const auto [primary, mirror] = zone_.get_members(history.back());
    const Replica* member = find_replica(*primary, PairId(id));
    if (member == nullptr || !member->is_paired()) continue;
    for (const auto& server : zone_.get_servers()) {
      const Replica* standby = find_replica(*server, PairId(id));
      if (server.get() == primary || server.get() == mirror || standby == nullptr ||
          !standby->is_standby() ||
          standby->get_consistent_prefix()->sequence() != member->get_stored().last_sequence) {
        continue;
      }
      pair_id_ = PairId(id);
      holder_ = server.get();
      sequence_ = member->get_stored().last_sequence;
      history_id_ = history.back().history_id();
      spdlog::debug("FAULT both members of volume {} die", pair_id_);
      primary->kill();
      mirror->kill();
      return true;
    }
  }
  return false;
}

std::optional<Violation> StandbyPromotion::request_eviction() {
  if (find_replica(*holder_, pair_id_) == nullptr) return std::nullopt;
  for (Shard* shard : holder_->list_shards())
    shard->get_node()->get_replicas().get_space().request_eviction(pair_id_);
  if (find_replica(*holder_, pair_id_) != nullptr) return std::nullopt;
  return Violation{"evicted_standby", fmt::format("{} has evicted the last copy of volume {}",
                                                  holder_->get_name(), pair_id_)};
}

bool StandbyPromotion::is_committed() const {
  return zone_.get_volumes().at(get_volume_id(pair_id_)).back().history_id() != history_id_;
}

std::optional<Violation> StandbyPromotion::promote_standby() {
  const Replica* replica = find_replica(*holder_, pair_id_);
  if (replica != nullptr && replica->is_intact() && replica->get_history().get_id() > history_id_)
    return std::nullopt;
  if (!is_committed()) {
    // A member has come back, from a restart that was under way, and has paired with the standby.
    const pb::VolumeRecord& record = zone_.get_volumes().at(get_volume_id(pair_id_)).back();
    if (std::ranges::count(zone_.get_members(record), holder_) > 0) return std::nullopt;
    if (*is_refused_ || (replica == nullptr && !holder_->list_shards().empty()))
      return std::nullopt;
    pb::ControllerRequest request;
    request.set_is_operator(true);
    request.mutable_volume()->set_volume_id(pair_id_);
    request.mutable_promote_copy()->set_server_name(holder_->get_name());
    request.mutable_promote_copy()->set_last_sequence(sequence_);
    zone_.get_controller_client().call(
        request, std::chrono::seconds(1), [is_refused = is_refused_](const auto& reply) {
          const std::string message(get_message(reply.status()));
          *is_refused =
              absl::StrContains(message, "cut off") || absl::StrContains(message, "rebuil");
          spdlog::debug("PROMOTE the standby: {}", message);
        });
  }
  return Violation{"stuck_promotion", fmt::format("the standby of volume {} on {} is no member",
                                                  pair_id_, holder_->get_name())};
}

}  // namespace bulkhead::sim
