#include "io/frame_codec.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "common/check.h"
#include "io/network.h"

namespace bulkhead {
namespace {

namespace endian = boost::endian;

constexpr std::string_view kMagic = "BULKHEAD";
constexpr std::uint32_t kAllowsPlaintextFlag = 1;

}  // namespace

std::array<std::uint8_t, kHelloSize> encode_hello(const Hello& hello) {
  std::array<std::uint8_t, kHelloSize> bytes{};
  std::ranges::copy(kMagic, bytes.begin());
  endian::store_little_u16(&bytes[8], hello.min_version);
  endian::store_little_u16(&bytes[10], hello.max_version);
  endian::store_little_u32(&bytes[12], hello.allows_plaintext ? kAllowsPlaintextFlag : 0);
  return bytes;
}

Result<Hello> decode_hello(std::span<const std::uint8_t, kHelloSize> bytes) {
  if (!std::ranges::equal(kMagic, bytes.first(kMagic.size()))) {
    return make_error(StatusCode::kInvalidArgument,
                      "the peer does not speak Bulkhead's frame protocol; check the port");
  }
  return Hello{endian::load_little_u16(&bytes[8]), endian::load_little_u16(&bytes[10]),
               (endian::load_little_u32(&bytes[12]) & kAllowsPlaintextFlag) != 0};
}

Result<std::uint16_t> negotiate_version(const Hello& local, const Hello& peer) {
  const std::uint16_t version = std::min(local.max_version, peer.max_version);
  if (version >= std::max(local.min_version, peer.min_version)) return version;
  return make_error(StatusCode::kFailedPrecondition,
                    "the peer speaks wire versions {} to {}, and this process {} to {}; upgrade "
                    "the older one",
                    peer.min_version, peer.max_version, local.min_version, local.max_version);
}

void encode_frame_header(std::size_t message_size, std::size_t payload_size,
                         std::span<std::uint8_t, kFrameHeaderSize> header) {
  endian::store_little_u32(header.data(), message_size);
  endian::store_little_u32(&header[4], payload_size);
}

std::size_t FrameDecoder::get_read_size() const {
  if (message_size_ > 0) return message_size_;
  return payload_size_ > 0 ? payload_size_ : kFrameHeaderSize;
}

Result<std::optional<DecodedFrame>> FrameDecoder::consume_unit(Buffer unit) {
  BULKHEAD_CHECK(unit.size() == get_read_size(), "unit size={}", unit.size());
  if (std::exchange(message_size_, 0) > 0) {
    frame_.message = std::move(unit);
  } else if (std::exchange(payload_size_, 0) > 0) {
    frame_.payload = std::move(unit);
  } else {
    const std::size_t message_size = endian::load_little_u32(unit.data());
    const std::size_t payload_size = endian::load_little_u32(unit.data() + 4);
    BULKHEAD_RETURN_IF_ERROR(check_frame_sizes(message_size, payload_size));
    message_size_ = message_size;
    payload_size_ = payload_size;
  }
  if (message_size_ > 0 || payload_size_ > 0) return std::nullopt;
  return std::exchange(frame_, {});
}

Status check_frame_sizes(std::size_t message_size, std::size_t payload_size) {
  if (message_size <= kMaxMessageSize && payload_size <= kMaxPayloadSize) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "a frame with message_size={} and payload_size={} exceeds the limits {} and {}",
                    message_size, payload_size, kMaxMessageSize, kMaxPayloadSize);
}

}  // namespace bulkhead
