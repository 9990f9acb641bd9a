#include "controller/volumes/migration_rules.h"

#include "controller/volumes/volume_rules.h"
#include "protocol/client_config.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kMaxLostRoleSwapCount = 2;

}  // namespace

bool is_migration_peer(const pb::VolumeRecord& record, const pb::AttachVolume& attach) {
  const pb::Attachment::Peer& peer = record.attachment().peer();
  return !attach.agent_id().empty() && attach.agent_id() == peer.agent_id() &&
         attach.host() == peer.host();
}

bool is_migration_peer(const pb::VolumeRecord& record, const pb::DetachVolume& detach) {
  const pb::Attachment::Peer& peer = record.attachment().peer();
  return record.attachment().has_peer() && (detach.agent_id().empty() || peer.agent_id().empty()
                                                ? detach.host() == peer.host()
                                                : detach.agent_id() == peer.agent_id());
}

Status add_migration_peer(pb::VolumeRecord& record, const pb::AttachVolume& attach,
                          const std::string& secret) {
  if (attach.agent_id().empty()) {
    return absl::InvalidArgumentError("a live migration needs the destination's agent_id");
  }
  if (record.attachment().has_peer()) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "volume {} is in a live migration between hosts {} and {}: detach it from one "
        "of them, or hand it back",
        record.name(), record.attached_host(), record.attachment().peer().host());
  }
  const std::string holder_id = get_agent_id(record);
  if (holder_id.empty() ? attach.host() == record.attached_host()
                        : attach.agent_id() == holder_id) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the destination cannot be told from host {}, which has volume {}",
                      record.attached_host(), record.name());
  }
  pb::Attachment& attachment = *record.mutable_attachment();
  attachment.set_number(record.attachment_number());
  attachment.set_agent_id(holder_id);
  attachment.mutable_peer()->set_host(attach.host());
  attachment.mutable_peer()->set_agent_id(attach.agent_id());
  attachment.mutable_peer()->set_secret(secret);
  // It ends nothing, but completes once a member has the peer, which then outlives a loss of etcd.
  start_operation(record, pb::VolumeOperation::kFence).mutable_fence();
  return {};
}

void swap_migration_roles(pb::VolumeRecord& record) {
  start_operation(record, pb::VolumeOperation::kFence)
      .mutable_fence()
      ->set_host(record.attached_host());
  pb::Attachment& attachment = *record.mutable_attachment();
  pb::Attachment::Peer& peer = *attachment.mutable_peer();
  record.mutable_attached_host()->swap(*peer.mutable_host());
  record.mutable_attachment_secret()->swap(*peer.mutable_secret());
  attachment.mutable_agent_id()->swap(*peer.mutable_agent_id());
  peer.set_is_source(!peer.is_source());
  record.set_attachment_number(record.attachment_number() + 1);
  attachment.set_number(record.attachment_number());
}

void remove_migration_peer(pb::VolumeRecord& record) {
  start_operation(record, pb::VolumeOperation::kFence)
      .mutable_fence()
      ->set_host(record.attachment().peer().host());
  record.mutable_attachment()->clear_peer();
}

bool has_seen_lost_handover(const pb::VolumeRecord& record, const pb::LocateVolume& locate) {
  return locate.attachment_number() > record.attachment_number() &&
         locate.attachment_number() <= record.attachment_number() + kMaxLostRoleSwapCount &&
         find_client_role(record, locate.attachment_secret()) != ClientRole::kNone;
}

void skip_lost_handover(pb::VolumeRecord& record) {
  record.set_change_count(record.change_count() + 1);
  record.set_attachment_number(record.attachment_number() + kMaxLostRoleSwapCount + 1);
  record.mutable_attachment()->set_number(record.attachment_number());
}

}  // namespace bulkhead
