#pragma once

#include <filesystem>
#include <string>

#include "common/status.h"
#include "protocol/attachment.pb.h"

namespace bulkhead {

// Fails if some socket in `directory` would exceed the kernel's limit on a socket path.
Status check_socket_directory(const std::filesystem::path& directory);

// A value for the attachment's socket_name. It is as random as the attachment's secret, so a client
// that reconnects after its attachment has ended cannot reach a later one.
std::string derive_socket_name(const pb::AttachmentDocument& attachment);

std::filesystem::path get_nbd_socket_path(const std::filesystem::path& directory,
                                          const pb::AttachmentDocument& attachment);

// Whether both paths name one socket, also if they spell its directory differently.
bool is_same_socket_path(const std::filesystem::path& first, const std::filesystem::path& second);

// Opens the socket to the group of its directory if that has the set-group-ID bit, which is how an
// operator admits a hypervisor that runs as another user.
Status share_with_directory_group(const std::filesystem::path& socket_path);

std::string format_nbd_uri(const std::filesystem::path& socket_path);

}  // namespace bulkhead
