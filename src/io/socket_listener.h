#pragma once

#include <filesystem>

#include "io/stream.h"

namespace bulkhead {

// The socket that listen_for_streams() would open for "unix:PATH", for adopt_listener().
Result<FileDescriptor> open_unix_listener(const std::filesystem::path& path);

// Like adopt_listener(), for a protocol that passes descriptors and so cannot use a Stream.
// `on_accept` receives each non-blocking socket, and must limit their number itself.
std::unique_ptr<StreamListener> adopt_socket_listener(
    EventLoop& loop, std::string address, FileDescriptor socket,
    absl::AnyInvocable<void(FileDescriptor)> on_accept);

}  // namespace bulkhead
