#include "common/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cstdio>
#include <cstdlib>

#include "common/file_descriptor.h"

namespace bulkhead {

bool write_all(int descriptor, std::string_view content) {
  while (!content.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(descriptor, content.data(), content.size()));
    if (size < 0) return false;
    content.remove_prefix(size);
  }
  return true;
}

Status write_file_atomically(const std::filesystem::path& path, std::string_view content,
                             FileAccess access) {
  std::string temporary_path = path.string() + ".tmp-XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_system_error(errno, "cannot create {}", path.string());
  if (::fchmod(file.get(), access == FileAccess::kOwnerOnly ? 0600 : 0644) != 0 ||
      !write_all(file.get(), content) || ::fsync(file.get()) != 0 ||
      ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    ::unlink(temporary_path.c_str());
    return make_system_error(error_number, "cannot write {}", path.string());
  }
  return sync_parent_directory(path);
}

Status create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  const bool is_new = std::filesystem::create_directories(path, error);
  if (is_new) std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  if (error) return make_system_error(error.value(), "cannot create directory {}", path.string());
  return is_new ? sync_parent_directory(path) : Status();
}

Status sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor directory(::open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || ::fsync(directory.get()) != 0) {
    return make_system_error(errno, "cannot sync the directory {}", parent.string());
  }
  return {};
}

Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_system_error(errno, "cannot open {}", path.string());
  std::string content;
  std::array<char, 16 * kKiB> chunk;
  while (content.size() <= max_size) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(file.get(), chunk.data(), chunk.size()));
    if (size < 0) return make_system_error(errno, "cannot read {}", path.string());
    if (size == 0) return content;
    content.append(chunk.data(), size);
  }
  return make_error(StatusCode::kInvalidArgument, "{} is larger than the limit of {} bytes",
                    path.string(), max_size);
}

Result<std::string> read_secret_file(const std::filesystem::path& path) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) == 0 && S_ISREG(attributes.st_mode) &&
      (attributes.st_mode & (S_IROTH | S_IWOTH)) != 0) {
    return make_error(StatusCode::kPermissionDenied,
                      "{0} holds a secret, but every user can access it; run: chmod 600 {0}",
                      path.string());
  }
  return read_file(path);
}

}  // namespace bulkhead
