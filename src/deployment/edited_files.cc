#include "deployment/edited_files.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <nlohmann/json.hpp>

#include "common/files.h"
#include "common/types.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

constexpr char kDigestFileName[] = "generated.json";
constexpr std::size_t kMaxFileSize = 64 * kMiB;
constexpr std::size_t kMaxListedFileCount = 5;

std::string compute_digest(const std::string& content) {
  return absl::BytesToHexString(compute_sha256(content));
}

// Empty in a directory that a release before 0.5.0 has written.
Result<nlohmann::json> load_digests(const fs::path& directory) {
  const Result<std::string> text = read_file(directory / kDigestFileName, kMaxFileSize);
  if (absl::IsNotFound(text.status())) return nlohmann::json::object();
  BULKHEAD_RETURN_IF_ERROR(text.status());
  nlohmann::json digests = nlohmann::json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (digests.is_object()) return digests;
  return make_error(StatusCode::kDataLoss, "{} is corrupt\nDelete it, and repeat the command.",
                    (directory / kDigestFileName).string());
}

void add_missing_keys(const toml::table& old_table, const toml::table& new_table,
                      const std::string& prefix, std::vector<std::string>& keys) {
  for (const auto& [name, node] : old_table) {
    const std::string key = prefix + std::string(name.str());
    if (!new_table.contains(name)) {
      keys.push_back(key);
    } else if (node.is_table() && new_table[name].is_table()) {
      add_missing_keys(*node.as_table(), *new_table[name].as_table(), key + ".", keys);
    }
  }
}

// Empty unless both texts are TOML.
std::vector<std::string> list_dropped_keys(const std::string& old_text,
                                           const std::string& new_text) {
  std::vector<std::string> keys;
  try {
    add_missing_keys(toml::parse(old_text), toml::parse(new_text), "", keys);
  } catch (const toml::parse_error&) {
    return {};
  }
  return keys;
}

Status make_edit_error(std::vector<std::string> descriptions) {
  const std::size_t count = descriptions.size();
  if (count > kMaxListedFileCount) {
    descriptions.resize(kMaxListedFileCount);
    descriptions.push_back(fmt::format("and {} more", count - kMaxListedFileCount));
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "nothing was written, because these files have been edited: {}\nMove the edits "
                    "to `settings` or `host_settings` in the inventory, and pass --replace-edited.",
                    fmt::join(descriptions, "; "));
}

}  // namespace

Result<std::vector<std::string>> protect_edited_files(const fs::path& directory,
                                                      const GeneratedFiles& files,
                                                      EditPolicy policy) {
  BULKHEAD_ASSIGN_OR_RETURN(digests, load_digests(directory));
  GeneratedFiles old_files;
  std::vector<std::string> edit_descriptions;
  for (const auto& [path, content] : files) {
    const Result<std::string> old_content = read_file(directory / path, kMaxFileSize);
    if (absl::IsNotFound(old_content.status())) continue;
    BULKHEAD_RETURN_IF_ERROR(old_content.status());
    const bool has_digest = digests.contains(path);
    if (*old_content == content || (has_digest && digests[path] == compute_digest(*old_content)))
      continue;
    old_files[path] = *old_content;
    const std::vector<std::string> keys = list_dropped_keys(*old_content, content);
    if (!keys.empty()) {
      edit_descriptions.push_back(
          fmt::format("{}, which would lose {}", path, fmt::join(keys, ", ")));
    } else if (has_digest) {
      edit_descriptions.push_back(path);
    }
  }
  if (policy == EditPolicy::kRefuse && !edit_descriptions.empty())
    return make_edit_error(std::move(edit_descriptions));

  std::vector<std::string> copied_paths;
  for (const auto& [path, content] : old_files) {
    const fs::path copy_path = directory / kReplacedDirectory / path;
    BULKHEAD_RETURN_IF_ERROR(create_private_directory(copy_path.parent_path()));
    BULKHEAD_RETURN_IF_ERROR(write_file_atomically(copy_path, content));
    copied_paths.push_back(path);
  }
  return copied_paths;
}

Status record_file_digests(const fs::path& directory, const GeneratedFiles& files) {
  BULKHEAD_ASSIGN_OR_RETURN(digests, load_digests(directory));
  for (const auto& [path, content] : files) digests[path] = compute_digest(content);
  return write_file_atomically(directory / kDigestFileName, digests.dump(1) + "\n");
}

}  // namespace bulkhead
