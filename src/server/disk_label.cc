#include "server/disk_label.h"

#include <unistd.h>

#include <array>
#include <cstring>

#include "common/buffer.h"
#include "storage/engine/format.h"

namespace bulkhead {
namespace {

constexpr std::array<char, 8> kMagic = {'B', 'U', 'L', 'K', 'H', 'E', 'A', 'D'};
constexpr std::uint32_t kFormatVersion = 1;

// Little-endian, and within one sector, so that it is written atomically.
struct Label {
  std::array<char, 8> magic = kMagic;
  std::uint32_t format_version = kFormatVersion;
  std::uint32_t shard_count = 0;
  std::uint64_t region_size = 0;
};

Status make_io_error(const DiskFile& file, std::string_view action) {
  return absl::ErrnoToStatus(errno, fmt::format("cannot {} {}", action, file.path.string()));
}

Result<Buffer> read_label_area(const DiskFile& file) {
  if (file.size <= kDiskLabelSize) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} has only {} bytes; remove it to start with an empty disk",
                      file.path.string(), file.size);
  }
  Buffer area = Buffer::allocate(kDiskLabelSize);
  if (pread(file.descriptor.get(), area.data(), area.size(), 0) != std::ssize(area.as_span())) {
    return make_io_error(file, "read the label of");
  }
  return area;
}

Status write_label(const DiskFile& file, std::uint32_t shard_count) {
  const Label label{
      .shard_count = shard_count,
      .region_size = round_down((file.size - kDiskLabelSize) / shard_count, kBlockSize)};
  const Buffer block = Buffer::allocate_zeroed(kBlockSize);
  std::memcpy(block.data(), &label, sizeof label);
  if (pwrite(file.descriptor.get(), block.data(), block.size(), 0) != std::ssize(block.as_span()) ||
      fdatasync(file.descriptor.get()) != 0) {
    return make_io_error(file, "write the label of");
  }
  return {};
}

}  // namespace

Result<std::vector<ByteRange>> read_shard_regions(const DiskFile& file) {
  BULKHEAD_ASSIGN_OR_RETURN(area, read_label_area(file));
  Label label;
  std::memcpy(&label, area.data(), sizeof label);
  if (label.magic != kMagic) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "{} holds data that is not a Bulkhead disk; check data_path, or wipe the disk",
        file.path.string());
  }
  if (label.format_version != kFormatVersion) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} has label version {}, but this program reads only version {}",
                      file.path.string(), label.format_version, kFormatVersion);
  }
  if (label.shard_count == 0 || label.region_size == 0 || label.region_size % kBlockSize != 0 ||
      label.region_size > (file.size - kDiskLabelSize) / label.shard_count) {
    return make_error(StatusCode::kDataLoss,
                      "{} is truncated or its label is damaged: {} shards of {} bytes in {} bytes",
                      file.path.string(), label.shard_count, label.region_size, file.size);
  }
  std::vector<ByteRange> regions;
  for (std::uint32_t index = 0; index < label.shard_count; ++index) {
    regions.push_back({kDiskLabelSize + index * label.region_size, label.region_size});
  }
  return regions;
}

Result<std::vector<ByteRange>> prepare_shard_regions(const DiskFile& file,
                                                     std::uint32_t shard_count) {
  BULKHEAD_ASSIGN_OR_RETURN(area, read_label_area(file));
  if (storage::is_all_zeros(area.as_string_view()))
    BULKHEAD_RETURN_IF_ERROR(write_label(file, shard_count));
  BULKHEAD_ASSIGN_OR_RETURN(regions, read_shard_regions(file));
  if (regions.size() != shard_count) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} was formatted with shard_count = {}, not {}; restore the setting",
                      file.path.string(), regions.size(), shard_count);
  }
  return regions;
}

}  // namespace bulkhead
