#include "csi/mounts.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include "common/file_descriptor.h"

namespace bulkhead::csi {
namespace {

namespace fs = std::filesystem;

Status make_mount_error(int error_number, std::string_view action, const fs::path& path) {
  return {error_number == EBUSY ? StatusCode::kFailedPrecondition : StatusCode::kInternal,
          make_system_error(error_number, "cannot {} {}", action, path.string()).message()};
}

}  // namespace

Result<std::optional<MountPoint>> find_mount(const fs::path& path) {
  struct statx attributes {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE, &attributes) != 0) {
    if (errno == ENOENT) return std::nullopt;
    return make_mount_error(errno, "examine", path);
  }
  if ((attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) return std::nullopt;
  if (S_ISBLK(attributes.stx_mode)) {
    return MountPoint{
        .device_number = makedev(attributes.stx_rdev_major, attributes.stx_rdev_minor),
        .is_device_node = true};
  }
  struct statvfs file_system {};
  if (::statvfs(path.c_str(), &file_system) != 0) return make_mount_error(errno, "examine", path);
  return MountPoint{.device_number = makedev(attributes.stx_dev_major, attributes.stx_dev_minor),
                    .is_read_only = (file_system.f_flag & ST_RDONLY) != 0};
}

Status bind_mount(const fs::path& source, const fs::path& target, bool is_read_only) {
  const int result = fs::is_directory(source) ? ::mkdir(target.c_str(), 0750)
                                              : ::mknod(target.c_str(), S_IFREG | 0600, 0);
  if (result != 0 && errno != EEXIST) return make_mount_error(errno, "create", target);
  const FileDescriptor tree(
      ::open_tree(AT_FDCWD, source.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  mount_attr attributes{.attr_set = is_read_only ? MOUNT_ATTR_RDONLY : 0U};
  if (!tree.is_open() ||
      ::mount_setattr(tree.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) != 0 ||
      ::move_mount(tree.get(), "", AT_FDCWD, target.c_str(), MOVE_MOUNT_F_EMPTY_PATH) != 0) {
    return make_mount_error(errno, "mount", target);
  }
  return {};
}

Status unmount_all(const fs::path& path) {
  while (::umount2(path.c_str(), 0) == 0) continue;
  return errno == EINVAL || errno == ENOENT ? Status() : make_mount_error(errno, "unmount", path);
}

Status remove_mount_point(const fs::path& path) {
  BULKHEAD_RETURN_IF_ERROR(unmount_all(path));
  if (fs::is_regular_file(path) && !fs::is_empty(path))
    return make_mount_error(ENOTEMPTY, "remove", path);
  if (::remove(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_mount_error(errno, "remove", path);
}

}  // namespace bulkhead::csi
