#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "common/status.h"

// An object is a zstd file: a skippable frame with the format's version and a checksum, and then
// one frame with the content. The checksum covers `key` too, so a misplaced object is detected.
namespace bulkhead::backup {

inline constexpr std::size_t kObjectHeaderSize = 52;

std::string encode_object(std::string_view key, std::string_view content);
// Fails with DATA_LOSS, or with UNIMPLEMENTED for an unknown version.
Result<std::string> decode_object(std::string_view key, std::string_view object,
                                  std::size_t max_content_size);

// The first kObjectHeaderSize bytes of encode_object(key, content).
std::string make_object_header(std::string_view key, std::string_view content);
std::size_t get_max_object_size(std::size_t content_size);

}  // namespace bulkhead::backup
