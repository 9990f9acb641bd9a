#include "csi/block_device.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <array>
#include <cstring>
#include <vector>

#include "common/files.h"
#include "common/types.h"

namespace bulkhead::csi {
namespace {

struct alignas(kBlockSize) AlignedBlock {
  std::array<char, kBlockSize> bytes;
};

// The codes that errno maps to have other meanings in the specification.
Status make_device_error(int error_number, std::string_view action, const std::string& path) {
  return absl::UnavailableError(
      make_system_error(error_number, "cannot {} {}", action, path).message());
}

}  // namespace

Result<KernelBlockDevice> KernelBlockDevice::open(const std::filesystem::path& path,
                                                  Access access) {
  KernelBlockDevice device;
  device.path_ = path;
  device.descriptor_ = FileDescriptor(::open(
      path.c_str(), O_CLOEXEC | O_DIRECT | (access == Access::kRead ? O_RDONLY : O_RDWR | O_EXCL)));
  if (!device.descriptor_.is_open() ||
      ::ioctl(device.descriptor_.get(), BLKGETSIZE64, &device.size_) != 0) {
    return make_device_error(errno, "open", path);
  }
  if (device.size_ == 0) return make_error(StatusCode::kUnavailable, "{} has size 0", device.path_);
  return device;
}

Result<std::string> KernelBlockDevice::read(std::uint64_t offset, std::size_t size) {
  std::vector<AlignedBlock> blocks(size / kBlockSize);
  const ssize_t count = ::pread(descriptor_.get(), blocks.data(), size, offset);
  if (std::cmp_equal(count, size)) return std::string(reinterpret_cast<char*>(blocks.data()), size);
  return make_device_error(count < 0 ? errno : EIO, fmt::format("read offset {} of", offset),
                           path_);
}

Status KernelBlockDevice::write(std::uint64_t offset, std::string_view data) {
  std::vector<AlignedBlock> blocks(data.size() / kBlockSize);
  std::memcpy(blocks.data(), data.data(), data.size());
  const ssize_t count = ::pwrite(descriptor_.get(), blocks.data(), data.size(), offset);
  if (count == std::ssize(data)) return {};
  return make_device_error(count < 0 ? errno : EIO, fmt::format("write offset {} of", offset),
                           path_);
}

Status KernelBlockDevice::discard(std::uint64_t offset, std::uint64_t size) {
  std::array<std::uint64_t, 2> range{offset, size};
  if (::ioctl(descriptor_.get(), BLKDISCARD, range.data()) == 0) return {};
  return make_device_error(errno, "discard", path_);
}

Status KernelBlockDevice::flush() {
  return ::fsync(descriptor_.get()) == 0 ? Status() : make_device_error(errno, "flush", path_);
}

std::optional<std::filesystem::path> find_device_by_attribute(
    const std::filesystem::path& attribute, const std::string& value) {
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block")) {
    if (absl::StrContains(read_file(entry.path() / attribute).value_or(""), value))
      return "/dev" / entry.path().filename();
  }
  return std::nullopt;
}

Result<dev_t> get_device_number(const std::filesystem::path& path) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) != 0) return make_device_error(errno, "find", path);
  return attributes.st_rdev;
}

Status check_readable(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(device,
                            KernelBlockDevice::open(path, KernelBlockDevice::Access::kRead));
  return device.read(0, kBlockSize).status();
}

Status check_unclaimed(const std::filesystem::path& path) {
  const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  if (descriptor.is_open() || errno != EBUSY) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} is still mounted or part of another device", path.string());
}

}  // namespace bulkhead::csi
