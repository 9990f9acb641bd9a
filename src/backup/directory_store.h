#pragma once

#include <filesystem>

#include "backup/object_store.h"

namespace bulkhead::backup {

// Each object is a file. Only their owner can access the files and directories that it creates.
Result<std::unique_ptr<ObjectStore>> open_directory_store(const std::filesystem::path& root,
                                                          MissingDirectory missing_directory);

}  // namespace bulkhead::backup
