#pragma once

#include <string>
#include <variant>

#include "front_end/resending_connection.h"
#include "vhost_user/descriptor_chain.h"

// The block device of virtio 1.2, section 5.2: its features, configuration and request format.
namespace bulkhead::vhost_user {

enum class BlockAnswer : std::uint8_t { kSuccess = 0, kIoError = 1, kUnsupported = 2 };

struct VolumeCommand {
  BlockRequest::Kind kind = BlockRequest::Kind::kRead;
  ByteRange range;
};

// A write's data follows this many bytes of the readable buffers. A read's data begins the writable
// buffers, and the answer is their last byte.
inline constexpr std::uint64_t kRequestHeaderSize = 16;

std::uint64_t get_block_features(bool is_read_only);
// The result has kMaxConfigSize bytes.
std::string encode_block_config(std::uint64_t volume_size);

// Returns the answer to a request that does not involve the volume. The device's serial number is
// the end of `volume_id`.
std::variant<VolumeCommand, BlockAnswer> parse_block_request(GuestMemory& memory,
                                                             const DescriptorChain& chain,
                                                             std::string_view volume_id);

}  // namespace bulkhead::vhost_user
