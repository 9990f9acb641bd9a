#include "vhost_user/message.h"

#include <sys/socket.h>

#include "front_end/cleanup_thread.h"
#include "io/descriptor_passing.h"

namespace bulkhead::vhost_user {
namespace {

constexpr std::size_t kMaxMessagePayloadSize = sizeof(ConfigRange) + kMaxConfigSize;
static_assert(kMaxMessagePayloadSize >= 8 + kMaxRegionCount * sizeof(MemoryRegion));

}  // namespace

// It reads no byte of the next message, whose descriptors would seem to belong to this one.
Result<bool> Message::receive_rest(const FileDescriptor& socket) {
  while (true) {
    const MessageHeader header = get_header();
    if ((header.flags & kVersionMask) != kVersion || header.payload_size > kMaxMessagePayloadSize ||
        descriptors.size() > kMaxRegionCount) {
      return make_error(StatusCode::kInvalidArgument,
                        "a message with flags {:#x}, payload size {} and {} descriptors is not of "
                        "the vhost-user protocol",
                        header.flags, header.payload_size, descriptors.size());
    }
    const std::size_t missing_size = sizeof(header) + header.payload_size - bytes.size();
    if (missing_size == 0) return true;
    Result<DescriptorMessage> part = receive_descriptors(socket.get(), MSG_DONTWAIT, missing_size);
    if (absl::IsUnavailable(part.status())) return false;
    BULKHEAD_RETURN_IF_ERROR(part.status());
    if (part->text.empty()) return absl::CancelledError("the client has closed the connection");
    bytes += part->text;
    for (FileDescriptor& descriptor : part->descriptors) {
      descriptors.push_back(share_client_descriptor(std::move(descriptor)));
    }
  }
}

MessageHeader Message::get_header() const {
  MessageHeader header;
  if (bytes.size() >= sizeof(header))
    std::memcpy(view_as_bytes(header).data(), bytes.data(), sizeof(header));
  return header;
}

Status Message::check_descriptor_count(std::size_t expected_count) const {
  if (descriptors.size() == expected_count) return {};
  return make_error(StatusCode::kInvalidArgument, "it has {} descriptors instead of {}",
                    descriptors.size(), expected_count);
}

std::string encode_message(MessageType type, std::uint32_t flags, std::string_view payload) {
  return encode_values(
             MessageHeader{type, kVersion | flags, static_cast<std::uint32_t>(payload.size())})
      .append(payload);
}

}  // namespace bulkhead::vhost_user
