#pragma once

#include <string>
#include <string_view>

#include "client/block_client.h"
#include "protocol/attachment.pb.h"

namespace bulkhead {

// Parses and validates the JSON reply of the API's attach call. The `id` is safe as a file name.
// `sealing_key` opens a reply that is sealed as a whole. A `sealed_key` stays sealed.
Result<pb::AttachmentDocument> parse_attachment_document(std::string_view json,
                                                         const SealingKey* sealing_key = nullptr);
bool is_usable_by_previous_release(const pb::AttachmentDocument& document);
// The result holds the attachment secret.
std::string format_attachment_document(pb::AttachmentDocument document);

// Keeps a config from VolumeHandlers::on_config_changed.
void store_config(pb::AttachmentDocument& document, const pb::VolumeConfig& config);

VolumeAttachment to_volume_attachment(const pb::AttachmentDocument& document);

}  // namespace bulkhead
