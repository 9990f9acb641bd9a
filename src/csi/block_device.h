#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "common/file_descriptor.h"
#include "common/status.h"

namespace bulkhead::csi {

// Offsets and sizes are multiples of 4 KiB. A transfer is complete, or it fails.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
  virtual Result<std::string> read(std::uint64_t offset, std::size_t size) = 0;
  virtual Status write(std::uint64_t offset, std::string_view data) = 0;
  // Afterwards the range reads as zeros, as every Bulkhead volume guarantees.
  virtual Status discard(std::uint64_t offset, std::uint64_t size) = 0;
  virtual Status flush() = 0;
};

// A device of the kernel. It bypasses the page cache, which could hide that the volume is gone.
class KernelBlockDevice final : public BlockDevice {
 public:
  // kExclusive fails while the device is mounted, and keeps others from mounting it.
  enum class Access { kRead, kExclusive };

  // Fails for a device of size 0, which has lost its server.
  static Result<KernelBlockDevice> open(const std::filesystem::path& path, Access access);

  [[nodiscard]] std::uint64_t get_size() const override { return size_; }
  Result<std::string> read(std::uint64_t offset, std::size_t size) override;
  Status write(std::uint64_t offset, std::string_view data) override;
  Status discard(std::uint64_t offset, std::uint64_t size) override;
  Status flush() override;

 private:
  std::string path_;
  FileDescriptor descriptor_;
  std::uint64_t size_ = 0;
};

// Returns a device whose sysfs file `attribute` contains `value`.
std::optional<std::filesystem::path> find_device_by_attribute(
    const std::filesystem::path& attribute, const std::string& value);
Result<dev_t> get_device_number(const std::filesystem::path& path);
// Reads the first block.
Status check_readable(const std::filesystem::path& path);
// Fails with FAILED_PRECONDITION if a file system or another device has claimed the device.
Status check_unclaimed(const std::filesystem::path& path);

}  // namespace bulkhead::csi
