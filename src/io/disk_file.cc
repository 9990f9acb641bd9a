#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>

#include "common/files.h"
#include "common/units.h"
#include "io/file_disk.h"
#include "io/release_wait.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kStatBlockSize = 512;

bool is_on_btrfs(const DiskFile& file) {
  struct statfs file_system {};
  return ::fstatfs(file.descriptor.get(), &file_system) == 0 &&
         file_system.f_type == BTRFS_SUPER_MAGIC;
}

int get_file_flags(const DiskFile& file) {
  int flags = 0;
  return ::ioctl(file.descriptor.get(), FS_IOC_GETFLAGS, &flags) == 0 ? flags : 0;
}

// It has an effect only on an empty file. preallocate_disk_file() reports a failure.
void disable_copy_on_write(const DiskFile& file) {
  int flags = get_file_flags(file) | FS_NOCOW_FL;
  ::ioctl(file.descriptor.get(), FS_IOC_SETFLAGS, &flags);
}

// Gives an empty file its size. A failure leaves it empty, so the next start tries again.
Status allocate_file(const DiskFile& file, bool preallocate) {
  const int descriptor = file.descriptor.get();
  const auto size = static_cast<off_t>(file.size);
  if (is_on_btrfs(file)) disable_copy_on_write(file);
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
  file->discards = options.discards;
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

bool is_unlinked(const DiskFile& file) {
  // The cached attributes do not wait for the server of a network file system.
  struct statx attributes {};
  return ::statx(file.descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK,
                 &attributes) == 0 &&
         (attributes.stx_mask & STATX_NLINK) != 0 && attributes.stx_nlink == 0;
}

Status preallocate_disk_file(const DiskFile& file) {
  if (file.is_device) return {};
  const std::string path = file.path.string();
  const int descriptor = file.descriptor.get();
  if (is_on_btrfs(file) && (get_file_flags(file) & FS_NOCOW_FL) == 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} is a copy-on-write file on btrfs, so preallocation cannot reserve its "
                      "space\nCopy it with `cp --reflink=never` to an empty file that has `chattr "
                      "+C`, or set preallocate = false.",
                      path);
  }
  struct stat attributes {};
  struct statvfs file_system {};
  if (::fstat(descriptor, &attributes) != 0 || ::fstatvfs(descriptor, &file_system) != 0) {
    return make_system_error(errno, "cannot read the allocated size of {}", path);
  }
  const std::uint64_t allocated_size = attributes.st_blocks * kStatBlockSize;
  if (allocated_size >= file.size) return {};
  // A failed fallocate would leave the file system full. A tmpfs without a limit has no blocks.
  const std::uint64_t free_size = file_system.f_bavail * file_system.f_frsize;
  if (file_system.f_blocks != 0 && free_size < file.size - allocated_size) {
    return make_error(StatusCode::kResourceExhausted,
                      "{} is sparse, and preallocating it needs {}, but its file system has {} "
                      "free\nFree that space, or set preallocate = false.",
                      path, format_size(file.size - allocated_size), format_size(free_size));
  }
  if (TEMP_FAILURE_RETRY(::fallocate(descriptor, 0, 0, static_cast<off_t>(file.size))) == 0 &&
      ::fsync(descriptor) == 0) {
    return {};
  }
  return make_system_error(errno, "cannot preallocate {} bytes for {}", file.size, path);
}

}  // namespace bulkhead
