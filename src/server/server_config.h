#pragma once

#include <filesystem>
#include <vector>

#include "common/config_reader.h"
#include "server/node.h"
#include "storage/device/server_disk.h"

namespace bulkhead {

struct ServerOptions {
  NodeOptions node;  // With the whole server's bandwidth and the first shard's addresses.
  std::vector<DiskSpec> disks;  // Without `zone`, which the certificate states.
};

// Reads the keys that only a server has, and records errors for config.finish().
ServerOptions read_server_options(ConfigReader& config);
// For commands that work on a server's disks. Checks the whole file.
Result<std::vector<DiskSpec>> load_disk_specs(const std::filesystem::path& config_path);

}  // namespace bulkhead
