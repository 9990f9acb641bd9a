#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "csi/block_device.h"

namespace bulkhead::csi {

struct FileSystem {
  std::string name;
  std::uint64_t minimum_size;
  std::size_t magic_offset;
  std::string magic;
  std::vector<std::string> format_command;  // The image's path follows.
  std::vector<std::string> mount_options;
};

// The empty name selects ext4. Fails with INVALID_ARGUMENT.
Result<const FileSystem*> find_file_system(std::string_view name);

struct FormatPolicy {
  std::string requested_name;  // If it is empty, any existing file system is accepted.
  bool is_read_only = false;
  std::string volume_id;
  std::uint64_t attachment_number = 0;
  std::function<Result<bool>()> query_data;  // Whether the servers store any data of the volume.
  std::filesystem::path image_directory;     // For a sparse, unnamed file.
};

// Returns the device's file system, and first creates it if the device is blank. A device that
// cannot be read, or has other content, is an error and stays unchanged. An interrupted call can be
// repeated in the same attachment or in the next, on any node.
Result<const FileSystem*> ensure_file_system(BlockDevice& device, const FormatPolicy& policy);
// Whether the device begins with the marker of an interrupted format. Discard that block before a
// raw use, or the format's repetition would erase the new data.
Result<bool> has_format_marker(BlockDevice& device);

// Grows the file system that is mounted read-write at `mount_path` to the size of its device.
Status grow_file_system(const std::filesystem::path& device_path,
                        const std::filesystem::path& mount_path);

// The program dies with the plugin, so it cannot act after the next plugin's calls. Any failure is
// INTERNAL, and quotes the program's output.
Status run_tool(const std::vector<std::string>& arguments);

}  // namespace bulkhead::csi
