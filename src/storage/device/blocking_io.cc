#include "storage/device/blocking_io.h"

#include <absl/functional/function_ref.h>
#include <unistd.h>

namespace bulkhead {
namespace {

// `transfer` is pread or pwrite.
template <typename Function>
Status transfer_fully(Function transfer, std::string_view verb, const DiskFile& file,
                      std::uint64_t offset, Buffer buffer) {
  while (!buffer.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(
        transfer(file.descriptor.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset)));
    if (size <= 0) {
      return make_system_error(size < 0 ? errno : ENODATA, "cannot {} {} bytes at offset {} of {}",
                               verb, buffer.size(), offset, file.path.string());
    }
    buffer.remove_prefix(size);
    offset += size;
  }
  return {};
}

// A label may be written while the disk's shards run.
Status run_tracked(const DiskFile& file, absl::FunctionRef<Status()> operation) {
  BULKHEAD_ASSIGN_OR_RETURN(id, file.write_tracker.begin_operation());
  file.write_tracker.end_operation(id, operation());
  return file.write_tracker.get_status();
}

}  // namespace

Result<Buffer> read_disk_range(const DiskFile& file, ByteRange range) {
  Buffer buffer = Buffer::allocate(range.length);
  BULKHEAD_RETURN_IF_ERROR(transfer_fully(::pread, "read", file, range.offset, buffer));
  return buffer;
}

Status write_disk_range(const DiskFile& file, std::uint64_t offset, const Buffer& data) {
  return run_tracked(file, [&] { return transfer_fully(::pwrite, "write", file, offset, data); });
}

Status flush_disk(const DiskFile& file) {
  return run_tracked(file, [&] {
    if (::fdatasync(file.descriptor.get()) == 0) return Status();
    return make_system_error(errno, "cannot flush {}", file.path.string());
  });
}

}  // namespace bulkhead
