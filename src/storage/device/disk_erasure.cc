#include "storage/device/disk_erasure.h"

#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "io/wait_for_value.h"
#include "storage/device/blocking_io.h"
#include "storage/device/shard_disk.h"
#include "storage/store.h"

namespace bulkhead {
namespace {

bool is_empty_file(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::file_size(path, ignored) == 0;
}

Result<DiskContent> read_content(const std::shared_ptr<const DiskFile>& file,
                                 const ReplicaFilter& is_omitted = {}) {
  BULKHEAD_ASSIGN_OR_RETURN(label, read_disk_label(*file));
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
  DiskContent content{.label = label};
  if (label.state == DiskLabel::State::kBlank) {
    content.first_error =
        make_error(StatusCode::kFailedPrecondition, "{} has no label, so its content is unknown",
                   file->path.string());
  }
  const std::vector<ByteRange> regions = label.list_regions();
  for (std::size_t index = 0; index < regions.size(); ++index) {
    const auto disk = create_shard_disk(*loop, file, read_shard_ranges(*file, regions, index));
    const auto store = wait_for_value<Result<std::unique_ptr<Store>>>(*loop, [&](auto completion) {
      Store::open(*loop, *disk, {.is_read_only = true}, completion);
    });
    content.first_error.Update(store.status());
    if (!store.ok()) continue;
    for (const PairId id : (*store)->list_replicas()) {
      const std::string& metadata = (*store)->find_replica(id)->metadata;
      if (!is_omitted || !is_omitted(metadata)) content.replicas.emplace_back(id, metadata);
    }
  }
  return content;
}

Status check_no_copy_is_lost(const std::shared_ptr<const DiskFile>& file,
                             const ReplicaFilter& is_disposable) {
  const Result<DiskContent> content = read_content(file, is_disposable);
  const Status error = content.ok() ? content->first_error : content.status();
  if (!error.ok()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "nothing was erased: {}\nUse --force only if the path is right and every "
                      "volume of the disk's zone is healthy.",
                      get_message(error));
  }
  if (content->replicas.empty()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "nothing was erased: {0} may hold a last copy (replica count: {1})\nStart its "
                    "server and run `bulkhead server drain`, which removes each replica once that "
                    "is safe. `bulkhead disk show {0}` lists them.",
                    file->path.string(), content->replicas.size());
}

// The kernel writes the zeros itself if the device has no command for that.
Status zero_range(const DiskFile& file, ByteRange range) {
  std::array<std::uint64_t, 2> bounds{range.offset, range.length};
  if (::ioctl(file.descriptor.get(), BLKZEROOUT, bounds.data()) == 0) return flush_disk(file);
  return make_system_error(errno, "cannot zero {} bytes at offset {} of {}", range.length,
                           range.offset, file.path.string());
}

// The unfinished label stays until the end, so that no server starts on half of the shards.
Status erase_device(const DiskFile& file) {
  if (file.size <= kDiskLabelSize) return zero_range(file, {0, file.size});
  BULKHEAD_RETURN_IF_ERROR(write_disk_label(file, {.state = DiskLabel::State::kUnfinished}));
  BULKHEAD_RETURN_IF_ERROR(write_label_header(file));
  BULKHEAD_RETURN_IF_ERROR(zero_range(file, {kDiskLabelSize, file.size - kDiskLabelSize}));
  BULKHEAD_RETURN_IF_ERROR(zero_range(file, {0, kLabelCopyOffsets[1]}));
  return zero_range(file, {kLabelCopyOffsets[1], kBlockSize});
}

}  // namespace

Result<DiskContent> inspect_disk(const std::filesystem::path& path) {
  if (is_empty_file(path)) return DiskContent();
  BULKHEAD_ASSIGN_OR_RETURN(file, open_disk_file({.path = path}));
  return read_content(file);
}

Status erase_disk(const std::filesystem::path& path, bool is_forced,
                  const ReplicaFilter& is_disposable) {
  if (is_empty_file(path)) return {};
  BULKHEAD_ASSIGN_OR_RETURN(file, open_disk_file({.path = path}));
  if (!is_forced) BULKHEAD_RETURN_IF_ERROR(check_no_copy_is_lost(file, is_disposable));
  if (file->is_device) return erase_device(*file);
  if (::ftruncate(file->descriptor.get(), 0) == 0) return flush_disk(*file);
  return make_system_error(errno, "cannot truncate {}", path.string());
}

}  // namespace bulkhead
