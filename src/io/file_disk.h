#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "common/file_descriptor.h"
#include "common/status.h"
#include "common/types.h"
#include "io/disk.h"
#include "io/event_loop.h"
#include "io/write_tracker.h"

namespace bulkhead {

struct DiskFileOptions {
  std::filesystem::path path;
  // A missing file is created at this size, rounded down to whole blocks; 0 requires it to exist.
  // An existing file or device keeps its size.
  std::uint64_t creation_size = 0;
  bool preallocate = true;
  bool discards = false;  // See DiskFile.
};

// A file or block device, opened with O_DIRECT and locked against other processes.
struct DiskFile {
  std::filesystem::path path;
  FileDescriptor descriptor;
  std::uint64_t size = 0;  // A multiple of kBlockSize.
  bool is_device = false;
  bool is_in_memory = false;  // On tmpfs.
  bool discards = false;      // For Disk::can_discard().
  // Every write and flush of `descriptor` goes through it.
  mutable WriteTracker write_tracker;
};

// Blocks. The result may be shared between threads.
Result<std::shared_ptr<const DiskFile>> open_disk_file(const DiskFileOptions& options);

// Allocates the holes of a file, and fails unless overwriting it then needs no more space. Blocks.
Status preallocate_disk_file(const DiskFile& file);

// Whether the file has no name left, so that closing it frees its content.
bool is_unlinked(const DiskFile& file);

// A Disk over the block-aligned `range` of `file`, so that each shard has its own. After a
// failed write or flush on one of them, all writes and flushes of `file` fail. A write
// that finds no space in a sparse file is the exception.
std::unique_ptr<Disk> create_file_disk(EventLoop& loop, std::shared_ptr<const DiskFile> file,
                                       ByteRange range);

// A Disk over a whole file.
Result<std::unique_ptr<Disk>> open_file_disk(EventLoop& loop, const DiskFileOptions& options);

}  // namespace bulkhead
