#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "common/buffer.h"
#include "common/status.h"

namespace bulkhead {

// The formats are in docs/internals/wire-format.md.
inline constexpr std::uint16_t kMinWireVersion = 1;
inline constexpr std::uint16_t kMaxWireVersion = 1;
inline constexpr std::size_t kHelloSize = 16;
inline constexpr std::size_t kFrameHeaderSize = 8;

// The first bytes that each end sends.
struct Hello {
  std::uint16_t min_version = kMinWireVersion;
  std::uint16_t max_version = kMaxWireVersion;
  bool allows_plaintext = false;

  bool operator==(const Hello&) const = default;
};

std::array<std::uint8_t, kHelloSize> encode_hello(const Hello& hello);
Result<Hello> decode_hello(std::span<const std::uint8_t, kHelloSize> bytes);
// The highest version that both ends support.
Result<std::uint16_t> negotiate_version(const Hello& local, const Hello& peer);

Status check_frame_sizes(std::size_t message_size, std::size_t payload_size);
void encode_frame_header(std::size_t message_size, std::size_t payload_size,
                         std::span<std::uint8_t, kFrameHeaderSize> header);

struct DecodedFrame {
  Buffer message;
  Buffer payload;
};

// Assembles frames from units of exactly get_read_size() bytes. It checks a frame's sizes before it
// asks for the bytes.
class FrameDecoder {
 public:
  // Never 0.
  [[nodiscard]] std::size_t get_read_size() const;
  // Returns the frame that `unit` completes, if any. After an error the stream is unusable.
  Result<std::optional<DecodedFrame>> consume_unit(Buffer unit);

 private:
  // The sizes of the current frame's parts that have not arrived.
  std::size_t message_size_ = 0;
  std::size_t payload_size_ = 0;
  DecodedFrame frame_;
};

}  // namespace bulkhead
