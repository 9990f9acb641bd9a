#include "encryption/replaced_keys.h"

#include "common/files.h"

namespace bulkhead {
namespace {

constexpr char kPreviousKeyFileName[] = "previous-wrapping.key";

Result<KeyFile> load_optional_key_file(const std::filesystem::path& path) {
  Result<KeyFile> file = KeyFile::load(path);
  if (absl::IsNotFound(file.status())) return KeyFile();
  return file;
}

}  // namespace

Result<KeyFile> retain_replaced_keys(const std::filesystem::path& state_directory,
                                     const KeyFile& current) {
  const std::filesystem::path previous_path = state_directory / kPreviousKeyFileName;
  const std::filesystem::path replaced_path = state_directory / kReplacedKeyFileName;
  BULKHEAD_ASSIGN_OR_RETURN(previous, load_optional_key_file(previous_path));
  BULKHEAD_ASSIGN_OR_RETURN(replaced, load_optional_key_file(replaced_path));
  const std::vector<std::uint32_t> stored_versions = replaced.list_versions();
  replaced.merge_keys(previous.list_replaced_keys(current), current);
  // In this order, a crash loses no key.
  if (replaced.list_versions() != stored_versions)
    BULKHEAD_RETURN_IF_ERROR(replaced.save(replaced_path));
  if (previous.list_versions() != current.list_versions()) {
    BULKHEAD_RETURN_IF_ERROR(create_private_directory(state_directory));
    BULKHEAD_RETURN_IF_ERROR(current.save(previous_path));
  }
  return std::move(replaced);
}

}  // namespace bulkhead
