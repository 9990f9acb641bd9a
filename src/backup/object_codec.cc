#include "backup/object_codec.h"

#include <zstd.h>

#include <boost/endian/conversion.hpp>
#include <memory>

#include "common/check.h"
#include "security/crypto.h"

namespace bulkhead::backup {
namespace {

using namespace std::string_view_literals;

// The magic number of a skippable frame, the frame's size, and the format's name.
constexpr std::string_view kObjectMagic =
    "\x50\x2a\x4d\x18\x2c\0\0\0"
    "BULKHEAD"sv;
constexpr std::uint32_t kObjectVersion = 1;
constexpr int kCompressionLevel = 1;

Status make_damage_error(std::string_view key, std::string_view cause) {
  return make_error(StatusCode::kDataLoss, "object {} is damaged: {}", key, cause);
}

}  // namespace

std::string make_object_header(std::string_view key, std::string_view content) {
  const std::uint32_t version = boost::endian::native_to_little(kObjectVersion);
  return std::string(kObjectMagic)
      .append(reinterpret_cast<const char*>(&version), sizeof(version))
      .append(compute_sha256(std::string(key) + compute_sha256(content)));
}

std::size_t get_max_object_size(std::size_t content_size) {
  return kObjectHeaderSize + ZSTD_compressBound(content_size);
}

std::string encode_object(std::string_view key, std::string_view content) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string object = make_object_header(key, content);
  object.resize(get_max_object_size(content.size()));
  const std::size_t size = ZSTD_compressCCtx(context.get(), &object[kObjectHeaderSize],
                                             object.size() - kObjectHeaderSize, content.data(),
                                             content.size(), kCompressionLevel);
  BULKHEAD_CHECK(!ZSTD_isError(size));
  object.resize(kObjectHeaderSize + size);
  return object;
}

Result<std::string> decode_object(std::string_view key, std::string_view object,
                                  std::size_t max_content_size) {
  if (object.size() < kObjectHeaderSize || !object.starts_with(kObjectMagic)) {
    return make_damage_error(key, "its header is invalid");
  }
  const std::uint32_t version = boost::endian::load_little_u32(
      reinterpret_cast<const unsigned char*>(&object[kObjectMagic.size()]));
  if (version != kObjectVersion) {
    return make_error(StatusCode::kUnimplemented,
                      "object {} has format version {}, and this program reads only version "
                      "{}\nUse the release that wrote it, or a later one.",
                      key, version, kObjectVersion);
  }
  const std::string_view frame = object.substr(kObjectHeaderSize);
  // Its error values are above every size.
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_content_size) return make_damage_error(key, "its content size is invalid");
  std::string content(size, '\0');
  const std::size_t result = ZSTD_decompress(content.data(), size, frame.data(), frame.size());
  if (ZSTD_isError(result)) return make_damage_error(key, ZSTD_getErrorName(result));
  if (!object.starts_with(make_object_header(key, content))) {
    return make_damage_error(key, "its checksum does not match");
  }
  return content;
}

}  // namespace bulkhead::backup
