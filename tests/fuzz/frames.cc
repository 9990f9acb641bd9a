// Decodes the input as what a peer sends after its hello, and encodes the frames again.

#include <cstdint>
#include <span>
#include <string>

#include "common/check.h"
#include "io/frame_codec.h"
#include "io/network.h"
#include "io/read_assembler.h"

namespace bulkhead {
namespace {

// Returns the encoding of the frames that `input` completes before its first error.
std::string decode_and_encode(Buffer input, std::size_t segment_size) {
  std::string output;
  FrameDecoder decoder;
  ReadAssembler assembler;
  for (Buffer segment; !input.empty() || !segment.empty();) {
    if (segment.empty()) {
      segment = input.slice(0, std::min(segment_size, input.size()));
      input.remove_prefix(segment.size());
    }
    BULKHEAD_CHECK(decoder.get_read_size() <= kMaxMessageSize);
    Buffer unit = assembler.take_unit(segment, decoder.get_read_size());
    if (unit.empty()) continue;
    const auto result = decoder.consume_unit(std::move(unit));
    if (!result.ok()) break;
    if (!*result) continue;
    const DecodedFrame& frame = **result;
    std::array<std::uint8_t, kFrameHeaderSize> header{};
    encode_frame_header(frame.message.size(), frame.payload.size(), header);
    output.append(header.begin(), header.end());
    output.append(frame.message.as_string_view()).append(frame.payload.as_string_view());
  }
  return output;
}

}  // namespace
}  // namespace bulkhead

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer defines the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace bulkhead;
  if (size == 0) return 0;
  const Buffer input = Buffer::copy_from(std::span(data + 1, size - 1));
  const std::string output = decode_and_encode(input, data[0] + 1);
  BULKHEAD_CHECK(input.as_string_view().starts_with(output));
  BULKHEAD_CHECK(output == decode_and_encode(input, size));
  if (input.size() < kHelloSize) return 0;
  if (const Result<Hello> hello = decode_hello(input.as_span().first<kHelloSize>()); hello.ok()) {
    BULKHEAD_CHECK(*decode_hello(encode_hello(*hello)) == *hello);
  }
  return 0;
}
