#include "client/attachment_document.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>

#include "common/check.h"
#include "encryption/sealing.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

constexpr std::uint32_t kFormatVersion = 2;
constexpr std::size_t kMaxIdLength = 128;

// Returns the name of the first field that is missing or invalid, or an empty string.
std::string_view find_invalid_field(const pb::AttachmentDocument& document) {
  const auto is_id_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  const std::string& id = document.id();
  if (id.empty() || id.size() > kMaxIdLength || !std::ranges::all_of(id, is_id_character)) {
    return "id";
  }
  if (!std::ranges::all_of(document.socket_name(), absl::ascii_isxdigit)) return "socket_name";
  if (!pb::AttachmentDocument::Protocol_IsValid(document.protocol())) return "protocol";
  if (document.zone().empty()) return "zone";
  const pb::VolumeConfig& config = document.config();
  if (config.volume_id() == 0) return "config.volume_id";
  if (config.size_bytes() == 0 || config.size_bytes() > kMaxVolumeSize ||
      config.size_bytes() % kBlockSize != 0) {
    return "config.size_bytes";
  }
  if (config.has_layout() && !is_valid_layout(config.layout())) return "config.layout";
  for (const pb::VolumeConfig& segment : document.segments()) {
    if (!config.has_layout() || get_owner_id(segment) != config.volume_id() ||
        segment.layout().segment_size_bytes() != config.layout().segment_size_bytes() ||
        segment.primary().address().empty() || segment.mirror().address().empty()) {
      return "segments";
    }
  }
  if (config.primary().address().empty()) return "config.primary.address";
  if (config.mirror().address().empty()) return "config.mirror.address";
  if (config.attachment_secret().empty()) return "config.attachment_secret";
  return {};
}

}  // namespace

Result<pb::AttachmentDocument> parse_attachment_document(std::string_view json,
                                                         const SealingKey* sealing_key) {
  pb::AttachmentDocument document;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  // The parser's message quotes the input, which may hold the secret.
  if (!google::protobuf::util::JsonStringToMessage({json.data(), json.size()}, &document, options)
           .ok()) {
    return absl::InvalidArgumentError(
        "the attachment is not JSON of the Attachment schema; pass the API's attach reply "
        "unchanged");
  }
  if (document.format_version() > kNewestAttachmentVersion) {
    return make_error(StatusCode::kInvalidArgument,
                      "the attachment has format_version {}, but this program reads only {}; "
                      "upgrade it",
                      document.format_version(), kNewestAttachmentVersion);
  }
  if (!document.sealed_document().empty()) {
    if (sealing_key == nullptr) {
      return absl::FailedPreconditionError(
          "the attachment is sealed; pass it to the agent whose public_key the attach call had");
    }
    BULKHEAD_ASSIGN_OR_RETURN(content, sealing_key->open_message(document.sealed_document()));
    return parse_attachment_document(content);
  }
  if (const std::string_view field = find_invalid_field(document); !field.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "the attachment's field {} is missing or invalid; pass the API's attach "
                      "reply unchanged",
                      field);
  }
  return document;
}

bool is_usable_by_previous_release(const pb::AttachmentDocument& document) {
  return document.protocol() == pb::AttachmentDocument::NBD && document.sealed_key().empty() &&
         !document.is_ciphertext();
}

std::string format_attachment_document(pb::AttachmentDocument document) {
  document.set_format_version(document.config().has_layout() || document.snapshot_id() != 0
                                  ? kExtendedAttachmentVersion
                                  : kFormatVersion);
  if (!is_usable_by_previous_release(document))
    document.set_format_version(kNewestAttachmentVersion);
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  const bool is_printed =
      google::protobuf::util::MessageToJsonString(document, &json, options).ok();
  BULKHEAD_CHECK(is_printed);
  return json;
}

void store_config(pb::AttachmentDocument& document, const pb::VolumeConfig& config) {
  pb::VolumeConfig& volume = *document.mutable_config();
  if (!config.has_layout()) {
    volume = config;
    return;
  }
  auto& segments = *document.mutable_segments();
  const auto known = std::ranges::find(segments, config.volume_id(), &pb::VolumeConfig::volume_id);
  (known != segments.end() ? *known : *segments.Add()) = config;
  const std::uint64_t volume_id = volume.volume_id();
  const std::uint64_t size_bytes = std::max(get_volume_size(volume), get_volume_size(config));
  // A client can learn of a later attachment number without the rest of that config.
  if (std::pair(config.attachment_number(), config.change_count()) >
      std::pair(volume.attachment_number(), volume.change_count())) {
    volume = config;
  }
  volume.set_volume_id(volume_id);
  volume.set_size_bytes(size_bytes);
  volume.mutable_layout()->set_volume_size_bytes(size_bytes);
}

VolumeAttachment to_volume_attachment(const pb::AttachmentDocument& document) {
  return {.zone = document.zone(),
          .controllers = {document.controllers().begin(), document.controllers().end()},
          .config = document.config(),
          .segments = {document.segments().begin(), document.segments().end()},
          .snapshot_id = document.snapshot_id(),
          .sealed_key = document.sealed_key(),
          .is_ciphertext = document.is_ciphertext()};
}

}  // namespace bulkhead
