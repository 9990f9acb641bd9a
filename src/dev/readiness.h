#pragma once

#include "dev/supervisor.h"

namespace bulkhead {

// Returns once every zone's controller and placement leaders answer through the API and know all
// shards of the zone's servers. Fails early if a process exits.
Status wait_until_ready(const Supervisor& supervisor);

}  // namespace bulkhead
