#include "sim/system/zone_operator.h"

#include <spdlog/spdlog.h>

namespace bulkhead::sim {

namespace {

using namespace std::chrono_literals;

bool is_usable(const std::optional<MemberReport>& member) { return member && member->is_usable; }

// An unusable member is replaced instead.
bool awaits_repair(const std::optional<MemberReport>& member) {
  return is_usable(member) && member->has_missing_blocks;
}

// Whether a running server has no replica of the pair, and shares no rack with a member.
bool has_other_target(Zone& zone, PairId id) {
  const auto members = zone.get_members(zone.get_volumes().at(get_volume_id(id)).back());
  return std::ranges::any_of(zone.get_servers(), [&](const auto& server) {
    const auto shares_rack = [&](const ServerHost* member) {
      return member->get_options().rack == server->get_options().rack;
    };
    return server->get_node() != nullptr &&
           server->get_node()->get_replicas().find_replica(id) == nullptr &&
           std::ranges::none_of(members, shares_rack);
  });
}

// Whether the last cutover in the replica's history lost against a failover. An old disk that holds
// its complete copy cannot tell it from a later cutover that named the same server.
bool has_uncommitted_cutover(const Replica& replica, const Zone::RecordHistory& history) {
  const Epoch epoch = replica.get_history().get_cutover_epoch();
  return std::ranges::adjacent_find(history, [&](const auto& previous, const auto& record) {
           return previous.epoch() == epoch && record.epoch() == epoch + 1 &&
                  !is_cutover(previous, record);
         }) != history.end();
}

}  // namespace

ZoneOperator::ZoneOperator(Workload& workload, DiskDamager& damager)
    : workload_(workload), world_(workload.world), zone_(workload.zone), damager_(damager) {}

void ZoneOperator::take_out_of_service(const Host& server, pb::SetServerMode::Mode mode,
                                       std::function<void(Callback undo)> on_done) {
  if (std::exchange(is_changing_mode_, true)) return;
  drained_servers_.push_back(&server);
  set_server_mode(server, mode, [this, &server, on_done = std::move(on_done)] {
    on_done([this, &server] {
      set_server_mode(server, pb::SetServerMode::IN_SERVICE, [this] { is_changing_mode_ = false; });
    });
  });
}

void ZoneOperator::set_server_mode(const Host& server, pb::SetServerMode::Mode mode,
                                   std::function<void()> on_done) {
  pb::PlacementRequest request;
  request.mutable_set_server_mode()->set_server_name(server.get_name());
  request.mutable_set_server_mode()->set_mode(mode);
  zone_.get_placement_client().call(
      request, 5s, [this, &server, mode, on_done = std::move(on_done)](const auto& reply) {
        // Placement does not know a server that has never registered.
        if (reply.ok() || absl::IsNotFound(reply.status())) return on_done();
        world_.schedule(100ms, [=, this, &server] { set_server_mode(server, mode, on_done); });
      });
}

void ZoneOperator::lose_victim() {
  is_victim_lost_ = true;
  damager_.get_victim().mark_damaged();
  damager_.get_victim().set_disabled(true);
  damager_.get_victim().power_off();
}

void ZoneOperator::remove_victim() {
  pb::ControllerRequest request;
  request.set_is_operator(true);
  request.mutable_remove_server()->set_server_name(damager_.get_victim().get_name());
  request.mutable_remove_server()->set_is_forced(true);
  // By then the controller has declared the victim down.
  world_.schedule(2s, [this, request] { zone_.call_until_answered(request); });
}

void ZoneOperator::begin_cleanup() {
  const bool was_restored = zone_.get_etcd().get_erase_count() > 0;
  if (is_victim_lost_ && (was_restored || world_.get_random().draw_chance(0.3))) {
    remove_lost_victim();
  }
  if (is_victim_lost_) world_.schedule(10s, [this] { remove_awaited_victim(); });
  // A delayed duplicate of a drain call may take effect after the call that ended the drain.
  world_.schedule(10s, [this] {
    for (const Host* server : drained_servers_) {
      set_server_mode(*server, pb::SetServerMode::IN_SERVICE, [] {});
    }
    if (zone_.get_options().is_nearly_full) add_capacity();
    discard_kept_copies();
  });
}

// Only copies that must wait for an operator, so any other one still counts as leaked space.
void ZoneOperator::discard_kept_copies() {
  const DurabilityChecker& durability = workload_.durability;
  for (const auto& server : zone_.get_servers()) {
    if (server->get_node() == nullptr) continue;
    for (const auto& [id, replica] : server->get_node()->get_replicas().get_replicas()) {
      const VolumeId volume_id = get_volume_id(id);
      const Disposal disposal = replica.decide_release();
      const DisposalFacts facts = replica.collect_disposal_facts(DisposalFacts::Cause::kRelease);
      const bool supplies_blocks = awaits_repair(facts.primary) || awaits_repair(facts.mirror);
      // This server is no target while it holds blocks that only a pair can take, or that a silent
      // member may lack.
      const bool is_needed =
          (supplies_blocks && (!is_usable(facts.primary) || !is_usable(facts.mirror))) ||
          (facts.may_hold_missing_blocks && (!facts.primary || !facts.mirror));
      if (replica.is_former_member() && is_needed && !has_other_target(zone_, id)) {
        world_.schedule({}, [this] { add_capacity(); });
      }
      if (disposal < Disposal::kKeepLaterWrites) continue;
      const Zone::RecordHistory& history = zone_.get_volumes().at(volume_id);
      const bool is_justified = disposal == Disposal::kKeepLaterWrites
                                    ? durability.was_removed_without_proof(volume_id, *server)
                                    : count_cutovers(history) > PairHistory::kMaxCutoverCount ||
                                          (durability.was_rolled_back(*server) &&
                                           has_uncommitted_cutover(replica, history));
      if (!is_justified && !durability.may_have_forked(volume_id)) continue;
      if (supplies_blocks) continue;
      spdlog::debug("DISCARD volume {} on {}", id, server->get_name());
      pb::ControllerRequest request;
      request.set_is_operator(true);
      request.mutable_volume()->set_volume_id(id);
      request.mutable_discard_copy()->set_server_name(server->get_name());
      request.mutable_discard_copy()->set_last_sequence(replica.get_stored().last_sequence);
      zone_.get_controller_client().call(request, 5s, [](const auto&) {});
    }
  }
  world_.schedule(10s, [this] { discard_kept_copies(); });
}

// Only once a restarted peer has waited for it, so that any other wait for an operator is a
// failure.
void ZoneOperator::remove_awaited_victim() {
  const auto awaits_victim = [this](const auto& entry) {
    return entry.second.is_awaiting_witness() &&
           entry.second.get_peer().server_name() == damager_.get_victim().get_name();
  };
  for (const auto& server : zone_.get_servers()) {
    Node* node = server->get_node();
    if (node != nullptr &&
        std::ranges::any_of(node->get_replicas().get_replicas(), awaits_victim)) {
      remove_victim();
      break;
    }
  }
  world_.schedule(10s, [this] { remove_awaited_victim(); });
}

// A rebuild waits for every node, and a late report may name a further one of the lost server.
void ZoneOperator::remove_lost_victim() {
  remove_victim();
  world_.schedule(10s, [this] {
    if (zone_.is_rebuilding()) return remove_lost_victim();
    if (!workload_.durability.has_reinstated_members()) return;
    // Such a member is stale, so the volume needs a target besides it.
    damager_.install_empty_disk();
    damager_.get_victim().set_disabled(false);
    damager_.get_victim().start();
  });
}

// Enough for both replicas of every volume.
void ZoneOperator::add_capacity() {
  if (std::exchange(has_added_capacity_, true)) return;
  for (int count = 0; count < 2; ++count)
    zone_.add_server(std::max(32 * kMiB, zone_.get_options().server_capacity));
}

}  // namespace bulkhead::sim
