#pragma once

#include "cli/session.h"

namespace bulkhead {

// Runs --command for each server of --zone in turn, while all the zone's volumes are healthy.
Status restart_servers(const CliSession& session);

}  // namespace bulkhead
