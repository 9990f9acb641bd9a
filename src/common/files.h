#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

enum class FileAccess { kOwnerOnly, kWorldReadable };

// On failure, errno has the cause.
[[nodiscard]] bool write_all(int descriptor, std::string_view content);
// Replaces `path` atomically and durably: after a crash it has the old or the new content.
Status write_file_atomically(const std::filesystem::path& path, std::string_view content,
                             FileAccess access = FileAccess::kOwnerOnly);
// Creates `path` and its parents unless it exists. `path` itself is accessible to its owner only.
Status create_private_directory(const std::filesystem::path& path);

// Makes the creation, renaming or removal of `path` durable.
Status sync_parent_directory(const std::filesystem::path& path);

// Reads from pipes too. Fails with kNotFound if `path` does not exist.
Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_size = 256 * kMiB);
// Also refuses a file that every user can read or write.
Result<std::string> read_secret_file(const std::filesystem::path& path);

}  // namespace bulkhead
