#include "io/discard.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <array>

namespace bulkhead {

Result<std::uint64_t> discard_ranges(const DiskFile& file, std::span<const ByteRange> ranges) {
  const int descriptor = file.descriptor.get();
  for (const ByteRange& range : ranges) {
    std::array<std::uint64_t, 2> bounds{range.offset, range.length};
    const int result =
        file.is_device
            ? ::ioctl(descriptor, BLKDISCARD, bounds.data())
            : ::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                          static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
    if (result == 0) continue;
    if (errno == EOPNOTSUPP) {
      return make_error(StatusCode::kUnimplemented, "{} does not support discarding",
                        file.path.string());
    }
    return make_system_error(errno, "cannot discard {} bytes at offset {} of {}", range.length,
                             range.offset, file.path.string());
  }
  const std::uint64_t end = ranges.back().get_end();
  if (file.is_device) return end;
  const off_t offset = ::lseek(descriptor, static_cast<off_t>(end), SEEK_DATA);
  if (offset >= 0) return offset;
  return errno == ENXIO ? file.size : end;
}

}  // namespace bulkhead
