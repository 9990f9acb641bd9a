#pragma once

#include "cli/session.h"

namespace bulkhead {

// The volume commands that involve both the API and this host's agent.
Status attach_volume(const Session& session);
Status detach_volume(const Session& session);

}  // namespace bulkhead
