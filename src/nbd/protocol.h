#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "common/types.h"

// The constants of the NBD protocol (doc/proto.md in the NBD project) and its integer encoding.
namespace bulkhead::nbd {

inline constexpr std::uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr std::uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr std::uint32_t kRequestMagic = 0x25609513;
inline constexpr std::uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr std::uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr std::uint16_t kHandshakeFixedNewstyle = 1 << 0;
inline constexpr std::uint16_t kHandshakeNoZeroes = 1 << 1;

enum class OptionCode : std::uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : std::uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = 0x80000001,
  kErrorInvalid = 0x80000003,
  kErrorUnknownExport = 0x80000006,
  kErrorTooBig = 0x80000009,
};

enum class InfoType : std::uint16_t { kExport = 0, kBlockSize = 3 };

inline constexpr std::uint16_t kExportHasFlags = 1 << 0;
inline constexpr std::uint16_t kExportReadOnly = 1 << 1;
inline constexpr std::uint16_t kExportFlush = 1 << 2;
inline constexpr std::uint16_t kExportFua = 1 << 3;
inline constexpr std::uint16_t kExportTrim = 1 << 5;
inline constexpr std::uint16_t kExportWriteZeroes = 1 << 6;
inline constexpr std::uint16_t kExportDontFragment = 1 << 7;
inline constexpr std::uint16_t kExportMultiConnection = 1 << 8;
inline constexpr std::uint16_t kExportFastZero = 1 << 11;

enum class Command : std::uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

inline constexpr std::uint16_t kCommandFua = 1 << 0;
inline constexpr std::uint16_t kCommandNoHole = 1 << 1;
inline constexpr std::uint16_t kCommandDontFragment = 1 << 2;
inline constexpr std::uint16_t kCommandOneExtent = 1 << 3;
inline constexpr std::uint16_t kCommandFastZero = 1 << 4;

enum class ErrorCode : std::uint32_t {
  kNone = 0,
  kPermission = 1,
  kIo = 5,
  kInvalid = 22,
  kNoSpace = 28,
};

enum class ChunkType : std::uint16_t { kNone = 0, kData = 1, kBlockStatus = 5, kError = 0x8001 };
inline constexpr std::uint16_t kChunkDone = 1 << 0;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr std::uint32_t kAllocationContextId = 1;
inline constexpr std::uint32_t kExtentHoleAndZero = 3;

// Twice the customary 32 MiB, because fio sends that much.
inline constexpr std::uint32_t kMaxPayloadSize = 64 * kMiB;
inline constexpr std::uint32_t kMaxOptionSize = 64 * kKiB;

inline std::span<const std::uint8_t> as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

// Appends integers and enumerators in network byte order, each at the size of its type.
template <typename... Values>
void append_integers(std::string& output, Values... values) {
  const auto append = [&output](auto value) {
    value = boost::endian::native_to_big(value);
    output.append(reinterpret_cast<const char*>(&value), sizeof(value));
  };
  (append(values), ...);
}

template <typename... Values>
std::string encode_integers(Values... values) {
  std::string output;
  append_integers(output, values...);
  return output;
}

// Reads fields in order. Past the end it returns zeros, and is_complete() is false from then on.
class FieldReader {
 public:
  explicit FieldReader(std::string_view input) : input_(input) {}

  std::string_view read_bytes(std::size_t size) {
    has_overrun_ |= size > input_.size();
    if (has_overrun_) return {};
    return std::exchange(input_, input_.substr(size)).substr(0, size);
  }

  template <typename Value>
  Value read() {
    Value value{};
    read_bytes(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return boost::endian::big_to_native(value);
  }

  // A string that follows its 32-bit length.
  std::string_view read_string() { return read_bytes(read<std::uint32_t>()); }

  [[nodiscard]] bool has_overrun() const { return has_overrun_; }
  [[nodiscard]] bool is_complete() const { return !has_overrun_ && input_.empty(); }

 private:
  std::string_view input_;
  bool has_overrun_ = false;
};

}  // namespace bulkhead::nbd
