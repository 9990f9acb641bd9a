#include "csi/identifiers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <vector>

#include "common/names.h"
#include "common/volume_id.h"
#include "security/crypto.h"

namespace bulkhead::csi {

std::string format_node_id(const NodeIdentity& node) {
  return fmt::format("{}:{}:{}", node.host, node.agent_id, node.public_key);
}

Result<NodeIdentity> parse_node_id(std::string_view text) {
  constexpr std::size_t kKeyDigitCount = 64;
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ':');
  if (fields.size() >= 3) {
    NodeIdentity node{.host = absl::StrJoin(fields.begin(), fields.end() - 2, ":"),
                      .agent_id = fields[fields.size() - 2],
                      .public_key = fields.back()};
    if (!node.host.empty() && !node.agent_id.empty() && node.public_key.size() == kKeyDigitCount &&
        std::ranges::all_of(node.public_key, absl::ascii_isxdigit)) {
      return node;
    }
  }
  return make_error(StatusCode::kNotFound, "node_id {:?} is not from NodeGetInfo", text);
}

std::string format_snapshot_id(const SnapshotLocation& snapshot) {
  return snapshot.volume_id + "@" + snapshot.name;
}

Result<SnapshotLocation> parse_snapshot_id(std::string_view text) {
  const std::pair<std::string, std::string> fields =
      absl::StrSplit(std::string(text), absl::MaxSplits('@', 1));
  if (check_volume_id(fields.first).ok() && check_name("snapshot", fields.second).ok())
    return SnapshotLocation{fields.first, fields.second};
  return make_error(StatusCode::kNotFound, "snapshot_id {:?} is not VOLUME_ID@NAME", text);
}

Status check_volume_id(const std::string& volume_id) {
  if (volume_id.empty()) return absl::InvalidArgumentError("volume_id is required");
  if (is_plain_name(volume_id) && parse_volume_id(volume_id).ok()) return {};
  return make_error(StatusCode::kNotFound, "{:?} is not the id of a Bulkhead volume", volume_id);
}

std::string compute_digest(std::string_view text) {
  return absl::BytesToHexString(compute_sha256(text).substr(0, 20));
}

std::string derive_name(std::string_view prefix, std::string_view requested_name) {
  std::string name = fmt::format("{}{}", prefix, requested_name);
  if (check_name("name", name).ok()) return name;
  return fmt::format("{}{}", prefix, compute_digest(requested_name));
}

}  // namespace bulkhead::csi
