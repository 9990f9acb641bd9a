#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

// The names and ids that the plugins exchange through the orchestrator.
namespace bulkhead::csi {

inline constexpr const char* kDriverName = "bulkhead.csi";
inline constexpr const char* kZoneTopologyKey = "topology.bulkhead.csi/zone";

// The key of the sealed attach reply in publish_context.
inline constexpr const char* kAttachmentKey = "attachment";

// Everything that an attach call needs, so the controller plugin never contacts a node.
struct NodeIdentity {
  std::string host;
  std::string agent_id;
  std::string public_key;

  bool operator==(const NodeIdentity&) const = default;
};

// "HOST:AGENT_ID:PUBLIC_KEY".
std::string format_node_id(const NodeIdentity& node);
// Fails with NOT_FOUND, because no node has a malformed id.
Result<NodeIdentity> parse_node_id(std::string_view text);

struct SnapshotLocation {
  std::string volume_id;
  std::string name;

  auto operator<=>(const SnapshotLocation&) const = default;
};

// "VOLUME_ID@NAME".
std::string format_snapshot_id(const SnapshotLocation& snapshot);
// Fails with NOT_FOUND.
Result<SnapshotLocation> parse_snapshot_id(std::string_view text);

// Fails with INVALID_ARGUMENT if `volume_id` is empty, and with NOT_FOUND if it is malformed.
Status check_volume_id(const std::string& volume_id);

// 160 bits, in hexadecimal.
std::string compute_digest(std::string_view text);
// `prefix` and `requested_name` if that is a valid name, or else `prefix` and the name's digest.
std::string derive_name(std::string_view prefix, std::string_view requested_name);

}  // namespace bulkhead::csi
