#pragma once

#include "cli/session.h"

namespace bulkhead {

// The volume commands that involve both the API and this host's agent.
Status attach_volume(const CliSession& session);
Status detach_volume(const CliSession& session);
Status hand_back_volume(const CliSession& session);

}  // namespace bulkhead
