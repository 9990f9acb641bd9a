#include "agent/agent_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/attachment_document.h"
#include "client/volume_cipher.h"
#include "common/files.h"

namespace bulkhead {

// The file has the agent's id and the key.
AgentKey::AgentKey(const std::filesystem::path& state_directory, std::string agent_id,
                   bool has_attachments)
    : path_(state_directory / "agent.key"), agent_id_(std::move(agent_id)) {
  const Result<std::string> content = read_secret_file(path_);
  if (content.ok()) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(absl::StripAsciiWhitespace(*content), ' ');
    const auto secret =
        SealingKey::Secret::copy_from(std::ranges::all_of(fields.second, absl::ascii_isxdigit)
                                          ? absl::HexStringToBytes(fields.second)
                                          : "");
    if (secret && (fields.first == agent_id_ || has_attachments)) {
      key_ = SealingKey(*secret);
      is_saved_ = true;
      return;
    }
    spdlog::warn("{} is damaged or another agent's; generating a new key", path_.string());
  } else if (!absl::IsNotFound(content.status())) {
    read_status_ = make_error(StatusCode::kFailedPrecondition, "{}; then restart the agent",
                              get_message(content.status()));
  }
  if (const Status status = publish_public_key().status(); !status.ok())
    spdlog::error("cannot serve encrypted volumes: {}", get_message(status));
}

Result<std::string> AgentKey::publish_public_key() {
  BULKHEAD_RETURN_IF_ERROR(read_status_);
  if (!is_saved_) {
    const std::string secret(key_.get_secret().as_string_view());
    BULKHEAD_RETURN_IF_ERROR(write_file_atomically(
        path_, fmt::format("{} {}\n", agent_id_, absl::BytesToHexString(secret))));
    is_saved_ = true;
  }
  return key_.format_public_key();
}

Status check_data_key(const pb::AttachmentDocument& attachment, const SealingKey& sealing_key) {
  if (attachment.is_ciphertext()) {
    return absl::InvalidArgumentError(
        "an agent does not serve ciphertext; attach with the public_key of GET /v1/public-key");
  }
  return unseal_data_key(to_volume_attachment(attachment), &sealing_key).status();
}

}  // namespace bulkhead
