#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "common/files.h"
#include "io/file_disk.h"
#include "io/release_wait.h"

namespace bulkhead {
namespace {

// Gives an empty file its size. A failure leaves it empty, so the next start tries again.
Status allocate_file(const DiskFile& file, bool preallocate) {
  const int descriptor = file.descriptor.get();
  const auto size = static_cast<off_t>(file.size);
  // The size is set last, so a crash cannot leave a file that is shorter than requested.
  if ((preallocate &&
       TEMP_FAILURE_RETRY(::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, 0, size)) != 0) ||
      ::ftruncate(descriptor, size) != 0 || ::fsync(descriptor) != 0) {
    const int error_number = errno;
    [[maybe_unused]] const int result = ::ftruncate(descriptor, 0);
    return make_system_error(error_number, "cannot {} {} bytes for {}",
                             preallocate ? "preallocate" : "reserve", size, file.path.string());
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<const DiskFile>> open_disk_file(const DiskFileOptions& options) {
  const std::string path = options.path.string();
  struct stat attributes {};
  const bool is_device = ::stat(path.c_str(), &attributes) == 0 && S_ISBLK(attributes.st_mode);
  // O_EXCL refuses a device that is mounted or claimed.
  const int flags =
      O_RDWR | O_CLOEXEC | (is_device ? O_EXCL : (options.creation_size > 0 ? O_CREAT : 0));
  auto file = std::make_shared<DiskFile>();
  file->path = options.path;
  file->is_device = is_device;
  int error = retry_until_released(EBUSY, [&] {
    file->descriptor = FileDescriptor(::open(path.c_str(), flags, 0600));
    return file->descriptor.is_open() ? 0 : -1;
  });
  if (error != 0) return make_system_error(error, "cannot open {}", path);
  const int descriptor = file->descriptor.get();

  error = retry_until_released(EWOULDBLOCK, [&] { return ::flock(descriptor, LOCK_EX | LOCK_NB); });
  if (error == EWOULDBLOCK) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} is in use by another process; stop that process first", path);
  }
  if (error != 0) return make_system_error(error, "cannot lock {}", path);

  struct statfs file_system {};
  if (::fstat(descriptor, &attributes) != 0 || ::fstatfs(descriptor, &file_system) != 0 ||
      (is_device && ::ioctl(descriptor, BLKGETSIZE64, &file->size) != 0)) {
    return make_system_error(errno, "cannot read the size of {}", path);
  }
  if (!is_device && !S_ISREG(attributes.st_mode)) {
    return make_error(StatusCode::kInvalidArgument, "{} is neither a file nor a block device",
                      path);
  }
  file->is_in_memory = !is_device && file_system.f_type == TMPFS_MAGIC;
  if (!file->is_in_memory && ::fcntl(descriptor, F_SETFL, O_DIRECT) != 0) {
    return make_system_error(errno, "the file system of {} does not support O_DIRECT", path);
  }

  const bool is_new = !is_device && attributes.st_size == 0;
  if (!is_device) file->size = is_new ? options.creation_size : attributes.st_size;
  file->size = round_down(file->size, kBlockSize);
  if (file->size == 0) {
    return make_error(StatusCode::kInvalidArgument, "{} is smaller than one block of {} bytes",
                      path, kBlockSize);
  }
  if (is_new) BULKHEAD_RETURN_IF_ERROR(allocate_file(*file, options.preallocate));
  // Also for an existing file, whose creator may have crashed before this point.
  if (!is_device) BULKHEAD_RETURN_IF_ERROR(sync_parent_directory(options.path));
  return file;
}

}  // namespace bulkhead
