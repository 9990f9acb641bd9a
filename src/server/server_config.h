#pragma once

#include <filesystem>

#include "common/config_reader.h"
#include "server/node.h"
#include "storage/device/server_disk.h"

namespace bulkhead {

struct ServerOptions {
  NodeOptions node;  // With the whole server's bandwidth and the first shard's addresses.
  DiskSpec disk;     // Without `zone`, which the certificate states.
};

// Reads the keys that only a server has, and records errors for config.finish().
ServerOptions read_server_options(ConfigReader& config);
// For commands that work on the disk of a stopped server. Checks the whole file.
Result<DiskSpec> load_disk_spec(const std::filesystem::path& config_path);

}  // namespace bulkhead
