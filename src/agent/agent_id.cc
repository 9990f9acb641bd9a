#include "agent/agent_id.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>

#include "common/file_descriptor.h"
#include "common/files.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kIdSize = 16;

Result<std::optional<std::string>> read_optional_line(const fs::path& path) {
  Result<std::string> content = read_file(path);
  if (absl::IsNotFound(content.status())) return std::nullopt;
  BULKHEAD_RETURN_IF_ERROR(content.status());
  return std::string(absl::StripAsciiWhitespace(*content));
}

// A copy of the files has another inode, and a copy of the disk runs on another machine.
Result<std::string> compute_origin(const fs::path& id_path, std::string_view machine_id) {
  struct stat attributes {};
  if (::stat(id_path.c_str(), &attributes) != 0) {
    return make_system_error(errno, "cannot inspect {}", id_path.string());
  }
  return absl::BytesToHexString(
      compute_sha256(fmt::format("{} {}", attributes.st_ino, machine_id)));
}

}  // namespace

Result<std::string> load_agent_id(const fs::path& state_directory, std::string_view machine_id,
                                  bool has_attachments) {
  const fs::path id_path = state_directory / "agent.id";
  const fs::path origin_path = state_directory / "agent.origin";
  BULKHEAD_ASSIGN_OR_RETURN(id, read_optional_line(id_path));
  BULKHEAD_ASSIGN_OR_RETURN(recorded_origin, read_optional_line(origin_path));
  if (id && (id->size() != 2 * kIdSize || !std::ranges::all_of(*id, absl::ascii_isxdigit))) {
    return make_error(StatusCode::kDataLoss,
                      "{} does not hold {} hexadecimal digits; remove it, and detach this host's "
                      "volumes with --force when they are no longer in use",
                      id_path.string(), 2 * kIdSize);
  }
  if (id && recorded_origin) {
    BULKHEAD_ASSIGN_OR_RETURN(origin, compute_origin(id_path, machine_id));
    if (origin == *recorded_origin) return *id;
    if (has_attachments) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} is a copy of an agent's state, and two agents with its attachments "
                        "would corrupt the volumes. If the original agent still exists, empty this "
                        "directory. If the state was moved here, remove {}",
                        state_directory.string(), origin_path.string());
    }
    spdlog::warn("{} is a copy of an agent's state; drawing a new id", state_directory.string());
    id.reset();
  }
  if (!id) {
    id = absl::BytesToHexString(generate_random_bytes(kIdSize));
    BULKHEAD_RETURN_IF_ERROR(write_file_atomically(id_path, *id + "\n"));
  }
  BULKHEAD_ASSIGN_OR_RETURN(origin, compute_origin(id_path, machine_id));
  BULKHEAD_RETURN_IF_ERROR(write_file_atomically(origin_path, origin + "\n"));
  return *id;
}

}  // namespace bulkhead
