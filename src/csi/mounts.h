#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "common/status.h"

// The kernel's mount table is the node plugin's only record of what it has staged and published.
namespace bulkhead::csi {

struct MountPoint {
  dev_t device_number = 0;      // Of the file system, or of the device node.
  bool is_device_node = false;  // A raw block volume.
  bool is_read_only = false;
};

// Returns nothing if `path` does not exist, or nothing is mounted there.
Result<std::optional<MountPoint>> find_mount(const std::filesystem::path& path);

// Creates `target`. The mount appears with its final flags or not at all.
Status bind_mount(const std::filesystem::path& source, const std::filesystem::path& target,
                  bool is_read_only);

// Removes every mount at `path`, also one whose device has failed. Fails if one is busy.
Status unmount_all(const std::filesystem::path& path);
// Also removes `path`, unless it has content.
Status remove_mount_point(const std::filesystem::path& path);

}  // namespace bulkhead::csi
