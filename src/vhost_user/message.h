#pragma once

#include <cstring>
#include <memory>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "vhost_user/protocol.h"

namespace bulkhead::vhost_user {

// A message from the client, or the part of it that has arrived.
struct Message {
  // Reads from `socket` without blocking, and returns whether the message is complete. Fails with
  // CANCELLED at the end of the input.
  Result<bool> receive_rest(const FileDescriptor& socket);

  [[nodiscard]] MessageHeader get_header() const;
  // The value at `offset` in the payload.
  template <typename Value>
  [[nodiscard]] Result<Value> read_value(std::size_t offset = 0) const {
    Value value{};
    offset += sizeof(MessageHeader);
    if (bytes.size() < offset + sizeof(value)) {
      return absl::InvalidArgumentError("its payload is too short");
    }
    std::memcpy(view_as_bytes(value).data(), &bytes[offset], sizeof(value));
    return value;
  }
  [[nodiscard]] Status check_descriptor_count(std::size_t expected_count) const;

  std::string bytes;
  // A queue shares its eventfds.
  std::vector<std::shared_ptr<FileDescriptor>> descriptors;
};

std::string encode_message(MessageType type, std::uint32_t flags, std::string_view payload);

}  // namespace bulkhead::vhost_user
