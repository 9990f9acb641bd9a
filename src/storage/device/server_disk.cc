#include "storage/device/server_disk.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <cstring>

#include "io/config_values.h"
#include "io/wait_for_value.h"
#include "security/crypto.h"
#include "storage/device/blocking_io.h"
#include "storage/device/shard_disk.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;
using LabelState = DiskLabel::State;

// A store formats its region only if this much of it is zero.
constexpr std::uint64_t kBlankPrefixSize = 256 * kKiB;

constexpr const char* kKeepDiskAdvice = "; keep the disk, because it may hold a last copy";

// For a missing file, whether it would be. /dev itself is in memory.
bool is_in_memory(const fs::path& path) {
  struct stat attributes {};
  const bool exists = ::stat(path.c_str(), &attributes) == 0;
  if (exists && S_ISBLK(attributes.st_mode)) {
    std::error_code ignored;
    const std::string name =
        fs::read_symlink(fmt::format("/sys/dev/block/{}:{}", major(attributes.st_rdev),
                                     minor(attributes.st_rdev)),
                         ignored)
            .filename();
    return name.starts_with("ram") || name.starts_with("zram");
  }
  struct statfs file_system {};
  return ::statfs((exists ? path : path.parent_path()).c_str(), &file_system) == 0 &&
         (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC);
}

Status check_medium(const DiskSpec& spec) {
  if (spec.allows_memory || !is_in_memory(spec.path)) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "data_path {} is not a persistent device or file, so a reboot would lose its "
                    "data\nCorrect data_path, or set allow_memory_disk = true for a test.",
                    spec.path.string());
}

Status make_unformatted_error(const DiskSpec& spec, std::string_view condition) {
  return make_error(StatusCode::kFailedPrecondition,
                    "the disk {} {}\nCheck data_path, and that its device is attached and its file "
                    "system mounted. Only for a new or replaced disk, run `bulkhead disk format`.",
                    spec.path.string(), condition);
}

Result<std::shared_ptr<const DiskFile>> open_existing_file(const DiskSpec& spec) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(spec.path, error);
  if (error == std::errc::no_such_file_or_directory) {
    return make_unformatted_error(spec, "does not exist");
  }
  if (size == 0) return make_unformatted_error(spec, "is not formatted");
  BULKHEAD_RETURN_IF_ERROR(check_medium(spec));
  const bool is_sparse = !spec.preallocate || fs::is_block_file(spec.path, error);
  return open_disk_file({.path = spec.path, .discards = spec.discards && is_sparse});
}

Result<std::vector<NodeId>> read_node_ids(const DiskFile& file, const DiskLabel& label) {
  std::vector<NodeId> ids;
  for (const ByteRange& region : label.list_regions()) {
    const Result<storage::Superblock> superblock = read_superblock(file, region.offset);
    if (!superblock.ok()) {
      const StatusCode code = superblock.status().code();
      return make_error(code, "shard {} of {}: {}{}", ids.size(), file.path.string(),
                        get_message(superblock.status()),
                        code == StatusCode::kDataLoss ? kKeepDiskAdvice : "");
    }
    ids.push_back(superblock->node_id);
  }
  return ids;
}

// The node ids are still 0.
DiskLabel create_label(const DiskSpec& spec, std::uint64_t region_size) {
  DiskLabel label{.state = LabelState::kInitialized,
                  .zone = spec.zone,
                  .zone_name = spec.zone_name,
                  .region_size = region_size,
                  .node_ids = std::vector<NodeId>(spec.shard_count)};
  std::memcpy(&label.disk_id, generate_random_bytes(sizeof(label.disk_id)).data(),
              sizeof(label.disk_id));
  return label;
}

std::uint64_t compute_region_size(const DiskFile& file, std::uint32_t shard_count) {
  return round_down((file.size - std::min(file.size, kDiskLabelSize)) / shard_count, kBlockSize);
}

Status check_zone(const DiskSpec& spec, const DiskLabel& label) {
  if (label.state != LabelState::kInitialized || label.zone == spec.zone) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the disk {} belongs to zone {} of {} region ({}), and this server to zone {} "
                    "({})\nCheck data_path, or return the disk to its zone.",
                    spec.path.string(), label.zone_name,
                    label.zone.region_id == spec.zone.region_id ? "this" : "another",
                    format_zone_identity(label.zone), spec.zone_name,
                    format_zone_identity(spec.zone));
}

Status check_shard_count(const DiskSpec& spec, const DiskLabel& label) {
  if (label.node_ids.size() == spec.shard_count) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} was formatted with shard_count = {}, not {}; restore the setting",
                    spec.path.string(), label.node_ids.size(), spec.shard_count);
}

// Also fails for a blank label area in front of shards, which is damage and not a blank disk.
Result<DiskLabel> read_intact_label(const DiskFile& file, std::uint32_t shard_count) {
  Result<DiskLabel> label = read_disk_label(file);
  if (label.ok() && label->state == LabelState::kBlank) {
    for (std::uint32_t index = 0; index < shard_count; ++index) {
      const std::uint64_t offset = kDiskLabelSize + index * compute_region_size(file, shard_count);
      if (!read_superblock(file, offset).ok()) continue;
      label =
          make_error(StatusCode::kDataLoss, "{} holds shards but has no label", file.path.string());
    }
  }
  if (label.status().code() != StatusCode::kDataLoss) return label;
  return make_error(StatusCode::kDataLoss,
                    "{}{}. If it is this server's, `bulkhead disk relabel` restores its label.",
                    get_message(label.status()), kKeepDiskAdvice);
}

Status check_no_shard_exists(const DiskFile& file, std::uint32_t shard_count) {
  BULKHEAD_ASSIGN_OR_RETURN(label, read_intact_label(file, shard_count));
  if (label.node_ids.empty()) return {};
  return make_error(StatusCode::kAlreadyExists,
                    "{0} is formatted already\n`bulkhead disk show {0}` lists what it holds.",
                    file.path.string());
}

// With a divisor of the true shard count, every region would still start with a superblock.
Status check_no_shard_is_hidden(const DiskFile& file, std::uint32_t shard_count) {
  for (std::uint32_t count = kMaxShardCount; count > shard_count; --count) {
    if (!read_superblock(file, kDiskLabelSize + compute_region_size(file, count)).ok()) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "{} was formatted with shard_count = {}, not {}; restore the setting",
                      file.path.string(), count, shard_count);
  }
  return {};
}

Result<NodeId> format_shard(EventLoop& loop, const std::shared_ptr<const DiskFile>& file,
                            const std::vector<ByteRange>& ranges, const DiskSpec& spec) {
  BULKHEAD_RETURN_IF_ERROR(
      write_disk_range(*file, ranges.front().offset, Buffer::allocate_zeroed(kBlankPrefixSize)));
  const std::unique_ptr<Disk> disk = create_shard_disk(loop, file, ranges);
  BULKHEAD_ASSIGN_OR_RETURN(
      store, wait_for_value<Result<std::unique_ptr<Store>>>(loop, [&](auto completion) {
        Store::open(loop, *disk,
                    {.capacity = spec.shard_count * spec.shard_capacity,
                     .log_size_limit = spec.log_size_limit,
                     .prewrites_log = spec.preallocate,
                     .pool_shard_count = spec.shard_count > 1 ? spec.shard_count : 0},
                    completion);
      }));
  return store->get_node_id();
}

}  // namespace

Result<ServerDisk> open_server_disk(const DiskSpec& spec) {
  BULKHEAD_ASSIGN_OR_RETURN(file, open_existing_file(spec));
  BULKHEAD_ASSIGN_OR_RETURN(label, read_intact_label(*file, spec.shard_count));
  if (label.node_ids.empty()) return make_unformatted_error(spec, "is not formatted");
  BULKHEAD_RETURN_IF_ERROR(check_zone(spec, label));
  BULKHEAD_RETURN_IF_ERROR(check_shard_count(spec, label));
  BULKHEAD_ASSIGN_OR_RETURN(node_ids, read_node_ids(*file, label));
  BULKHEAD_ASSIGN_OR_RETURN(superblock, read_superblock(*file, kDiskLabelSize));
  if (spec.preallocate) BULKHEAD_RETURN_IF_ERROR(preallocate_disk_file(*file));
  ServerDisk disk{file, label, superblock.get_nominal_capacity()};
  const std::vector<ByteRange> regions = label.list_regions();
  disk.has_pool = superblock.pool_shard_count != 0;
  for (std::size_t index = 0; index < regions.size(); ++index) {
    disk.shard_ranges.push_back(disk.has_pool
                                    ? list_pooled_ranges(superblock.geometry, regions, index)
                                    : std::vector{regions[index]});
  }
  if (label.state == LabelState::kWithoutIds) {
    disk.label = create_label(spec, label.region_size);
    disk.label.node_ids = node_ids;
    disk.needs_new_label = true;
    return disk;
  }
  if (node_ids != label.node_ids) {
    return make_error(StatusCode::kDataLoss,
                      "{} holds the nodes {:016x}, but its label names {:016x}{}",
                      spec.path.string(), fmt::join(node_ids, ", "),
                      fmt::join(label.node_ids, ", "), kKeepDiskAdvice);
  }
  if (const Status status = write_disk_label(*file, label); !status.ok()) {
    spdlog::warn("a copy of the label stays damaged: {}", get_message(status));
  }
  return disk;
}

Status check_disk_is_blank(const DiskSpec& spec) {
  std::error_code error;
  if (fs::file_size(spec.path, error) == 0 || error == std::errc::no_such_file_or_directory)
    return {};
  BULKHEAD_ASSIGN_OR_RETURN(file, open_disk_file({.path = spec.path}));
  return check_no_shard_exists(*file, spec.shard_count);
}

Result<DiskLabel> format_disk(const DiskSpec& spec) {
  std::error_code ignored;
  if (fs::is_symlink(spec.path, ignored) && !fs::exists(spec.path, ignored)) {
    return make_error(StatusCode::kNotFound,
                      "data_path {} is a symbolic link whose target does not exist",
                      spec.path.string());
  }
  BULKHEAD_RETURN_IF_ERROR(check_medium(spec));
  const auto compute_geometry = [&](std::uint64_t log_size_limit) {
    return storage::Geometry::compute(spec.shard_count * spec.shard_capacity, log_size_limit,
                                      spec.shard_count);
  };
  const std::uint64_t required_size =
      kDiskLabelSize + spec.shard_count * compute_pooled_region_size(compute_geometry(kMaxLogSize),
                                                                     spec.shard_count);
  BULKHEAD_ASSIGN_OR_RETURN(file, open_disk_file({.path = spec.path,
                                                  .creation_size = required_size,
                                                  .preallocate = spec.preallocate}));
  BULKHEAD_RETURN_IF_ERROR(check_no_shard_exists(*file, spec.shard_count));
  DiskLabel label = create_label(spec, compute_region_size(*file, spec.shard_count));
  const storage::Geometry geometry = compute_geometry(spec.log_size_limit);
  const std::uint64_t min_region_size = compute_pooled_region_size(geometry, spec.shard_count);
  if (label.region_size < min_region_size) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} has {} bytes, and `capacity` needs {} with its tables; lower `capacity` "
                      "or use a larger disk",
                      spec.path.string(), file->size,
                      kDiskLabelSize + spec.shard_count * min_region_size);
  }

  if (spec.preallocate) BULKHEAD_RETURN_IF_ERROR(preallocate_disk_file(*file));
  BULKHEAD_RETURN_IF_ERROR(write_disk_label(*file, {.state = LabelState::kUnfinished}));
  BULKHEAD_RETURN_IF_ERROR(write_label_header(*file));
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
  const std::vector<ByteRange> regions = label.list_regions();
  for (std::size_t index = 0; index < regions.size(); ++index) {
    BULKHEAD_ASSIGN_OR_RETURN(
        node_id, format_shard(*loop, file, list_pooled_ranges(geometry, regions, index), spec));
    label.node_ids[index] = node_id;
  }
  BULKHEAD_RETURN_IF_ERROR(write_disk_label(*file, label));
  return label;
}

Result<DiskLabel> relabel_disk(const DiskSpec& spec, bool is_forced) {
  BULKHEAD_ASSIGN_OR_RETURN(file, open_existing_file(spec));
  const Result<DiskLabel> stored_label = read_disk_label(*file);
  if (!stored_label.ok() && stored_label.status().code() != StatusCode::kDataLoss) {
    return stored_label.status();
  }
  const DiskLabel old_label = stored_label.value_or(DiskLabel());
  if (old_label.state == LabelState::kUnfinished) {
    return make_unformatted_error(spec, "is not formatted");
  }
  DiskLabel label = create_label(spec, compute_region_size(*file, spec.shard_count));
  label.is_zone_forced = is_forced || old_label.is_zone_forced;
  if (old_label.state == LabelState::kInitialized) {
    if (!is_forced) BULKHEAD_RETURN_IF_ERROR(check_zone(spec, old_label));
    label.disk_id = old_label.disk_id;
  }
  if (!old_label.node_ids.empty()) {
    BULKHEAD_RETURN_IF_ERROR(check_shard_count(spec, old_label));
    label.region_size = old_label.region_size;
  } else {
    BULKHEAD_RETURN_IF_ERROR(check_no_shard_is_hidden(*file, spec.shard_count));
  }
  BULKHEAD_ASSIGN_OR_RETURN(node_ids, read_node_ids(*file, label));
  label.node_ids = node_ids;
  BULKHEAD_RETURN_IF_ERROR(write_disk_label(*file, label));
  BULKHEAD_RETURN_IF_ERROR(write_label_header(*file));
  return label;
}

}  // namespace bulkhead
