#include "server/snapshot_reader.h"

#include "protocol/error.h"
#include "protocol/volume_attributes.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxSnapshotRequestCount = 64;  // As snapshot.proto states.

ImageId get_requested_image(const pb::ClientMessage& message) {
  return {PairId(message.volume_id()), SnapshotId(message.snapshot().snapshot_id())};
}

pb::IoReply describe_changes(const pb::SnapshotRequest& request, const ChangePage& page) {
  pb::IoReply reply;
  reply.set_described_length(page.end_offset - request.offset());
  for (const Change& change : page.changes) {
    if (change.is_zero && request.base_snapshot_id() == 0) continue;
    auto& ranges = change.is_zero ? *reply.mutable_zero_ranges() : *reply.mutable_data_ranges();
    if (ranges.empty() ||
        ranges.rbegin()->offset() + ranges.rbegin()->length() != change.range.offset)
      ranges.Add()->set_offset(change.range.offset);
    ranges.rbegin()->set_length(change.range.get_end() - ranges.rbegin()->offset());
  }
  return reply;
}

// Without a controller, the client learns only from this who the other member is.
pb::ServerMessage make_members_message(const pb::ClientMessage& request,
                                       const pb::VolumeConfig& config) {
  pb::ServerMessage message;
  message.set_volume_id(request.volume_id());
  message.set_request_id(request.request_id());
  pb::VolumeConfig& members = *message.mutable_config_changed()->mutable_config();
  members.set_epoch(config.epoch());
  *members.mutable_primary() = config.primary();
  *members.mutable_mirror() = config.mirror();
  return message;
}

}  // namespace

void SnapshotReader::handle_request(const pb::ClientMessage& message) {
  if (const auto cut_ids = check_request(message); !cut_ids.ok())
    return send_reply(message, cut_ids.status());
  if (outstanding_count_ >= kMaxSnapshotRequestCount) {
    return send_reply(message,
                      make_error(StatusCode::kUnavailable, "{} snapshot requests are outstanding",
                                 outstanding_count_));
  }
  ++outstanding_count_;
  const std::string& tenant =
      replicas_.find_replica(PairId(message.volume_id()))->get_config().tenant();
  const bool is_read = message.snapshot().kind() == pb::SnapshotRequest::READ;
  queues_.try_emplace(tenant, scheduler_, IoClass::kTenant, IoKind::kRead, tenant)
      .first->second.submit_operation(
          is_read ? message.snapshot().length() : kChunkSize, runtime_.get_time(),
          [this, message](IoTicket ticket) { start_request(message, std::move(ticket)); });
}

Result<SnapshotReader::CutIds> SnapshotReader::check_request(
    const pb::ClientMessage& message) const {
  const pb::SnapshotRequest& request = message.snapshot();
  const PairId id(message.volume_id());
  Replica* replica = replicas_.find_replica(id);
  const auto find_snapshot = [&](std::uint64_t snapshot_id) -> Result<const pb::HeldSnapshot*> {
    const auto* held = replicas_.get_snapshots().find_snapshot({id, SnapshotId(snapshot_id)});
    if (replica != nullptr && held != nullptr && !held->is_partial() && held->has_label())
      return held;
    return make_error(StatusCode::kUnavailable, "this node does not serve snapshot {} now",
                      snapshot_id);
  };
  BULKHEAD_ASSIGN_OR_RETURN(snapshot, find_snapshot(request.snapshot_id()));
  if (request.secret().empty() ||
      !is_equal_in_constant_time(request.secret(), snapshot->label().secret())) {
    return make_error(StatusCode::kPermissionDenied, "the secret of snapshot {} is wrong",
                      request.snapshot_id());
  }
  // This node may have missed an undelete, so the client asks the controller.
  if (is_soft_deleted(replica->get_config()))
    return absl::UnavailableError("the snapshot's volume was deleted");
  // A deletion waits only for the members, and those of a sealed epoch may have been replaced.
  if (!replica->is_member() || (replica->is_sealed() && !has_lease(message)))
    return absl::UnavailableError("this node may not be a member of the snapshot's volume");
  // Nor does it wait for a member that has stopped.
  if (!replica->get_planned_snapshots().contains(SnapshotId(request.snapshot_id())))
    return absl::UnavailableError("no controller has listed the snapshot since this node's start");
  if (!pb::SnapshotRequest::Kind_IsValid(request.kind()) ||
      !replica->contains({request.offset(), request.length()}) ||
      (request.kind() == pb::SnapshotRequest::READ && request.length() > kMaxIoSize)) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid snapshot request: kind={} offset={} length={} size={}",
                      static_cast<int>(request.kind()), request.offset(), request.length(),
                      replica->get_stored().size);
  }
  if (snapshot->conflict_length() != 0 &&
      ByteRange{snapshot->conflict_offset(), snapshot->conflict_length()}.overlaps(
          {request.offset(), request.length()})) {
    return make_error(StatusCode::kDataLoss,
                      "the replicas of snapshot {} differ within the {} bytes at offset {}",
                      request.snapshot_id(), snapshot->conflict_length(),
                      snapshot->conflict_offset());
  }
  if (request.base_snapshot_id() == 0) return CutIds(snapshot->cut_id(), 0);
  BULKHEAD_ASSIGN_OR_RETURN(base, find_snapshot(request.base_snapshot_id()));
  return CutIds(snapshot->cut_id(), base->cut_id());
}

bool SnapshotReader::has_lease(const pb::ClientMessage& message) const {
  const ImageId image = get_requested_image(message);
  Replica* replica = replicas_.find_replica(image.pair_id);
  if (replica == nullptr || !lease_.covers_volume(image.pair_id, runtime_.get_time())) return false;
  const auto planned = replica->get_planned_snapshots().find(image.snapshot_id);
  return planned != replica->get_planned_snapshots().end() && planned->second;
}

void SnapshotReader::start_request(const pb::ClientMessage& message, IoTicket ticket) {
  const Result<CutIds> checked = check_request(message);
  if (!checked.ok()) return finish_request(message, {}, checked.status());
  const CutIds cut_ids = *checked;
  const pb::SnapshotRequest& request = message.snapshot();
  const ImageId image = get_requested_image(message);
  const ByteRange range{request.offset(), request.length()};
  if (request.kind() == pb::SnapshotRequest::READ) {
    auto on_content = [this, message, cut_ids,
                       ticket = std::move(ticket)](ReadResult content) mutable {
      ticket.finish(runtime_.get_time());
      if (content.bad_blocks.empty())
        return finish_request(message, cut_ids, pb::IoReply(), std::move(content.data));
      replicas_.get_snapshots().mark_damaged(get_requested_image(message), content.bad_blocks);
      finish_request(
          message, cut_ids,
          make_bad_block_error(get_requested_image(message), content.bad_blocks.front()));
    };
    return store_.read(image, range, scope_.wrap(std::move(on_content)));
  }
  auto on_page =
      scope_.wrap([this, message, cut_ids, ticket = std::move(ticket)](const ChangePage& page) {
        finish_request(message, cut_ids, describe_changes(message.snapshot(), page));
      });
  if (request.base_snapshot_id() == 0)
    return store_.list_changes(image, Sequence(), range, std::move(on_page));
  store_.list_differences(image, {image.pair_id, SnapshotId(request.base_snapshot_id())}, range,
                          std::move(on_page));
}

Status SnapshotReader::make_bad_block_error(ImageId image, std::uint64_t offset) {
  const Replica* replica = replicas_.find_replica(image.pair_id);
  if (replica != nullptr && holders_.may_repair_snapshot(*replica, image.snapshot_id)) {
    return make_error(StatusCode::kAborted,
                      "the block at offset {} is bad on this node, and a former member may have it",
                      offset);
  }
  return make_error(StatusCode::kDataLoss, "the block at offset {} is bad on this node", offset);
}

// The store's answer for an image that was deleted meanwhile is unspecified.
void SnapshotReader::finish_request(const pb::ClientMessage& message, CutIds cut_ids,
                                    Result<pb::IoReply> reply, Buffer payload) {
  --outstanding_count_;
  const Result<CutIds> checked = check_request(message);
  if (!checked.ok()) return send_reply(message, checked.status());
  if (*checked != cut_ids) return handle_request(message);
  send_reply(message, std::move(reply), std::move(payload));
}

void SnapshotReader::send_reply(const pb::ClientMessage& message, Result<pb::IoReply> reply,
                                Buffer payload) {
  pb::ServerMessage envelope;
  envelope.set_volume_id(message.volume_id());
  envelope.set_request_id(message.request_id());
  envelope.set_session_id(message.session_id());
  const bool has_served =
      reply.ok() || absl::IsDataLoss(reply.status()) || absl::IsAborted(reply.status());
  if (reply.ok()) {
    *envelope.mutable_io() = *std::move(reply);
  } else {
    *envelope.mutable_io()->mutable_error() = to_wire_error(reply.status());
    if (absl::IsUnavailable(reply.status()))
      envelope.mutable_io()->mutable_controllers()->Add(controllers_.begin(), controllers_.end());
  }
  const Replica* replica = replicas_.find_replica(PairId(message.volume_id()));
  if (replica != nullptr && !envelope.io().has_error()) {
    *envelope.mutable_io()->mutable_limits() = replica->get_config().limits();
    envelope.mutable_io()->set_change_count(replica->get_config().change_count());
  }
  envelope.mutable_io()->set_has_no_lease(!has_lease(message));
  if (replica != nullptr && envelope.io().has_no_lease() && has_served)
    connection_.send(make_members_message(message, replica->get_config()));
  connection_.send(envelope, std::move(payload));
}

}  // namespace bulkhead
