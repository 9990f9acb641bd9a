#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/file_descriptor.h"

namespace bulkhead {

// The kernel's SCM_MAX_FD.
inline constexpr std::size_t kMaxPassedDescriptorCount = 253;

struct DescriptorMessage {
  std::string text;
  std::vector<FileDescriptor> descriptors;
};

// Both need a Unix socket. On a stream, the caller keeps the messages apart. `flags` are those of
// sendmsg and recvmsg.
Status send_descriptors(int socket, std::string_view text, std::span<const int> descriptors,
                        int flags = 0);
// The text is empty after the last message of a closed peer.
Result<DescriptorMessage> receive_descriptors(int socket, int flags = 0,
                                              std::size_t max_size = 4096);

}  // namespace bulkhead
