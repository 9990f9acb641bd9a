#pragma once

#include "cli/session.h"

namespace bulkhead {

// The command `encryption rewrap`.
Status rewrap_zone(const CliSession& session);

}  // namespace bulkhead
