#include "csi/file_system.h"

#include <absl/strings/strip.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>

#include "common/types.h"
#include "common/units.h"
#include "dev/subprocess.h"

namespace bulkhead::csi {
namespace {

constexpr std::uint64_t kTransferSize = kMiB;
constexpr std::string_view kFormatMarkerText = "Bulkhead's CSI plugin is formatting this volume.\n";
// A detach and an attach each raise the attachment number.
constexpr std::uint64_t kAttachmentNumberStep = 2;

const std::vector<FileSystem>& list_file_systems() {
  static const std::vector<FileSystem> file_systems{
      // A smaller ext4 might have no journal.
      {"ext4", 16 * kMiB, 1080, "\x53\xef", {"mkfs.ext4", "-q", "-F", "-b4096", "-m0"}, {}},
      // A clone has the UUID of its source.
      {"xfs", 300 * kMiB, 0, "XFSB", {"mkfs.xfs", "-q", "-ssize=4096"}, {"nouuid"}}};
  return file_systems;
}

// The first block of a device from the first write of its formatting to the last.
std::string make_format_marker(const std::string& volume_id, std::uint64_t attachment_number) {
  std::string block = fmt::format("{}{} {}\n", kFormatMarkerText, volume_id, attachment_number);
  block.resize(kBlockSize);
  return block;
}

// Whether all data is that of an interrupted format. Any attachment in between may have added some.
bool is_repeated_format(const std::string& first_block, const FormatPolicy& policy) {
  const std::uint64_t number = policy.attachment_number;
  return first_block == make_format_marker(policy.volume_id, number) ||
         first_block == make_format_marker(policy.volume_id, number - kAttachmentNumberStep);
}

bool is_zero(std::string_view data) { return data.find_first_not_of('\0') == std::string::npos; }

// Covers the start, the end, and the first backups of the superblocks of ext4 and XFS.
std::vector<std::uint64_t> list_sample_offsets(std::uint64_t device_size) {
  std::vector<std::uint64_t> offsets{device_size - kTransferSize};
  for (std::uint64_t offset = 0; offset < 4 * kMiB; offset += kTransferSize)
    offsets.push_back(offset);
  for (const std::uint64_t group_index : {1, 3}) offsets.push_back(group_index * 128 * kMiB);
  for (const std::uint64_t divisor : {2, 4})
    offsets.push_back(device_size / kBlockSize / divisor * kBlockSize);
  std::erase_if(offsets,
                [=](std::uint64_t offset) { return offset + kTransferSize > device_size; });
  return offsets;
}

Status check_blank(BlockDevice& device, const FormatPolicy& policy) {
  BULKHEAD_ASSIGN_OR_RETURN(has_data, policy.query_data());
  for (const std::uint64_t offset : list_sample_offsets(device.get_size())) {
    BULKHEAD_ASSIGN_OR_RETURN(data, device.read(offset, kTransferSize));
    has_data |= !is_zero(data);
  }
  if (!has_data) return {};
  return absl::FailedPreconditionError(
      "the volume holds data but no ext4 or XFS superblock, so it is not formatted; repair it, or "
      "use it as a raw block volume");
}

Result<FileDescriptor> build_image(const FileSystem& file_system, std::uint64_t size,
                                   const std::filesystem::path& directory) {
  FileDescriptor image(::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!image.is_open() || ::ftruncate(image.get(), static_cast<off_t>(size)) != 0) {
    return absl::InternalError(make_system_error(errno, "cannot create a sparse file of {} in {}",
                                                 format_size(size), directory.string())
                                   .message());
  }
  std::vector<std::string> command = file_system.format_command;
  command.push_back(fmt::format("/proc/{}/fd/{}", ::getpid(), image.get()));
  BULKHEAD_RETURN_IF_ERROR(run_tool(command));
  return image;
}

Status copy_image_range(const FileDescriptor& image, off_t start, off_t end, BlockDevice& device) {
  for (off_t offset = start; offset < end; offset += kTransferSize) {
    std::string data(std::min<std::uint64_t>(kTransferSize, end - offset), '\0');
    if (::pread(image.get(), data.data(), data.size(), offset) != std::ssize(data))
      return make_error(StatusCode::kInternal, "cannot read offset {} of the image", offset);
    if (!is_zero(data)) BULKHEAD_RETURN_IF_ERROR(device.write(offset, data));
  }
  return {};
}

// mkfs writes to a file, so that the plugin decides the order of the device's writes: the first
// block, which has the superblock, replaces the marker in the last one.
Status format_device(BlockDevice& device, const FileSystem& file_system, const FormatPolicy& policy,
                     bool is_repeated) {
  constexpr off_t kBlock = kBlockSize;
  const auto write_marker = [&] {
    BULKHEAD_RETURN_IF_ERROR(
        device.write(0, make_format_marker(policy.volume_id, policy.attachment_number)));
    return device.flush();
  };
  // If mkfs fails, a blank device stays blank, and a marker stays valid for the next attachment.
  if (is_repeated) BULKHEAD_RETURN_IF_ERROR(write_marker());
  BULKHEAD_ASSIGN_OR_RETURN(image,
                            build_image(file_system, device.get_size(), policy.image_directory));
  if (!is_repeated) BULKHEAD_RETURN_IF_ERROR(write_marker());
  // The image relies on zeros in its holes.
  BULKHEAD_RETURN_IF_ERROR(device.discard(kBlock, device.get_size() - kBlock));
  for (off_t end = kBlock;;) {
    const off_t start = ::lseek(image.get(), end, SEEK_DATA);
    if (start < 0 && errno == ENXIO) break;
    end = start < 0 ? start : ::lseek(image.get(), start, SEEK_HOLE);
    if (end < 0) return absl::InternalError(make_system_error(errno, "cannot seek").message());
    end = (end + kBlock - 1) / kBlock * kBlock;
    BULKHEAD_RETURN_IF_ERROR(copy_image_range(image, start / kBlock * kBlock, end, device));
  }
  BULKHEAD_RETURN_IF_ERROR(device.flush());
  BULKHEAD_RETURN_IF_ERROR(copy_image_range(image, 0, kBlock, device));
  return device.flush();
}

}  // namespace

Result<const FileSystem*> find_file_system(std::string_view name) {
  for (const FileSystem& file_system : list_file_systems()) {
    if (name.empty() || name == file_system.name) return &file_system;
  }
  return make_error(StatusCode::kInvalidArgument, "fs_type is {:?}, not ext4 or xfs", name);
}

Result<const FileSystem*> ensure_file_system(BlockDevice& device, const FormatPolicy& policy) {
  BULKHEAD_ASSIGN_OR_RETURN(requested, find_file_system(policy.requested_name));
  BULKHEAD_ASSIGN_OR_RETURN(first_block, device.read(0, kBlockSize));
  for (const FileSystem& found : list_file_systems()) {
    if (first_block.substr(found.magic_offset, found.magic.size()) != found.magic) continue;
    if (policy.requested_name.empty() || &found == requested) return &found;
    return make_error(StatusCode::kFailedPrecondition, "the volume holds {}, but fs_type is {}",
                      found.name, requested->name);
  }
  if (device.get_size() < requested->minimum_size) {
    return make_error(StatusCode::kFailedPrecondition, "{} needs {}, but the volume has {}",
                      requested->name, format_size(requested->minimum_size),
                      format_size(device.get_size()));
  }
  const bool is_repeated = is_repeated_format(first_block, policy);
  if (!is_repeated && first_block.starts_with(kFormatMarkerText)) {
    return absl::FailedPreconditionError(
        "the volume's formatting was interrupted, and another attachment may have written data "
        "since, so it is not formatted; if it holds nothing, replace it with a new volume");
  }
  if (!is_repeated) BULKHEAD_RETURN_IF_ERROR(check_blank(device, policy));
  if (policy.is_read_only)
    return absl::FailedPreconditionError("the volume is blank, and cannot be formatted read-only");
  BULKHEAD_RETURN_IF_ERROR(format_device(device, *requested, policy, is_repeated));
  return requested;
}

Result<bool> has_format_marker(BlockDevice& device) {
  BULKHEAD_ASSIGN_OR_RETURN(first_block, device.read(0, kBlockSize));
  return first_block.starts_with(kFormatMarkerText);
}

Status grow_file_system(const std::filesystem::path& device_path,
                        const std::filesystem::path& mount_path) {
  struct statfs attributes {};
  if (::statfs(mount_path.c_str(), &attributes) != 0)
    return make_system_error(errno, "cannot examine {}", mount_path.string());
  if (attributes.f_type == XFS_SUPER_MAGIC) return run_tool({"xfs_growfs", mount_path});
  return run_tool({"resize2fs", device_path});
}

Status run_tool(const std::vector<std::string>& arguments) {
  std::vector<std::string> command{"setpriv", "--pdeathsig=KILL"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  const Status status = run_program(command).status();
  if (status.ok()) return {};
  return make_error(StatusCode::kInternal, "{}: {}", arguments.front(),
                    std::string(absl::StripPrefix(status.message(), "setpriv failed: ")));
}

}  // namespace bulkhead::csi
