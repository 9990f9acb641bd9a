#pragma once

#include <filesystem>

#include "encryption/key_file.h"

namespace bulkhead {

inline constexpr char kReplacedKeyFileName[] = "replaced-wrapping.key";

// A key file that is overwritten by an unrelated or an outdated one may have been the last copy of
// its keys. So `state_directory` holds a copy of the file, and the keys that have left it without
// being retired. This compares `current` with that copy, and returns those keys.
Result<KeyFile> retain_replaced_keys(const std::filesystem::path& state_directory,
                                     const KeyFile& current);

}  // namespace bulkhead
