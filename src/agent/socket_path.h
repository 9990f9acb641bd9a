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

std::filesystem::path get_socket_path(const std::filesystem::path& directory,
                                      const pb::AttachmentDocument& attachment);

std::string format_nbd_uri(const std::filesystem::path& socket_path);

}  // namespace bulkhead
