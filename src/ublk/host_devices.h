#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

// What /dev, /proc and /sys below `root` show about the ublk devices of the host. The calls block.
namespace bulkhead::ublk {

std::vector<std::uint32_t> list_device_numbers(const std::filesystem::path& root = "/");

// Describes something that uses the device or one of its partitions, such as "a mounted file
// system". An exclusive open would be exact, but its close can wait for the device's writeback, and
// a process cannot exit while one of its threads waits for a device that it serves.
std::optional<std::string> find_device_user(std::uint32_t device_number,
                                            const std::filesystem::path& root = "/");

}  // namespace bulkhead::ublk
