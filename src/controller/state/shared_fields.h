#pragma once

#include "protocol/controller_record.pb.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

template <typename Source, typename Target>
void copy_attachment(const Source& source, Target& target) {
  target.set_attachment_number(source.attachment_number());
  target.set_forced_detach_number(source.forced_detach_number());
  target.set_attachment_secret(source.attachment_secret());
  target.set_attached_host(source.attached_host());
  target.clear_attachment();
  if (source.has_attachment()) *target.mutable_attachment() = source.attachment();
}

// Copies the fields that VolumeRecord and VolumeConfig share, in either direction. One list serves
// both, so that whatever the members store is restored by a rebuild.
template <typename Source, typename Target>
void copy_shared_fields(const Source& source, Target& target) {
  target.set_volume_id(source.volume_id());
  target.set_version(source.version());
  target.set_epoch(source.epoch());
  target.set_history_id(source.history_id());
  target.set_min_witness_number(source.min_witness_number());
  target.set_size_bytes(source.size_bytes());
  target.set_tenant(source.tenant());
  target.set_name(source.name());
  target.set_created_unix_seconds(source.created_unix_seconds());
  target.set_is_deleted(source.is_deleted());
  target.set_retained_node_id(source.retained_node_id());
  target.set_change_count(source.change_count());
  *target.mutable_operations() = source.operations();
  target.clear_limit_ceilings();
  if (source.has_limit_ceilings()) *target.mutable_limit_ceilings() = source.limit_ceilings();
  target.clear_placement_rules();
  if (source.has_placement_rules()) *target.mutable_placement_rules() = source.placement_rules();
  target.clear_lifted_seals();
  if (source.has_lifted_seals()) *target.mutable_lifted_seals() = source.lifted_seals();
  target.clear_origin();
  if (source.has_origin()) *target.mutable_origin() = source.origin();
  target.clear_attributes();
  if (source.has_attributes()) *target.mutable_attributes() = source.attributes();
  target.clear_wrapped_key();
  if (source.has_wrapped_key()) *target.mutable_wrapped_key() = source.wrapped_key();
  target.clear_layout();
  if (source.has_layout()) *target.mutable_layout() = source.layout();
  copy_attachment(source, target);
}

}  // namespace bulkhead
