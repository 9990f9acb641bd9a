// The methods of AdminService about servers, their kept copies and the zone's settings.

#include "controller/admin_service.h"
#include "controller/state/completion_counter.h"
#include "controller/state/etcd_keys.h"
#include "controller/status/zone_views.h"
#include "controller/volumes/conflict_rules.h"
#include "controller/volumes/encryption_rules.h"
#include "controller/volumes/kept_copies.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/segment_layout.h"

namespace bulkhead {

// A server may keep a copy of a volume that has no record, so an id needs none.
void AdminService::handle_kept_copy_call(const AdminCallPointer& call) {
  const pb::ControllerRequest& request = call->get_request();
  const auto record = find_volume(request);
  if (!record.ok() && (request.volume().volume_id() == 0 || !absl::IsNotFound(record.status()))) {
    return reply_after_confirmation(call, record.status());
  }
  if (request.discard_copy().segment_index() >=
      (record.ok() && (*record)->has_layout() ? kMaxSegmentCount : 1)) {
    return call->send_reply(make_error(StatusCode::kNotFound, "the volume has no segment {}",
                                       request.discard_copy().segment_index()));
  }
  const VolumeId id((record.ok() ? (*record)->volume_id() : request.volume().volume_id()) +
                    request.discard_copy().segment_index());
  if (request.has_list_kept_copies()) {
    pb::ControllerReply reply;
    add_kept_copies(zone_, id, *reply.mutable_volume());
    return reply_after_confirmation(call, std::move(reply));
  }
  const auto node_id = plan_discard(zone_, id, zone_.volumes.find(id), request.discard_copy());
  if (!node_id.ok()) return reply_after_confirmation(call, node_id.status());
  const NodeState& node = zone_.nodes.get_node(*node_id);
  const pb::KeptCopy copy = node.kept_copies.at(id);
  nodes_.get_channel(*node_id).push_discard(copy);
  const auto is_discarded = [&node, copy, old_count = count_matching_copies(node, copy)] {
    return count_matching_copies(node, copy) < old_count;
  };
  // The fence ends at once if the node has registered and has no lease yet.
  nodes_.get_channel(*node_id).fence(id, [this, call, is_discarded](bool) {
    wait_for_servers(call, is_discarded, "the server has not confirmed the discard: retry");
  });
}

// The members keep the choice only in memory, so each retry sends it again.
void AdminService::resolve_conflicts(const AdminCallPointer& call) {
  const auto record = find_volume(call->get_request());
  if (!record.ok()) return reply_after_confirmation(call, record.status());
  const auto choice = plan_conflict_choice(zone_, **record, call->get_request());
  if (!choice.ok()) return reply_after_confirmation(call, choice.status());
  const VolumeId id(choice->volume_id());
  const pb::VolumeRecord& pair = *zone_.volumes.find(id);
  const std::array member_ids{NodeId(pair.primary_node_id()), NodeId(pair.mirror_node_id())};
  for (const NodeId node_id : member_ids) nodes_.get_channel(node_id).push_conflict_choice(*choice);
  const auto is_resolved = [this, id, member_ids] {
    return std::ranges::none_of(member_ids, [&](NodeId node_id) {
      return zone_.nodes.get_node(node_id).conflict_counts.contains(id);
    });
  };
  wait_for_servers(call, is_resolved, "the members are still resolving the conflicts: retry");
}

void AdminService::wait_for_servers(const AdminCallPointer& call,
                                    const std::function<bool()>& is_applied,
                                    const char* pending_reason) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(50);
  if (is_applied()) return call->send_reply(pb::ControllerReply());
  if (call->get_remaining_time() <= 4 * kPollInterval)
    return call->send_reply(absl::UnavailableError(pending_reason));
  runtime_.schedule(kPollInterval, scope_.wrap([this, call, is_applied, pending_reason] {
    wait_for_servers(call, is_applied, pending_reason);
  }));
}

void AdminService::remove_server(const AdminCallPointer& call, bool is_known_to_run) {
  const pb::RemoveServer& removal = call->get_request().remove_server();
  std::vector<NodeId> ids = zone_.nodes.list_server_nodes(removal.server_name());
  if (ids.empty()) {
    return reply_after_confirmation(
        call, make_error(StatusCode::kNotFound, "the zone has no server {} in service",
                         removal.server_name()));
  }
  // Of a server that runs without some of its disks, only those are removed.
  const auto is_down = [this](NodeId id) {
    return zone_.nodes.get_node(id).liveness == Liveness::kDown;
  };
  const auto running_id =
      std::ranges::find_if(ids, [this](NodeId id) { return zone_.nodes.get_node(id).is_up(); });
  if (removal.is_forced() && std::ranges::any_of(ids, is_down) && running_id != ids.end()) {
    // The nodes of a server that has failed are not declared down at the same moment.
    if (!is_known_to_run) {
      return nodes_.get_channel(*running_id).fence(VolumeId(), [this, call](bool has_answered) {
        if (has_answered) return remove_server(call, /*is_known_to_run=*/true);
        call->send_reply(make_error(StatusCode::kUnavailable,
                                    "it is not known yet whether server {} still runs: retry",
                                    call->get_request().remove_server().server_name()));
      });
    }
    std::erase_if(ids, std::not_fn(is_down));
  }
  std::size_t replica_count = 0;
  for (const NodeId id : ids) {
    replica_count += zone_.volumes.get_node_usage(id).volume_ids.size();
    if (!zone_.nodes.get_node(id).is_presumed_down()) {
      return reply_after_confirmation(
          call, make_error(StatusCode::kFailedPrecondition,
                           "server {} is running: drain and stop it first", removal.server_name()));
    }
  }
  if (replica_count > 0 && !removal.is_forced()) {
    return reply_after_confirmation(
        call, make_error(StatusCode::kFailedPrecondition,
                         "server {} holds {} replicas: wait until they are re-mirrored, or force "
                         "the removal",
                         removal.server_name(), replica_count));
  }
  const std::uint64_t unavailable_count = describe_zone(zone_).unavailable_count();
  const SnapshotHealth snapshot_health = summarize_snapshot_health(zone_);
  for (const NodeId id : ids) {
    const std::string reason =
        explain_retention(zone_, zone_.nodes.get_node(id), unavailable_count, snapshot_health);
    if (reason.empty() || removal.is_forced()) continue;
    return reply_after_confirmation(
        call,
        make_error(StatusCode::kFailedPrecondition, "server {} {}", removal.server_name(), reason));
  }
  CompletionCounter counter([call] { call->send_reply(pb::ControllerReply()); });
  for (const NodeId id : ids) nodes_.retire_node(id, counter.add_callback());
  counter.finish();
}

void AdminService::set_default_layout(const AdminCallPointer& call) {
  const pb::DefaultLayout& layout = call->get_request().set_default_layout();
  if (Status status = check_default_layout(layout); !status.ok()) return call->send_reply(status);
  store_setting(call, kDefaultLayoutKey, layout, zone_.default_layout);
}

void AdminService::set_zone_encryption(const AdminCallPointer& call) {
  if (Status status = check_encryption_level(zone_); !status.ok()) return call->send_reply(status);
  store_setting(call, kEncryptionKey, call->get_request().set_zone_encryption(), zone_.encryption);
}

void AdminService::store_setting(const AdminCallPointer& call, const char* key,
                                 const google::protobuf::Message& value,
                                 google::protobuf::Message& setting) {
  if (std::exchange(is_storing_setting_, true))
    return call->send_reply(absl::UnavailableError("another setting is being changed: retry"));
  zone_.writer.write(RecordWriter::Priority::kRequest, {key, value.SerializeAsString()},
                     [this, call, &value, &setting] {
                       is_storing_setting_ = false;
                       setting.CopyFrom(value);
                       call->send_reply(pb::ControllerReply());
                     });
}

void AdminService::synchronize_revocations(const AdminCallPointer& call) {
  zone_.revocations.synchronize(call->get_request().sync_revocations(),
                                [this, call](Result<pb::RevocationList> list) {
                                  if (!list.ok()) return call->send_reply(list.status());
                                  pb::ControllerReply reply;
                                  *reply.mutable_revocation_list() = *std::move(list);
                                  reply_after_confirmation(call, std::move(reply));
                                });
}

}  // namespace bulkhead
