#include "backup/directory_store.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/file_descriptor.h"
#include "common/files.h"

namespace bulkhead::backup {
namespace {

namespace fs = std::filesystem;

// A removal in another process may delete the empty directory of a new file.
constexpr int kMaxWriteAttemptCount = 8;
// Other processes may create and remove a directory between a lookup and the listing.
constexpr int kMaxLookupAttemptCount = 8;

// Unlike create_private_directory(), it makes every new level private and durable.
Status create_directory_levels(const fs::path& path) {
  if (::access(path.c_str(), F_OK) == 0) return {};
  if (errno == ENOENT) BULKHEAD_RETURN_IF_ERROR(create_directory_levels(path.parent_path()));
  if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_system_error(errno, "cannot create directory {}", path.string());
  }
  return sync_parent_directory(path);
}

std::vector<fs::path> list_mount_points(const char* table_path) {
  const std::unique_ptr<FILE, decltype(&::endmntent)> table(::setmntent(table_path, "re"),
                                                            ::endmntent);
  std::vector<fs::path> paths;
  while (const mntent* entry = table != nullptr ? ::getmntent(table.get()) : nullptr)
    paths.emplace_back(entry->mnt_dir);
  return paths;
}

// A backup beneath a mount point would disappear once its file system is mounted.
Status check_is_mounted(const fs::path& root) {
  const auto resolve_path = [](const fs::path& path) {
    std::error_code error;
    return fs::weakly_canonical(path, error);
  };
  const fs::path directory = resolve_path(root);
  const std::vector<fs::path> mounted_paths = list_mount_points("/proc/self/mounts");
  for (const fs::path& listed_path : list_mount_points(_PATH_MNTTAB)) {
    // Only a path that the store is in is resolved, since another may be a mount that hangs.
    const auto is_inside = [&](const fs::path& path) {
      const fs::path relative_path = path.lexically_relative(listed_path);
      return !relative_path.empty() && *relative_path.begin() != "..";
    };
    if (listed_path == "/" || !(is_inside(root) || is_inside(directory)) ||
        std::ranges::count(mounted_paths, resolve_path(listed_path)) > 0)
      continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "the backup store {} is in {}, which is in {} and is not mounted\nMount it.",
                      root.string(), listed_path.string(), _PATH_MNTTAB);
  }
  return {};
}

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(fs::path root, FileDescriptor root_descriptor)
      : root_(std::move(root)), root_descriptor_(std::move(root_descriptor)) {}

  Status put_object(const std::string& key, std::string_view content) override {
    const fs::path path = root_ / key;
    for (int attempt_count = 1;; ++attempt_count) {
      Status status = create_directory_levels(path.parent_path());
      if (status.ok()) status = write_file_atomically(path, content);
      if (!absl::IsNotFound(status) || attempt_count == kMaxWriteAttemptCount) return status;
    }
  }

  Result<std::string> get_object(const std::string& key, std::size_t max_size) override {
    return look_up_key(
        key, [&] { return read_object_file(root_ / key, max_size, /*is_suffix=*/false); });
  }

  Result<std::string> get_object_suffix(const std::string& key, std::size_t max_size) override {
    return look_up_key(key,
                       [&] { return read_object_file(root_ / key, max_size, /*is_suffix=*/true); });
  }

  Status remove_object(const std::string& key) override {
    const fs::path path = root_ / key;
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) {
      return make_system_error(errno, "cannot remove {}", path.string());
    }
    ::rmdir(path.parent_path().c_str());  // Succeeds only after the directory's last object.
    return {};
  }

  Result<std::vector<std::string>> list_directory(const std::string& directory) override {
    if (directory.empty()) return read_directory_names(root_);
    auto names = look_up_key(directory, [&] { return read_directory_names(root_ / directory); });
    return absl::IsNotFound(names.status()) ? std::vector<std::string>() : std::move(names);
  }

 private:
  // Fails with NOT_FOUND only if a listing confirms it. The listing also makes NFS drop the failed
  // lookups that it has cached for a changed directory.
  template <typename Function>
  std::invoke_result_t<Function> look_up_key(const std::string& key, const Function& read_key) {
    for (int attempt_count = 0; attempt_count < kMaxLookupAttemptCount; ++attempt_count) {
      auto result = read_key();
      if (!absl::IsNotFound(result.status())) return result;
      const Result<bool> is_present = is_listed(key);
      if (!is_present.ok()) return absl::FailedPreconditionError(is_present.status().message());
      if (!*is_present) return result;
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "{} is listed and cannot be opened\nRepeat the command later, or mount the "
                      "store so that it caches no failed lookups.",
                      (root_ / key).string());
  }

  static Result<std::string> read_object_file(const fs::path& path, std::size_t max_size,
                                              bool is_suffix) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat attributes {};
    if (!file.is_open() || ::fstat(file.get(), &attributes) != 0) {
      return make_system_error(errno, "cannot open {}", path.string());
    }
    std::string content(std::min<std::size_t>(attributes.st_size, max_size), '\0');
    const std::size_t start = is_suffix ? attributes.st_size - content.size() : 0;
    for (std::size_t offset = 0; offset < content.size();) {
      const ssize_t size =
          TEMP_FAILURE_RETRY(::pread(file.get(), &content[offset], content.size() - offset,
                                     static_cast<off_t>(start + offset)));
      if (size < 0) return make_system_error(errno, "cannot read {}", path.string());
      if (size == 0) content.resize(offset);
      offset += size;
    }
    return content;
  }

  static Result<std::vector<std::string>> read_directory_names(const fs::path& path) {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    // A stray file may have the name of a directory.
    if (!error || error == std::errc::not_a_directory) return names;
    return make_system_error(error.value(), "cannot list {}", path.string());
  }

  const fs::path root_;
  const FileDescriptor root_descriptor_;  // Keeps the file system from being unmounted.
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_directory_store(const fs::path& root,
                                                          MissingDirectory missing_directory) {
  BULKHEAD_RETURN_IF_ERROR(check_is_mounted(root));
  if (missing_directory == MissingDirectory::kCreate) {
    BULKHEAD_RETURN_IF_ERROR(create_directory_levels(root));
  }
  FileDescriptor descriptor(::open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open()) {
    return make_system_error(errno, "cannot open the backup store {}", root.string());
  }
  return std::make_unique<DirectoryStore>(root, std::move(descriptor));
}

}  // namespace bulkhead::backup
