#pragma once

#include <filesystem>
#include <string>

#include "common/status.h"

namespace bulkhead {

// Fails if some socket in `directory` would exceed the kernel's limit on a socket path.
Status check_socket_directory(const std::filesystem::path& directory);

// "<volume_id>.sock" if that fits the limit, otherwise a short name derived from `volume_id`.
std::filesystem::path get_nbd_socket_path(const std::filesystem::path& directory,
                                          const std::string& volume_id);

// Opens the socket to the group of its directory if that has the set-group-ID bit, which is how an
// operator admits a hypervisor that runs as another user.
Status share_with_directory_group(const std::filesystem::path& socket_path);

std::string format_nbd_uri(const std::filesystem::path& socket_path);

}  // namespace bulkhead
