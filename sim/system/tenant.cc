#include "sim/system/tenant.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "controller/state/etcd_keys.h"
#include "protocol/placement.pb.h"
#include "protocol/segment_layout.h"
#include "sim/system/recovered_disk.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 5s;
constexpr Duration kTenantPollInterval = 50ms;

// Whether a create has met the volume of its first attempt, which the operator deletes after a loss
// of etcd.
bool has_found_abandoned_volume(const Zone& zone, const pb::ControllerRequest& request,
                                const Result<pb::ControllerReply>& reply) {
  if (!request.has_create_volume()) return false;
  return reply.ok()
             ? zone.was_deleted_before_restore(VolumeId(reply->volume().config().volume_id()))
             : absl::IsAlreadyExists(reply.status()) || absl::IsAborted(reply.status());
}

// Whether a repetition without its idempotency key gets `status` because the first call succeeded.
bool has_taken_effect(const pb::ControllerRequest& request, const Status& status) {
  return (request.has_delete_volume() && absl::IsNotFound(status)) ||
         (request.has_undelete_volume() && absl::IsFailedPrecondition(status));
}

bool reports_ended_attachment(const pb::ControllerRequest& request, const Status& status) {
  return (request.has_attach_volume() && absl::IsAborted(status)) ||
         (request.has_detach_volume() &&
          (absl::IsAborted(status) || absl::IsFailedPrecondition(status)));
}

// One member's replica is gone, and the other member has restarted since a controller checked it.
bool may_lack_fence(Workload& workload, const pb::VolumeRecord& record) {
  const PairId pair_id(record.volume_id());
  bool is_replica_gone = false;
  for (const NodeId id : {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())}) {
    ServerHost& server = workload.zone.get_server(id);
    if (workload.zone.find_node_record(id)->is_replaced() ||
        !RecoveredDisk(workload.world, server, workload.zone.get_shard_index(id))
             .read_record(pair_id)) {
      is_replica_gone = true;
    } else if (const Shard* shard = server.find_shard(id)) {
      const Replica* replica = shard->get_node()->get_replicas().find_replica(pair_id);
      if (replica != nullptr && replica->is_checked()) return false;
    }
  }
  return is_replica_gone;
}

}  // namespace

Tenant::Tenant(Workload& workload, std::string name)
    : workload_(workload), random_(workload.world.get_random().draw()), name_(std::move(name)) {
  // A server that missed the delete may bring the volume back, with an earlier attachment.
  workload.zone.add_restore_observer([this] {
    std::erase_if(former_guests_, [this](const auto& guest) {
      return workload_.zone.was_deleted_before_restore(guest->get_volume_id());
    });
  });
  workload.zone.add_frame_observer([this](const SentFrame& frame) {
    if (frame.sender.role != Role::kPlacement || frame.receiver.role != Role::kController) return;
    pb::PlacementReply reply;
    has_zone_been_full_ |=
        frame.frame.parse_into(reply) &&
        static_cast<StatusCode>(reply.error().code()) == StatusCode::kResourceExhausted;
  });
  workload.zone.add_record_observer(std::bind_front(&Tenant::handle_record, this));
  workload.agent_restarters.emplace_back([this] {
    if (pending_action_.empty()) reopen_volume();
  });
  create_volume();
}

void Tenant::handle_record(const Zone::RecordHistory& history) {
  const pb::VolumeRecord& record = history.back();
  if (record.volume_id() != volume_id_ || record.is_deleted() || history.size() < 2) return;
  if (!record.is_unconfirmed() && get_volume_size(record) < resized_sizes_[volume_id_]) {
    workload_.verdict.report("lost_resize", "volume {} has {} bytes after a resize to {}",
                             volume_id_, get_volume_size(record), resized_sizes_[volume_id_]);
  }
  for (const pb::SnapshotPlan::Entry& entry : record.snapshots().entries()) {
    if (!deleted_snapshot_ids_.contains({volume_id_, entry.snapshot_id()})) continue;
    workload_.verdict.report("revived_snapshot", "volume {}: snapshot {} was deleted", volume_id_,
                             entry.snapshot_id());
  }
  const bool is_ended = record.attachment_secret().empty() &&
                        record.forced_detach_number() == record.attachment_number() &&
                        !history[history.size() - 2].attachment_secret().empty();
  const bool is_promoted =
      record.history_id() != history[history.size() - 2].history_id() ||
      std::ranges::any_of(record.planned_segments(), &pb::PlannedSegment::is_promotion);
  if (!is_ended ||
      (!is_promoted && (workload_.zone.get_etcd().read_range({kRebuildKey})->entries.empty() ||
                        !may_lack_fence(workload_, record)))) {
    return;
  }
  has_rebuild_ended_attachment_ = true;
  if (guest_) guest_->expect_end();
  if (destination_guest_) destination_guest_->expect_end();
}

void Tenant::replace_attachment() {
  has_rebuild_ended_attachment_ = false;
  pb::ControllerRequest request;
  request.mutable_detach_volume()->set_is_forced(true);
  call_controller(request, [this](const Result<pb::ControllerReply>& reply) {
    contexts_.back().min_attachment_number = reply->volume().config().attachment_number();
    guest_.reset();
    destination_guest_.reset();
    attach_volume();
  });
}

void Tenant::begin_drain() {
  is_draining_ = true;
  if (guest_) guest_->set_active(false);
  for (const auto& guest : former_guests_) guest->set_active(false);
}

bool Tenant::is_drained() const {
  return pending_action_.empty() && !is_in_group_call_ && !has_rebuild_ended_attachment_ &&
         guest_ && guest_->get_pending_count() == 0 &&
         std::ranges::none_of(former_guests_, &Guest::get_pending_count);
}

std::string Tenant::describe_state() const {
  return fmt::format("{} volume {}: action '{}'{}, {} pending operations, {} waiting former guests",
                     name_, volume_id_, pending_action_,
                     is_in_group_call_ ? " during a group call" : "",
                     guest_ ? guest_->get_pending_count() : 0,
                     std::ranges::count_if(former_guests_, &Guest::get_pending_count));
}

void Tenant::create_volume() {
  const std::uint64_t min_block_count = workload_.tenant_profile.min_created_size / kBlockSize;
  const std::uint64_t max_block_count = workload_.tenant_profile.max_created_size / kBlockSize;
  volume_id_ = VolumeId();
  pb::ControllerRequest request;
  // After a restore of etcd, a deleted volume may be back under its name.
  request.mutable_create_volume()->set_name(
      fmt::format("{}-volume-{}", name_, workload_.zone.get_etcd().get_erase_count()));
  request.mutable_create_volume()->set_segment_size_bytes(workload_.tenant_profile.segment_size);
  request.mutable_create_volume()->set_size_bytes(
      random_.draw_between(min_block_count, max_block_count) * kBlockSize);
  call_controller(request, [this](const Result<pb::ControllerReply>& reply) {
    if (!reply.ok()) return create_volume();
    volume_id_ = VolumeId(reply->volume().config().volume_id());
    contexts_.push_back({workload_.world, workload_.verdict, workload_.durability,
                         workload_.read_proofs, workload_.io_profile, workload_.counters,
                         workload_.durability.add_volume(volume_id_)});
    attach_volume();
  });
}

void Tenant::attach_volume() {
  previous_host_ = std::exchange(attached_host_, fmt::format("host-{}", request_count_));
  pb::ControllerRequest request;
  request.mutable_attach_volume()->set_host(attached_host_);
  request.mutable_attach_volume()->set_supports_segments(true);
  request.mutable_attach_volume()->set_agent_id(
      workload_.tenant_profile.has_groups ? "group-agent" : "agent-of-" + attached_host_);
  call_controller(request, [this](const Result<pb::ControllerReply>& reply) {
    guest_ = std::make_unique<Guest>(contexts_.back(), draw_agent(), reply->volume());
    guest_->set_active(!is_draining_);
    if (contexts_.back().writer_count == 1) guest_->fill_volume();
    schedule_action();
  });
}

// Another agent has the same host name, as on a cloned machine. The revision keeps a late duplicate
// of its call from attaching the volume after the next detach.
void Tenant::attach_on_second_agent() {
  pb::ControllerRequest request;
  request.mutable_get_volume();
  call_controller(request, [this, request](const Result<pb::ControllerReply>& current) mutable {
    request.set_revision(current->volume().revision());
    request.mutable_attach_volume()->set_host(attached_host_);
    request.mutable_attach_volume()->set_supports_segments(true);
    request.mutable_attach_volume()->set_agent_id("second-agent");
    call_controller(request, [this](const Result<pb::ControllerReply>& reply) {
      if (reply.ok()) {
        workload_.verdict.report("two_writers", "volume {}: a second agent has attachment {}",
                                 volume_id_, reply->volume().config().attachment_number());
      }
      schedule_action();
    });
  });
}

// An orchestrator fences the volume's previous host again. The present guest must not notice.
void Tenant::repeat_evacuation() {
  if (previous_host_.empty()) return schedule_action();
  pb::ControllerRequest request;
  request.mutable_detach_volume()->set_host(previous_host_);
  request.mutable_detach_volume()->set_is_forced(true);
  call_controller(request, [this](const auto&) { schedule_action(); });
}

// Unlike a hypervisor, the source does not wait for its pending writes.
void Tenant::begin_migration() {
  const std::string host = fmt::format("host-{}", request_count_);
  pb::ControllerRequest request;
  request.mutable_attach_volume()->set_host(host);
  request.mutable_attach_volume()->set_agent_id("agent-of-" + host);
  request.mutable_attach_volume()->set_is_migration(true);
  request.mutable_attach_volume()->set_supports_segments(true);
  call_controller(request, [this, host](const Result<pb::ControllerReply>& reply) {
    pending_action_ = "live migration";
    // One client cannot open a volume twice.
    auto agent = std::make_shared<Agent>(
        workload_.world, random_.draw_element(workload_.agents)->process.get_identity().name);
    destination_guest_ =
        std::make_unique<Guest>(contexts_.back(), std::move(agent), reply->volume());
    destination_guest_->stop_writing();
    workload_.world.schedule(draw_action_delay(), [this, host] {
      guest_->stop_writing();
      destination_guest_->resume_writing();
      workload_.world.schedule(draw_action_delay(), [this, host] { finish_migration(host); });
    });
  });
}

void Tenant::finish_migration(const std::string& destination_host) {
  pb::ControllerRequest request;
  pb::DetachVolume& detach = *request.mutable_detach_volume();
  const bool is_hand_back = random_.draw_chance(0.5);
  if (is_hand_back) {
    detach.mutable_hand_back()->set_host(attached_host_);
  } else {
    detach.set_host(attached_host_);
    previous_host_ = std::exchange(attached_host_, destination_host);
    std::swap(guest_, destination_guest_);
  }
  destination_guest_->expect_end();
  call_controller(request, [this, is_hand_back](const Result<pb::ControllerReply>& reply) {
    destination_guest_.reset();
    guest_->finish_migration(get_history().back().attachment_number());
    if (is_hand_back) {
      // As `volume hand-back` does before it returns.
      guest_->refresh_attachment(reply->volume().config());
      guest_->resume_writing();
    }
    guest_->set_active(!is_draining_);
    schedule_action();
  });
}

Duration Tenant::draw_action_delay() {
  Duration delay = random_.draw_duration({}, workload_.tenant_profile.max_action_interval);
  // Some calls follow each other before the servers have reported the first one's effect.
  if (random_.draw_chance(0.25)) delay /= 100;
  return delay;
}

void Tenant::schedule_action() {
  if (!obsolete_volume_ids_.empty()) return delete_obsolete_volume();
  pending_action_.clear();
  workload_.world.schedule(draw_action_delay(), [this, number = action_number_] {
    if (number == action_number_) run_action();
  });
}

void Tenant::run_action() {
  if (has_rebuild_ended_attachment_) return replace_attachment();
  if (on_detached_for_group_) return begin_detach(/*is_deleting=*/false);
  if (is_draining_) {
    workload_.world.schedule(1s, [this] { run_action(); });
    return;
  }
  const TenantProfile& profile = workload_.tenant_profile;
  if (profile.snapshot_probability > 0 && !is_in_group_call_ &&
      random_.draw_chance(profile.snapshot_probability))
    return change_snapshots([this] { schedule_action(); });
  const std::size_t action = random_.draw_weighted_index(
      std::array{profile.detach_weight, profile.delete_weight, profile.force_detach_weight,
                 profile.resize_weight, profile.second_attach_weight,
                 profile.late_evacuation_weight, profile.reopen_weight, profile.client_exit_weight,
                 profile.migration_weight, profile.idle_weight});
  if (action <= 1) return begin_detach(/*is_deleting=*/action == 1);
  if (action == 2) return detach_volume(/*is_forced=*/true, /*is_deleting=*/false);
  if (action == 3) return resize_volume();
  if (action == 4) return attach_on_second_agent();
  if (action == 5) return repeat_evacuation();
  if (action == 6) reopen_volume();
  if (action == 7) guest_->replace_client();
  if (action == 8) return begin_migration();
  schedule_action();
}

void Tenant::begin_detach(bool is_deleting) {
  if (random_.draw_chance(0.5)) {
    return drain_and_detach(is_deleting);
  }
  guest_->close();
  detach_volume(/*is_forced=*/false, is_deleting);
}

void Tenant::drain_and_detach(bool is_deleting) {
  pending_action_ = "drain before detach";
  guest_->set_active(false);
  if (guest_->get_pending_count() == 0) return detach_volume(/*is_forced=*/false, is_deleting);
  workload_.world.schedule(kTenantPollInterval,
                           [this, is_deleting] { drain_and_detach(is_deleting); });
}

void Tenant::detach_volume(bool is_forced, bool is_deleting) {
  guest_->expect_end();
  pb::ControllerRequest request;
  request.mutable_detach_volume()->set_host(attached_host_);
  request.mutable_detach_volume()->set_is_forced(is_forced);
  call_controller(request, [this, is_forced, is_deleting](const auto& reply) {
    spdlog::debug("FENCED volume {} attachment {}", volume_id_, guest_->get_attachment_number());
    workload_.durability.check_fence(reply->volume().config(), guest_->get_attachment_number());
    contexts_.back().min_attachment_number = guest_->get_attachment_number() + 1;
    if (is_forced) {
      guest_->set_active(!is_draining_);
      former_guests_.push_back(std::move(guest_));
    }
    guest_.reset();
    if (on_detached_for_group_) {
      pending_action_ = "group revert";
      contexts_.back().model.begin_revert();
      return std::exchange(on_detached_for_group_, nullptr)();
    }
    if (const double probability = workload_.tenant_profile.snapshot_probability;
        probability > 0 && !is_deleting && !is_in_group_call_ && random_.draw_chance(probability)) {
      return change_snapshots([this] { use_snapshot(); });
    }
    // The fence has to hold without the help of the next attachment.
    pending_action_ = "wait after detach";
    const Duration delay = random_.draw_duration({}, random_.draw_chance(0.7) ? 1ms : 8000ms);
    workload_.world.schedule(
        delay, [this, is_deleting] { is_deleting ? delete_volume() : attach_volume(); });
  });
}

void Tenant::resize_volume() {
  const std::uint64_t size =
      kBlockSize * random_.draw_between(get_volume_size(get_history().back()) / kBlockSize,
                                        workload_.tenant_profile.max_size / kBlockSize);
  pb::ControllerRequest request;
  request.mutable_update_volume()->set_size_bytes(size);
  call_controller(request, [this, size](const Result<pb::ControllerReply>& reply) {
    if (!reply.ok()) return schedule_action();
    resized_sizes_[volume_id_] = size;
    const pb::VolumeConfig& config = reply->volume().config();
    if (!config.has_layout()) check_member_sizes(volume_id_, size);
    for (std::uint64_t index = 0; std::cmp_less(index, reply->volume().segments_size()); ++index) {
      check_member_sizes(volume_id_ + index, get_segment_size(config.layout(), index, size));
    }
    schedule_action();
  });
}

// The members may have changed while the reply was on its way, so any config with `size` will do.
void Tenant::check_member_sizes(VolumeId pair_id, std::uint64_t size) {
  const auto is_too_small = [&](NodeId id) {
    const ServerHost& server = workload_.zone.get_server(id);
    const Shard* shard = server.is_damaged() ? nullptr : server.find_shard(id);
    const StoredReplica* replica =
        shard != nullptr ? shard->get_store()->find_replica(get_pair_id(pair_id)) : nullptr;
    return replica != nullptr && replica->size < size;
  };
  if (std::ranges::none_of(workload_.zone.get_volumes().at(pair_id),
                           [&](const pb::VolumeRecord& record) {
                             return record.size_bytes() >= size &&
                                    std::ranges::none_of(get_member_ids(record), is_too_small);
                           })) {
    workload_.verdict.report("unconfirmed_resize",
                             "volume {}: a member has less than the reported {} bytes", pair_id,
                             size);
  }
}

void Tenant::delete_volume() {
  pb::ControllerRequest request;
  request.mutable_delete_volume();
  // In a full zone, the volume may be purged at any time.
  if (workload_.zone.get_options().is_nearly_full || random_.draw_chance(0.5)) {
    return call_controller(request, [this](const auto&) { create_volume(); });
  }
  request.mutable_delete_volume()->set_is_restorable(true);
  has_zone_been_full_ = workload_.zone.get_options().is_prefilled;
  call_controller(request, [this](const Result<pb::ControllerReply>& reply) {
    if (!reply.ok() || reply->volume().config().is_deleted()) return create_volume();
    workload_.world.schedule(random_.draw_duration({}, 5s), [this] { undelete_volume(); });
  });
}

void Tenant::undelete_volume() {
  pb::ControllerRequest request;
  request.mutable_undelete_volume()->set_new_name(
      fmt::format("{}-restored-{}", name_, request_count_));
  call_controller(request, [this](const auto& reply) {
    // A purge for space may be lost with etcd. EtcdRestorer then repeats it.
    const bool is_purged =
        absl::IsNotFound(reply.status()) || workload_.zone.was_deleted_before_restore(volume_id_);
    is_purged ? create_volume() : attach_volume();
  });
}

std::shared_ptr<Agent>& Tenant::draw_agent() {
  return workload_.tenant_profile.has_groups ? workload_.agents.front()
                                             : random_.draw_element(workload_.agents);
}

void Tenant::reopen_volume() {
  std::shared_ptr<Agent>& agent = draw_agent();
  spdlog::debug("REOPEN volume {}", volume_id_);
  if (random_.draw_chance(0.5)) {
    agent = std::make_shared<Agent>(workload_.world, agent->process.get_identity().name);
  }
  guest_->reopen(agent);
}

void Tenant::call_controller(pb::ControllerRequest request, const Continuation& continuation) {
  request.set_tenant(workload_.tenant_profile.has_groups ? kGroupTenantName : name_);
  request.set_idempotency_key(fmt::format("{}-{}", name_, ++request_count_));
  if (!request.has_volume()) request.mutable_volume()->set_volume_id(volume_id_);
  pending_action_ = request.GetDescriptor()->FindFieldByNumber(request.body_case())->name();
  send_request(request, workload_.zone.get_etcd().get_erase_count(), continuation);
  // A late duplicate could create a clone after the tenant has accepted its refusal.
  if (random_.draw_chance(workload_.duplicate_call_probability) &&
      !request.create_volume().has_source_volume())
    send_duplicate(request);
}

bool Tenant::is_refusal_allowed(const pb::ControllerRequest& request, const Status& status) const {
  if (request.revision() != 0 || (!request.detach_volume().host().empty() &&
                                  request.detach_volume().host() != attached_host_)) {
    return absl::IsFailedPrecondition(status) || absl::IsAborted(status);
  }
  // A restore of etcd may have lost the snapshot's record, or the request's idempotency key.
  if (request.has_change_snapshot())
    return absl::IsAborted(status) || absl::IsNotFound(status) || absl::IsAlreadyExists(status) ||
           absl::IsFailedPrecondition(status);
  if (request.create_volume().has_source_volume())
    return absl::IsNotFound(status) || absl::IsResourceExhausted(status) ||
           (absl::IsAborted(status) && absl::StrContains(status.message(), "bad block"));
  // A create or a resize without space purges deleted volumes.
  if (request.has_undelete_volume()) return absl::IsNotFound(status) && has_zone_been_full_;
  if (!request.has_update_volume()) return false;
  // A resize needs room on both members, which may be gone for good. An earlier one that timed out
  // may have overtaken or replaced it.
  return is_transient(status) || absl::IsAborted(status) ||
         get_volume_size(get_history().back()) > request.update_volume().size_bytes();
}

// It may overtake the original, or arrive after later calls.
void Tenant::send_duplicate(const pb::ControllerRequest& request) {
  ++workload_.pending_call_count;
  const Duration delay = random_.draw_duration({}, random_.draw_chance(0.5) ? 2ms : 1000ms);
  workload_.world.schedule(delay, [this, request] {
    workload_.zone.get_controller_client().call(
        request, kCallTimeout, [this](const auto&) { --workload_.pending_call_count; });
  });
}

void Tenant::send_request(const pb::ControllerRequest& request, std::uint64_t erase_count,
                          const Continuation& continuation) {
  workload_.zone.get_controller_client().call(
      request, kCallTimeout,
      [this, request, erase_count, continuation](const Result<pb::ControllerReply>& reply) {
        const bool is_key_lost = erase_count != workload_.zone.get_etcd().get_erase_count();
        if (is_key_lost && has_found_abandoned_volume(workload_.zone, request, reply))
          return continuation(absl::AlreadyExistsError("the create was abandoned"));
        if (reply.ok() || is_refusal_allowed(request, reply.status()) ||
            (is_key_lost && has_taken_effect(request, reply.status())) ||
            (has_rebuild_ended_attachment_ && reports_ended_attachment(request, reply.status()))) {
          if (reply.ok() && request.has_create_volume())
            workload_.created_volume_ids.emplace(reply->volume().config().volume_id());
          if (reply.ok() && reply->volume().config().is_deleted())
            workload_.purged_volume_ids.emplace(reply->volume().config().volume_id());
          if (has_rebuild_ended_attachment_) return replace_attachment();
          return continuation(reply);
        }
        if (!is_transient(reply.status())) {
          return workload_.verdict.report("call_failed", "{}: {}", describe_state(),
                                          reply.status().ToString());
        }
        workload_.world.schedule(random_.draw_duration({}, 500ms),
                                 [this, request, erase_count, continuation] {
                                   send_request(request, erase_count, continuation);
                                 });
      });
}

const Zone::RecordHistory& Tenant::get_history() const {
  return workload_.zone.get_volumes().at(volume_id_);
}

}  // namespace bulkhead::sim
