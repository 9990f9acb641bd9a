#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace bulkhead {

// `host` is an IPv4 address of the calling thread's network namespace.
bool is_port_free(const std::string& host, std::uint16_t port);
bool is_port_listening(const std::string& host, std::uint16_t port);
bool is_unix_socket_listening(const std::filesystem::path& path);

}  // namespace bulkhead
