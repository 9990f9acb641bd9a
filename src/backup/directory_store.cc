#include "backup/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/file_descriptor.h"
#include "common/files.h"

namespace bulkhead::backup {
namespace {

namespace fs = std::filesystem;

// A removal in another process may delete the empty directory of a new file.
constexpr int kMaxWriteAttemptCount = 8;

// Unlike create_private_directory(), it makes every new level private and durable.
Status create_directory_levels(const fs::path& path) {
  if (::access(path.c_str(), F_OK) == 0) return {};
  if (errno == ENOENT) BULKHEAD_RETURN_IF_ERROR(create_directory_levels(path.parent_path()));
  if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_system_error(errno, "cannot create directory {}", path.string());
  }
  return sync_parent_directory(path);
}

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(fs::path root) : root_(std::move(root)) {}

  Status put_object(const std::string& key, std::string_view content) override {
    const fs::path path = root_ / key;
    for (int attempt_count = 1;; ++attempt_count) {
      Status status = create_directory_levels(path.parent_path());
      if (status.ok()) status = write_file_atomically(path, content);
      // To the API's callers, this code would mean that a zone is full.
      if (absl::IsResourceExhausted(status)) return absl::FailedPreconditionError(status.message());
      if (!absl::IsNotFound(status) || attempt_count == kMaxWriteAttemptCount) return status;
    }
  }

  Result<std::string> get_object(const std::string& key, std::size_t max_size) override {
    const fs::path path = root_ / key;
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat attributes {};
    if (!file.is_open() || ::fstat(file.get(), &attributes) != 0) {
      return make_system_error(errno, "cannot open {}", path.string());
    }
    std::string content(std::min<std::size_t>(attributes.st_size, max_size), '\0');
    for (std::size_t offset = 0; offset < content.size();) {
      const ssize_t size =
          TEMP_FAILURE_RETRY(::read(file.get(), &content[offset], content.size() - offset));
      if (size < 0) return make_system_error(errno, "cannot read {}", path.string());
      if (size == 0) content.resize(offset);
      offset += size;
    }
    return content;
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
    const fs::path path = root_ / directory;
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (!error || error == std::errc::no_such_file_or_directory) return names;
    return make_system_error(error.value(), "cannot list {}", path.string());
  }

 private:
  const fs::path root_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_directory_store(const fs::path& root,
                                                          MissingDirectory missing_directory) {
  if (missing_directory == MissingDirectory::kCreate) {
    BULKHEAD_RETURN_IF_ERROR(create_directory_levels(root));
  }
  if (!FileDescriptor(::open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).is_open()) {
    return make_system_error(errno, "cannot open the backup store {}", root.string());
  }
  return std::make_unique<DirectoryStore>(root);
}

}  // namespace bulkhead::backup
