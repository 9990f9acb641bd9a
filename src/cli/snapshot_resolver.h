#pragma once

#include "cli/volume_resolver.h"
#include "cli/volume_view.h"

namespace bulkhead {

struct SnapshotReference {
  nlohmann::json volume;
  std::string name;

  // What follows the volume's target.
  [[nodiscard]] std::string get_suffix() const {
    return "/snapshots/" + encode_url_component(name);
  }
};

// `text` is VOLUME@SNAPSHOT. Only the volume is looked up.
inline Result<SnapshotReference> resolve_snapshot(const CliSession& session,
                                                  const std::string& text) {
  const std::size_t separator = text.find('@');
  if (separator == 0 || separator == std::string::npos || separator + 1 == text.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "{:?} names no snapshot\nWrite VOLUME@SNAPSHOT, as in db@monday.", text);
  }
  BULKHEAD_ASSIGN_OR_RETURN(
      volume, fetch_named_volume(session, text.substr(0, separator), UncertainName::kRefuse));
  return SnapshotReference{std::move(volume), text.substr(separator + 1)};
}

// Returns the API's Snapshot object.
inline Result<nlohmann::json> fetch_snapshot(const CliSession& session,
                                             const SnapshotReference& reference) {
  BULKHEAD_ASSIGN_OR_RETURN(
      list, session.api.call({"GET", get_volume_target(reference.volume) + "/snapshots"}));
  for (const nlohmann::json& snapshot : list.at("snapshots")) {
    if (snapshot.at("name") == reference.name) return snapshot;
  }
  return make_error(StatusCode::kNotFound,
                    "volume {} has no snapshot {:?}\n`bulkhead snapshot list` shows them.",
                    get_qualified_name(reference.volume), reference.name);
}

}  // namespace bulkhead
