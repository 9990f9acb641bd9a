#include "daemon/disk_config.h"

#include <set>

#include "io/config_values.h"

namespace bulkhead {

std::vector<std::string> read_data_paths(ConfigReader& config, std::string_view key) {
  std::vector<std::string> paths = config.get_strings(key);
  if (paths.empty()) config.reject_value(key, "it needs at least one path");
  std::set<std::filesystem::path> normal_paths;
  for (const std::string& path : paths) {
    if (path.empty()) config.reject_value(key, "a path must not be empty");
    if (normal_paths.insert(std::filesystem::path(path).lexically_normal()).second) continue;
    config.reject_value(key, fmt::format("{:?} is listed twice", path));
  }
  return paths;
}

void check_total_shard_count(ConfigReader& config, std::string_view key, std::size_t disk_count,
                             std::size_t shard_count) {
  if (disk_count * shard_count <= kMaxShardCount) return;
  config.reject_value(key, fmt::format("{} disks with shard_count = {} exceed a server's limit of "
                                       "{} shards",
                                       disk_count, shard_count, kMaxShardCount));
}

}  // namespace bulkhead
