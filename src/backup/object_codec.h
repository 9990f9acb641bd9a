#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

// An object is a zstd file: a skippable frame with the format's version and a checksum, and then
// one frame with the content. The checksum covers `key` too, so a misplaced object is detected.
// A pack ends with another skippable frame, its trailer, which has a checksum of each block.
namespace bulkhead::backup {

inline constexpr std::size_t kObjectHeaderSize = 52;

// The versions have the same encoding.
enum class ObjectVersion : std::uint32_t {
  kBasic = 1,
  kEncryptedManifest = 2,  // Release 0.4.0 would restore the ciphertext as plaintext.
};

std::string encode_object(std::string_view key, std::string_view content,
                          ObjectVersion version = ObjectVersion::kBasic);
// `content` has whole blocks. The result is within get_max_object_size(), like any object.
std::string encode_pack(std::string_view key, std::string_view content);
// Fails with DATA_LOSS, or with UNIMPLEMENTED for an unknown version.
Result<std::string> decode_object(std::string_view key, std::string_view object,
                                  std::size_t max_content_size);

// The first kObjectHeaderSize bytes of encode_object(key, content, version).
std::string make_object_header(std::string_view key, std::string_view content,
                               ObjectVersion version = ObjectVersion::kBasic);
std::size_t get_max_object_size(std::size_t content_size);

std::size_t get_pack_trailer_size(std::size_t content_size);
// Whether `trailer` shows that the pack has the blocks `data` at `pack_offset`. It is false for the
// last bytes of a pack that an earlier release wrote without a trailer.
bool matches_pack_trailer(std::string_view key, std::string_view trailer, std::size_t pack_offset,
                          std::string_view data);

}  // namespace bulkhead::backup
