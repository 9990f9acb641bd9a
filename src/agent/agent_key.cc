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
Result<SealingKey> load_agent_key(const std::filesystem::path& state_directory,
                                  const std::string& agent_id, bool has_attachments) {
  const std::filesystem::path path = state_directory / "agent.key";
  const Result<std::string> content = read_secret_file(path);
  if (content.ok()) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(absl::StripAsciiWhitespace(*content), ' ');
    const auto secret =
        SealingKey::Secret::copy_from(std::ranges::all_of(fields.second, absl::ascii_isxdigit)
                                          ? absl::HexStringToBytes(fields.second)
                                          : "");
    if (secret && (fields.first == agent_id || has_attachments)) return SealingKey(*secret);
    spdlog::warn("{} is damaged or another agent's; generating a new key", path.string());
  } else if (!absl::IsNotFound(content.status())) {
    return content.status();
  }
  const SealingKey key;
  const std::string secret(key.get_secret().as_string_view());
  BULKHEAD_RETURN_IF_ERROR(write_file_atomically(
      path, fmt::format("{} {}\n", agent_id, absl::BytesToHexString(secret))));
  return key;
}

Status check_data_key(const pb::AttachmentDocument& attachment, const SealingKey& sealing_key) {
  if (attachment.is_ciphertext()) {
    return absl::InvalidArgumentError(
        "an agent does not serve ciphertext; attach with the public_key of GET /v1/public-key");
  }
  return unseal_data_key(to_volume_attachment(attachment), &sealing_key).status();
}

}  // namespace bulkhead
