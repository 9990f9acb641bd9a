#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "dev/supervisor.h"

namespace bulkhead {

// Changes the defaults, or the options of the cluster that exists, to what the user asked for.
using OptionsEditor = std::function<Status(ClusterOptions&)>;

// Creates the cluster in `directory` or reopens it, starts its stopped processes and waits until
// it is ready. The options of an existing cluster can change only by adding servers or agents.
// After a failure, the processes that this call started are stopped again.
Result<Supervisor> start_cluster(const std::filesystem::path& directory,
                                 const OptionsEditor& edit_options);
// Stops all processes and keeps their data.
Status stop_cluster(const Supervisor& supervisor);

Result<Supervisor> open_cluster(const std::filesystem::path& directory);
// Both ignore a process that is already in the requested state.
Status start_processes(const Supervisor& supervisor, const std::vector<std::string>& names);
Status stop_processes(const Supervisor& supervisor, const std::vector<std::string>& names);
// Restarts one process after the other, as an upgrade does: an agent keeps its NBD connections.
Status restart_processes(const Supervisor& supervisor, const std::vector<std::string>& names);

}  // namespace bulkhead
