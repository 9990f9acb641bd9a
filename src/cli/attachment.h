#pragma once

#include "cli/session.h"

namespace bulkhead {

// The volume commands that involve both the API and this host's agent.
Status attach_volume(const CliSession& session);
Status detach_volume(const CliSession& session);
Status hand_back_volume(const CliSession& session);
// After a resize: prints a note if `volume` has a device on this host that keeps its size.
void note_fixed_device_size(const CliSession& session, const nlohmann::json& volume);

}  // namespace bulkhead
