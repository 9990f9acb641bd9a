#pragma once

#include <filesystem>
#include <string>

#include "common/status.h"

namespace bulkhead {

// Returns the random id in `state_directory`, which the caller has locked, and creates it if need
// be. A copy of the directory must not act as the original: it gets a new id, or is refused if it
// `has_attachments`. `machine_id` identifies the host, and may be empty.
Result<std::string> load_agent_id(const std::filesystem::path& state_directory,
                                  std::string_view machine_id, bool has_attachments);

}  // namespace bulkhead
