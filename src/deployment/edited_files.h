#pragma once

// Keeps `region generate` from dropping an operator's edit of a file that it has generated.

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "common/status.h"

namespace bulkhead {

// The new content of each file, by its path in the region's directory.
using GeneratedFiles = std::map<std::string, std::string>;

enum class EditPolicy { kRefuse, kReplace };

inline constexpr char kReplacedDirectory[] = "replaced";

// Call before writing `files`. An edited file is refused or, by `policy`, copied below
// kReplacedDirectory. So is one without a recorded digest that would lose a key; any other file
// without a digest that changes is only copied. Returns the paths of the copied files.
Result<std::vector<std::string>> protect_edited_files(const std::filesystem::path& directory,
                                                      const GeneratedFiles& files,
                                                      EditPolicy policy);
// Call after writing `files`.
Status record_file_digests(const std::filesystem::path& directory, const GeneratedFiles& files);

}  // namespace bulkhead
