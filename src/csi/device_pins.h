#pragma once

#include <filesystem>
#include <string>

#include "common/status.h"

// A mount of a device node keeps only the device's number, which the kernel gives to another volume
// once the device is removed and closed. A pin is a read-only loop device of size 0 that keeps the
// device open for as long as it is published, also through restarts of the plugin.
namespace bulkhead::csi {

// Replaces any earlier pin of `volume_id` for `target_path`.
Status pin_device(const std::filesystem::path& device_path, const std::string& volume_id,
                  const std::string& target_path);
// Succeeds if there is no such pin.
Status unpin_device(const std::string& volume_id, const std::string& target_path);
// Fails with FAILED_PRECONDITION if the device has a pin.
Status check_unpinned(const std::filesystem::path& device_path);

}  // namespace bulkhead::csi
