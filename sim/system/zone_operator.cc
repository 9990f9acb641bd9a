#include "sim/system/zone_operator.h"

#include <spdlog/spdlog.h>

#include "placement/scheduler.h"
#include "protocol/segment_layout.h"
#include "protocol/volume_operation.h"
#include "replication/replica_record.h"

namespace bulkhead::sim {

namespace {

using namespace std::chrono_literals;

bool needs_discard(const Replica& replica) {
  return replica.decide_release() >= Disposal::kKeepLaterWrites;
}

// The copies that only an operator may discard.
std::vector<const Replica*> list_kept_copies(const Shard& shard) {
  ReplicaTable& replicas = shard.get_node()->get_replicas();
  std::vector<const Replica*> copies;
  const auto add_if_kept = [&](const Replica& copy) {
    if (needs_discard(copy)) copies.push_back(&copy);
  };
  for (const auto& [id, replica] : replicas.get_replicas()) add_if_kept(replica);
  for (const auto& [id, images] : replicas.get_images().get_images())
    std::ranges::for_each(images, add_if_kept);
  return copies;
}

// What the shard needs to become a member of the pair. Its own former or stale member of that pair
// would become an image.
std::uint64_t compute_needed_bytes(const Shard& shard, const pb::VolumeRecord& record) {
  const PairId id(record.volume_id());
  const Replica* copy = shard.get_node()->get_replicas().find_replica(id);
  return copy != nullptr && (needs_discard(*copy) || copy->is_member())
             ? get_provisioned_size(copy->get_stored().size, /*is_reserved=*/false) +
                   shard.get_store()->get_stored_bytes(id)
             : get_provisioned_size(record.size_bytes(), /*is_reserved=*/true);
}

// After all evictions.
std::uint64_t compute_free_bytes(const Shard& shard) {
  return shard.get_node()->get_replicas().get_space().compute_unreserved_bytes();
}

// The server's largest kept copy, or null unless the kept copies are why it is no target.
const Replica* find_blocking_copy(const ServerHost& server, const pb::VolumeRecord& record) {
  std::uint64_t kept_bytes = 0;
  std::uint64_t largest_bytes = 0;
  const Replica* largest_copy = nullptr;
  for (const Shard* shard : server.list_shards()) {
    std::vector<PairId> store_ids;
    for (const Replica* copy : list_kept_copies(*shard)) {
      const std::uint64_t byte_count = shard->get_store()->compute_releasable_bytes(
          {&store_ids.emplace_back(copy->get_store_id()), 1});
      if (byte_count < largest_bytes) continue;
      largest_bytes = byte_count;
      largest_copy = copy;
    }
    kept_bytes += shard->get_store()->compute_releasable_bytes(store_ids);
  }
  const auto has_space_after_discards = [&](const Shard* shard) {
    return compute_free_bytes(*shard) + kept_bytes >= compute_needed_bytes(*shard, record);
  };
  return std::ranges::any_of(server.list_shards(), has_space_after_discards) ? largest_copy
                                                                             : nullptr;
}

bool is_waiting_for_kept_copy(const Zone& zone, PairId id) {
  const placement::Scheduler* scheduler = zone.find_scheduler();
  const placement::Task* task =
      scheduler == nullptr ? nullptr : scheduler->get_queue().find_task(id);
  return task != nullptr && task->is_degraded() &&
         task->wait_reason == placement::WaitReason::kKeptCopy;
}

bool has_intact_member(const ServerHost& server, PairId id) {
  return std::ranges::any_of(server.list_shards(), [&](const Shard* shard) {
    const Replica* replica = shard->get_node()->get_replicas().find_replica(id);
    return replica != nullptr && replica->is_member() && replica->is_intact();
  });
}

// The servers that could replace the pair's lost or stale member, if none of them has the space.
std::vector<const ServerHost*> list_full_targets(const Zone& zone, const pb::VolumeRecord& record) {
  if (record.is_deleted()) return {};
  const auto [primary, mirror] = zone.get_members(record);
  const PairId id(record.volume_id());
  const bool is_primary_intact = has_intact_member(*primary, id);
  if (is_primary_intact == has_intact_member(*mirror, id)) return {};
  const std::string& source_rack = (is_primary_intact ? primary : mirror)->get_options().rack;
  std::vector<const ServerHost*> targets;
  for (const auto& server : zone.get_servers()) {
    if (server->is_disabled() || server->get_options().rack == source_rack) continue;
    for (const Shard* shard : server->list_shards()) {
      if (compute_free_bytes(*shard) >= compute_needed_bytes(*shard, record)) return {};
    }
    targets.push_back(server.get());
  }
  return targets;
}

}  // namespace

ZoneOperator::ZoneOperator(Workload& workload, DiskDamager& damager)
    : world_(workload.world),
      zone_(workload.zone),
      durability_(workload.durability),
      damager_(damager) {}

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

void ZoneOperator::set_witness_timeout(Duration timeout) {
  pb::WitnessRequest statement;
  statement.set_timeout_ms(to_milliseconds(timeout));
  deny_old_disks(statement);
}

void ZoneOperator::release_awaited() {
  pb::WitnessRequest statement;
  statement.set_release_awaited(true);
  deny_old_disks(statement);
}

void ZoneOperator::deny_old_disks(const pb::WitnessRequest& statement) {
  const bool may_have_lost_mark =
      damager_.get_victim().get_rollback_count() > 0 && zone_.get_etcd().get_erase_count() > 0;
  if (may_have_unmarked_old_disk_ || may_have_lost_mark) return;
  has_denied_old_disks_ = true;
  spdlog::debug("WITNESS {}", statement.ShortDebugString());
  pb::ControllerRequest request;
  request.set_is_operator(true);
  *request.mutable_witness() = statement;
  zone_.get_controller_client().call(request, 3s, [](const auto&) {});
}

void ZoneOperator::keep_overcommit_ratio() {
  pb::PlacementRequest request;
  request.mutable_update_settings()->set_overcommit_ratio(static_cast<double>(overcommit_ratio_));
  zone_.get_placement_client().call(request, 2s, [this](const auto& reply) {
    world_.schedule(reply.ok() ? 10s : 1s, [this] { keep_overcommit_ratio(); });
  });
}

void ZoneOperator::begin_cleanup() {
  if (overcommit_ratio_ > 1 && world_.get_random().draw_chance(0.3)) overcommit_ratio_ = 1;
  const bool was_restored = zone_.get_etcd().get_erase_count() > 0;
  if (is_victim_lost_ && (was_restored || world_.get_random().draw_chance(0.3))) {
    remove_lost_victim();
  }
  if (is_victim_lost_) world_.schedule(10s, [this] { remove_awaited_victim(); });
  world_.schedule(2min, [this] { discard_blocking_copy(); });
  if (was_restored) world_.schedule(30s, [this] { repeat_lost_promotions(); });
  if (was_restored && damager_.get_victim().is_damaged())
    world_.schedule(2min, [this] { promote_unwritten_volumes(); });
  // A delayed duplicate of a drain call may take effect after the call that ended the drain.
  world_.schedule(10s, [this] {
    for (const Host* server : drained_servers_) {
      set_server_mode(*server, pb::SetServerMode::IN_SERVICE, [] {});
    }
    if (zone_.get_options().is_nearly_full) add_capacity();
    // The volumes of a lost server exceed the spare space of so small a zone.
    if (zone_.get_options().is_prefilled && is_victim_lost_)
      zone_.add_server(zone_.get_options().server_capacity);
  });
}

std::size_t ZoneOperator::discard_kept_copies() {
  std::size_t copy_count = 0;
  for (const auto& server : zone_.get_servers()) {
    for (const Shard* shard : server->list_shards()) {
      for (const Replica* copy : list_kept_copies(*shard)) {
        discard_copy(*server, *copy);
        ++copy_count;
      }
    }
  }
  return copy_count;
}

void ZoneOperator::discard_copy(const ServerHost& server, const Replica& copy) {
  spdlog::debug("DISCARD volume {} on {}", copy.get_id(), server.get_name());
  pb::ControllerRequest request;
  request.set_is_operator(true);
  request.mutable_volume()->set_volume_id(copy.get_id());
  pb::CopySelector& selector = *request.mutable_discard_copy();
  selector.set_server_name(server.get_name());
  selector.set_last_sequence(copy.get_stored().last_sequence);
  selector.set_member_epoch(get_member_epoch(copy.get_record(), /*is_member=*/false));
  zone_.get_controller_client().call(request, 5s, [](const auto&) {});
}

std::vector<ZoneOperator::Survivor> ZoneOperator::list_waiting_survivors() const {
  std::vector<Survivor> survivors;
  for (const auto& server : zone_.get_servers()) {
    for (const Shard* shard : server->list_shards()) {
      for (const auto& [id, replica] : shard->get_node()->get_replicas().get_replicas()) {
        if (replica.is_awaiting_witness() &&
            replica.get_peer().server_name() == damager_.get_victim().get_name()) {
          survivors.emplace_back(server.get(), &replica);
        }
      }
    }
  }
  return survivors;
}

// Such a member has every acknowledged write, so no check needs an exception.
void ZoneOperator::promote_survivors() {
  for (const auto& [server, replica] : list_waiting_survivors()) promote_replica(*server, *replica);
}

void ZoneOperator::promote_replica(const ServerHost& server, const Replica& replica) {
  pb::ControllerRequest request;
  request.set_is_operator(true);
  request.mutable_volume()->set_volume_id(get_owner_id(replica.get_config()));
  pb::CopySelector& selector = *request.mutable_promote_copy();
  selector.set_segment_index(get_segment_index(replica.get_config()));
  selector.set_server_name(server.get_name());
  selector.set_last_sequence(replica.get_stored().last_sequence);
  spdlog::debug("PROMOTE volume {} on {}", replica.get_id(), server.get_name());
  zone_.get_controller_client().call(request, 5s, [](const auto&) {});
}

// A promotion that a rebuild of etcd overtook has never succeeded, and its errors ask for this.
void ZoneOperator::repeat_lost_promotions() {
  world_.schedule(30s, [this] { repeat_lost_promotions(); });
  for (const auto& server : zone_.get_servers()) {
    for (const Shard* shard : server->list_shards()) {
      for (const auto& [id, replica] : shard->get_node()->get_replicas().get_replicas()) {
        const pb::VolumeConfig& config = replica.get_config();
        if (config.primary().server_name() == server->get_name() &&
            find_operation(config, pb::VolumeOperation::kPromotion) != nullptr &&
            config.history_id() != replica.get_history().get_id()) {
          promote_replica(*server, replica);
        }
      }
    }
  }
}

// A rebuild cannot tell a member that has missed a volume's create from one with an old disk. If
// the other member is the victim, neither is trusted, and the README asks for a promotion.
void ZoneOperator::promote_unwritten_volumes() {
  world_.schedule(30s, [this] { promote_unwritten_volumes(); });
  for (const auto& server : zone_.get_servers()) {
    for (const Shard* shard : server->list_shards()) {
      for (const auto& [id, replica] : shard->get_node()->get_replicas().get_replicas()) {
        if (replica.is_member() && replica.get_record().is_suspect() &&
            replica.get_peer().server_name() == damager_.get_victim().get_name() &&
            !durability_.has_acknowledged_write(get_volume_id(id))) {
          promote_replica(*server, replica);
        }
      }
    }
  }
}

// Only once a restarted peer has waited for it, so that any other wait for an operator is a
// failure.
void ZoneOperator::remove_awaited_victim() {
  if (!list_waiting_survivors().empty()) remove_victim();
  world_.schedule(10s, [this] { remove_awaited_victim(); });
}

// A rebuild waits for every node, and a late report may name a further one of the lost server.
void ZoneOperator::remove_lost_victim() {
  remove_victim();
  world_.schedule(10s, [this] {
    if (zone_.is_rebuilding()) remove_lost_victim();
  });
}

// The README's known issue. Placement's reason and the disks' state must agree, so that a wrong
// `kept_copy` is a failure, and so is a shortage with another cause. Each call discards at most one
// copy, so the discards end as soon as a target has the space.
void ZoneOperator::discard_blocking_copy() {
  world_.schedule(5s, [this] { discard_blocking_copy(); });
  for (const auto& [id, history] : zone_.get_volumes()) {
    const pb::VolumeRecord& record = history.back();
    if (!is_waiting_for_kept_copy(zone_, PairId(record.volume_id()))) continue;
    for (const ServerHost* target : list_full_targets(zone_, record)) {
      if (const Replica* copy = find_blocking_copy(*target, record))
        return discard_copy(*target, *copy);
    }
  }
}

// Only for a zone that is too small for its volumes. Enough for both replicas of each.
void ZoneOperator::add_capacity() {
  for (int count = 0; count < 2; ++count)
    zone_.add_server(zone_.get_options().overcommit_ratio *
                     std::max(32 * kMiB, 3 * zone_.get_options().server_capacity));
}

}  // namespace bulkhead::sim
