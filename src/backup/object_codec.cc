#include "backup/object_codec.h"

#include <zstd.h>

#include <boost/endian/conversion.hpp>
#include <memory>

#include "common/check.h"
#include "common/types.h"
#include "security/crypto.h"

namespace bulkhead::backup {
namespace {

using namespace std::string_view_literals;

// The magic number of a skippable frame, the frame's size, and the format's name.
constexpr std::string_view kObjectMagic =
    "\x50\x2a\x4d\x18\x2c\0\0\0"
    "BULKHEAD"sv;
constexpr int kCompressionLevel = 1;
constexpr std::string_view kTrailerMagic = "\x51\x2a\x4d\x18";
constexpr std::size_t kTrailerHeaderSize = kTrailerMagic.size() + sizeof(std::uint32_t);
// A longer one would exceed the object size that earlier releases read.
constexpr std::size_t kBlockChecksumSize = 8;

std::string encode_little_u32(std::uint32_t value) {
  boost::endian::native_to_little_inplace(value);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::string compute_block_checksums(std::string_view key, std::string_view data) {
  std::string checksums;
  for (std::size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    checksums.append(compute_sha256(std::string(key).append(data.substr(offset, kBlockSize))), 0,
                     kBlockChecksumSize);
  }
  return checksums;
}

std::string make_pack_trailer(std::string_view key, std::string_view content) {
  const std::string checksums = compute_block_checksums(key, content);
  return std::string(kTrailerMagic) + encode_little_u32(checksums.size()) + checksums;
}

Status make_damage_error(std::string_view key, std::string_view cause) {
  return make_error(StatusCode::kDataLoss, "object {} is damaged: {}", key, cause);
}

}  // namespace

std::string make_object_header(std::string_view key, std::string_view content,
                               ObjectVersion version) {
  return std::string(kObjectMagic)
      .append(encode_little_u32(static_cast<std::uint32_t>(version)))
      .append(compute_sha256(std::string(key) + compute_sha256(content)));
}

std::size_t get_max_object_size(std::size_t content_size) {
  return kObjectHeaderSize + ZSTD_compressBound(content_size);
}

std::string encode_object(std::string_view key, std::string_view content, ObjectVersion version) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string object = make_object_header(key, content, version);
  object.resize(get_max_object_size(content.size()));
  const std::size_t size = ZSTD_compressCCtx(context.get(), &object[kObjectHeaderSize],
                                             object.size() - kObjectHeaderSize, content.data(),
                                             content.size(), kCompressionLevel);
  BULKHEAD_CHECK(!ZSTD_isError(size));
  object.resize(kObjectHeaderSize + size);
  return object;
}

std::string encode_pack(std::string_view key, std::string_view content) {
  std::string object = encode_object(key, content) + make_pack_trailer(key, content);
  BULKHEAD_CHECK(object.size() <= get_max_object_size(content.size()));
  return object;
}

std::size_t get_pack_trailer_size(std::size_t content_size) {
  return kTrailerHeaderSize + content_size / kBlockSize * kBlockChecksumSize;
}

bool matches_pack_trailer(std::string_view key, std::string_view trailer, std::size_t pack_offset,
                          std::string_view data) {
  const std::size_t offset = get_pack_trailer_size(pack_offset);
  return trailer.starts_with(kTrailerMagic) && offset <= trailer.size() &&
         trailer.substr(offset).starts_with(compute_block_checksums(key, data));
}

Result<std::string> decode_object(std::string_view key, std::string_view object,
                                  std::size_t max_content_size) {
  if (object.size() < kObjectHeaderSize || !object.starts_with(kObjectMagic)) {
    return make_damage_error(key, "its header is invalid");
  }
  const ObjectVersion version{boost::endian::load_little_u32(
      reinterpret_cast<const unsigned char*>(&object[kObjectMagic.size()]))};
  if (version != ObjectVersion::kBasic && version != ObjectVersion::kEncryptedManifest) {
    return make_error(StatusCode::kUnimplemented,
                      "object {} has format version {}, and this program reads only versions 1 "
                      "and 2\nUse the release that wrote it, or a later one.",
                      key, static_cast<std::uint32_t>(version));
  }
  const std::string_view frame = object.substr(kObjectHeaderSize);
  // Its error values are above every size.
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_content_size) return make_damage_error(key, "its content size is invalid");
  std::string content(size, '\0');
  const std::size_t result = ZSTD_decompress(content.data(), size, frame.data(), frame.size());
  if (ZSTD_isError(result)) return make_damage_error(key, ZSTD_getErrorName(result));
  if (!object.starts_with(make_object_header(key, content, version))) {
    return make_damage_error(key, "its checksum does not match");
  }
  const std::string_view trailer = frame.substr(
      std::min(frame.size(), ZSTD_findFrameCompressedSize(frame.data(), frame.size())));
  if (!trailer.empty() && trailer != make_pack_trailer(key, content))
    return make_damage_error(key, "the checksums of its blocks do not match");
  return content;
}

}  // namespace bulkhead::backup
