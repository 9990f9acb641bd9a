#include "csi/node_calls.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include "common/files.h"
#include "common/types.h"
#include "common/units.h"
#include "csi/device_pins.h"
#include "csi/mounts.h"
#include "csi/polling.h"

namespace bulkhead::csi {
namespace {

namespace fs = std::filesystem;

Status require_path(std::string_view field, const std::string& path) {
  return require_field(fmt::format("an absolute {}", field), path.starts_with('/'));
}

// Whether `mount` shows the device, either as a file system or as a device node.
Result<bool> is_mount_of(const std::optional<MountPoint>& mount, const fs::path& device_path) {
  BULKHEAD_ASSIGN_OR_RETURN(number, get_device_number(device_path));
  return mount && mount->device_number == number;
}

// As for mount(8), the last of `ro` and `rw` decides, and one flag may list several options.
bool has_read_only_flag(const spec::VolumeCapability& capability) {
  bool is_set = false;
  for (const std::string& flag : capability.mount().mount_flags()) {
    for (const absl::string_view option : absl::StrSplit(flag, ',')) {
      if (option == "ro" || option == "rw") is_set = option == "ro";
    }
  }
  return is_set;
}

Status mount_device(NodeDevices& devices, const fs::path& device_path,
                    const spec::NodeStageVolumeRequest& request) {
  const spec::VolumeCapability& capability = request.volume_capability();
  BULKHEAD_ASSIGN_OR_RETURN(attachment_number, devices.get_attachment_number(request.volume_id()));
  const FormatPolicy policy{
      .requested_name = capability.mount().fs_type(),
      .is_read_only = is_read_only(capability) || has_read_only_flag(capability),
      .volume_id = request.volume_id(),
      .attachment_number = attachment_number,
      .query_data = [&] { return devices.query_data(request.volume_id()); },
      .image_directory = request.staging_target_path()};
  fs::create_directories(request.staging_target_path());
  // The exclusive open keeps a second plugin from formatting or mounting the device meanwhile.
  auto device = KernelBlockDevice::open(device_path, KernelBlockDevice::Access::kExclusive);
  BULKHEAD_RETURN_IF_ERROR(device.status());
  BULKHEAD_ASSIGN_OR_RETURN(file_system, ensure_file_system(*device, policy));
  device = KernelBlockDevice();

  std::vector<std::string> options = file_system->mount_options;
  const auto& flags = capability.mount().mount_flags();
  options.insert(options.end(), flags.begin(), flags.end());
  options.emplace_back(policy.is_read_only ? "ro" : "defaults");
  return run_tool({"mount", "-t", file_system->name, "-o", absl::StrJoin(options, ","), device_path,
                   request.staging_target_path()});
}

Status stage_file_system(NodeDevices& devices, const fs::path& device_path,
                         const spec::NodeStageVolumeRequest& request) {
  const std::string& path = request.staging_target_path();
  BULKHEAD_ASSIGN_OR_RETURN(earlier_mount, find_mount(path));
  if (!earlier_mount) BULKHEAD_RETURN_IF_ERROR(mount_device(devices, device_path, request));
  BULKHEAD_ASSIGN_OR_RETURN(mount, find_mount(path));
  BULKHEAD_ASSIGN_OR_RETURN(is_staged, is_mount_of(mount, device_path));
  if (!is_staged) {
    return make_error(StatusCode::kAlreadyExists,
                      "{} has another volume, or an attachment that has ended; unstage it first",
                      path);
  }
  if (mount->is_read_only) return {};
  // A clone may be larger than its source. The data is usable even if this fails.
  if (const Status status = grow_file_system(device_path, path); !status.ok())
    spdlog::warn("cannot grow volume {}: {}", request.volume_id(), get_message(status));
  return {};
}

Status stage_raw_device(const fs::path& device_path) {
  using Access = KernelBlockDevice::Access;
  BULKHEAD_ASSIGN_OR_RETURN(reader, KernelBlockDevice::open(device_path, Access::kRead));
  BULKHEAD_ASSIGN_OR_RETURN(has_marker, has_format_marker(reader));
  if (!has_marker) return {};
  BULKHEAD_ASSIGN_OR_RETURN(writer, KernelBlockDevice::open(device_path, Access::kExclusive));
  BULKHEAD_RETURN_IF_ERROR(writer.discard(0, kBlockSize));
  return writer.flush();
}

Status check_volume_path(const std::string& volume_id, const std::string& path) {
  BULKHEAD_RETURN_IF_ERROR(require_field("volume_path", !path.empty()));
  return check_volume_id(volume_id);
}

// Returns the device that is mounted at `path`, or fails with NOT_FOUND.
Result<fs::path> find_mounted_device(NodeDevices& devices, const std::string& volume_id,
                                     const std::string& path,
                                     const std::optional<MountPoint>& mount) {
  BULKHEAD_ASSIGN_OR_RETURN(device_path, devices.find_device(volume_id));
  BULKHEAD_ASSIGN_OR_RETURN(is_mounted, is_mount_of(mount, device_path));
  if (is_mounted) return device_path;
  return make_error(StatusCode::kNotFound, "the device of volume {} is not mounted at {}",
                    volume_id, path);
}

Result<std::uint64_t> get_device_size(const fs::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(device,
                            KernelBlockDevice::open(path, KernelBlockDevice::Access::kRead));
  return device.get_size();
}

// The pin has kept the workload's last close from doing this. A failed device must not keep the
// volume published, so errors are only logged.
void flush_raw_device(const std::string& path) {
  const std::optional<MountPoint> mount = find_mount(path).value_or(std::nullopt);
  if (!mount || !mount->is_device_node) return;
  auto device = KernelBlockDevice::open(path, KernelBlockDevice::Access::kRead);
  if (const Status status = device.ok() ? device->flush() : device.status(); !status.ok())
    spdlog::warn("{}", get_message(status));
}

Status add_usage(const std::string& path, const MountPoint& mount,
                 spec::NodeGetVolumeStatsResponse& response) {
  const auto add = [&](spec::VolumeUsage::Unit unit, std::uint64_t total, std::uint64_t used,
                       std::uint64_t available) {
    spec::VolumeUsage& usage = *response.add_usage();
    usage.set_unit(unit);
    usage.set_total(static_cast<std::int64_t>(total));
    usage.set_used(static_cast<std::int64_t>(used));
    usage.set_available(static_cast<std::int64_t>(available));
  };
  if (mount.is_device_node) {
    BULKHEAD_ASSIGN_OR_RETURN(size, get_device_size(path));
    add(spec::VolumeUsage::BYTES, size, 0, 0);
    return {};
  }
  struct statvfs counts {};
  if (::statvfs(path.c_str(), &counts) != 0)
    return make_system_error(errno, "cannot examine {}", path);
  add(spec::VolumeUsage::BYTES, counts.f_blocks * counts.f_frsize,
      (counts.f_blocks - counts.f_bfree) * counts.f_frsize, counts.f_bavail * counts.f_frsize);
  add(spec::VolumeUsage::INODES, counts.f_files, counts.f_files - counts.f_ffree, counts.f_favail);
  return {};
}

Status check_volume_health(NodeDevices& devices, const spec::NodeGetVolumeStatsRequest& request,
                           const MountPoint& mount) {
  BULKHEAD_ASSIGN_OR_RETURN(
      device_path, find_mounted_device(devices, request.volume_id(), request.volume_path(), mount));
  // A ublk device has no connection to lose, and a read would wait behind stalled writes.
  if (devices.get_config().protocol != DeviceProtocol::kUblk)
    BULKHEAD_RETURN_IF_ERROR(check_readable(device_path));
  // XFS shuts down after an error, which find_mount() reports.
  if (read_file("/sys/fs/ext4" / device_path.filename() / "errors_count").value_or("0\n") == "0\n")
    return {};
  return absl::DataLossError("ext4 has recorded errors; run e2fsck");
}

}  // namespace

Result<spec::NodeGetInfoResponse> get_node_info(NodeDevices& devices,
                                                const spec::NodeGetInfoRequest&) {
  BULKHEAD_RETURN_IF_ERROR(devices.check_support());
  BULKHEAD_ASSIGN_OR_RETURN(identity, devices.get_identity());
  spec::NodeGetInfoResponse response;
  response.set_node_id(format_node_id(identity));
  (*response.mutable_accessible_topology()->mutable_segments())[kZoneTopologyKey] =
      devices.get_config().zone;
  return response;
}

Result<spec::NodeStageVolumeResponse> stage_volume(NodeDevices& devices,
                                                   const spec::NodeStageVolumeRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(require_path("staging_target_path", request.staging_target_path()));
  BULKHEAD_RETURN_IF_ERROR(check_capability(request.volume_capability()));
  BULKHEAD_RETURN_IF_ERROR(check_volume_id(request.volume_id()));
  BULKHEAD_RETURN_IF_ERROR(require_field("the publish_context of ControllerPublishVolume",
                                         request.publish_context().contains(kAttachmentKey)));
  BULKHEAD_ASSIGN_OR_RETURN(
      device_path,
      devices.open_device(request.volume_id(), request.publish_context().at(kAttachmentKey)));
  BULKHEAD_RETURN_IF_ERROR(request.volume_capability().has_mount()
                               ? stage_file_system(devices, device_path, request)
                               : stage_raw_device(device_path));
  return spec::NodeStageVolumeResponse();
}

Result<spec::NodeUnstageVolumeResponse> unstage_volume(
    NodeDevices& devices, const spec::NodeUnstageVolumeRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(require_path("staging_target_path", request.staging_target_path()));
  BULKHEAD_RETURN_IF_ERROR(check_volume_id(request.volume_id()));
  BULKHEAD_RETURN_IF_ERROR(unmount_all(request.staging_target_path()));
  BULKHEAD_RETURN_IF_ERROR(devices.close_device(request.volume_id()));
  return spec::NodeUnstageVolumeResponse();
}

Result<spec::NodePublishVolumeResponse> publish_volume(
    NodeDevices& devices, const spec::NodePublishVolumeRequest& request) {
  const spec::VolumeCapability& capability = request.volume_capability();
  BULKHEAD_RETURN_IF_ERROR(require_path("target_path", request.target_path()));
  BULKHEAD_RETURN_IF_ERROR(check_capability(capability));
  BULKHEAD_RETURN_IF_ERROR(check_volume_id(request.volume_id()));
  const bool requests_read_only = request.readonly() || is_read_only(capability);
  // A read-only mount of a device node does not prevent writes to the device.
  if (capability.has_block() && requests_read_only)
    return absl::FailedPreconditionError("a raw block volume cannot be published read-only");
  BULKHEAD_ASSIGN_OR_RETURN(device_path, devices.find_device(request.volume_id()));
  fs::path source = device_path;
  bool is_target_read_only = requests_read_only;
  if (capability.has_mount()) {
    // Otherwise the workload would write to the node's own disk.
    source = request.staging_target_path();
    BULKHEAD_ASSIGN_OR_RETURN(staged_mount, find_mount(source));
    BULKHEAD_ASSIGN_OR_RETURN(is_staged, is_mount_of(staged_mount, device_path));
    if (!is_staged) {
      return make_error(StatusCode::kFailedPrecondition, "volume {} is not staged at {:?}",
                        request.volume_id(), source.string());
    }
    is_target_read_only |= staged_mount->is_read_only;
  }
  BULKHEAD_ASSIGN_OR_RETURN(mount, find_mount(request.target_path()));
  BULKHEAD_ASSIGN_OR_RETURN(is_published, is_mount_of(mount, device_path));
  if (!mount) {
    if (capability.has_block())
      BULKHEAD_RETURN_IF_ERROR(pin_device(source, request.volume_id(), request.target_path()));
    BULKHEAD_RETURN_IF_ERROR(bind_mount(source, request.target_path(), requests_read_only));
  } else if (!is_published || mount->is_device_node != capability.has_block() ||
             mount->is_read_only != is_target_read_only) {
    return make_error(StatusCode::kAlreadyExists,
                      "{} has another volume, access type or `readonly`", request.target_path());
  }
  return spec::NodePublishVolumeResponse();
}

Result<spec::NodeUnpublishVolumeResponse> unpublish_volume(
    NodeDevices&, const spec::NodeUnpublishVolumeRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(require_path("target_path", request.target_path()));
  BULKHEAD_RETURN_IF_ERROR(check_volume_id(request.volume_id()));
  flush_raw_device(request.target_path());
  BULKHEAD_RETURN_IF_ERROR(remove_mount_point(request.target_path()));
  BULKHEAD_RETURN_IF_ERROR(unpin_device(request.volume_id(), request.target_path()));
  return spec::NodeUnpublishVolumeResponse();
}

Result<spec::NodeExpandVolumeResponse> expand_volume(NodeDevices& devices,
                                                     const spec::NodeExpandVolumeRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(check_volume_path(request.volume_id(), request.volume_path()));
  BULKHEAD_ASSIGN_OR_RETURN(device_path, devices.find_device(request.volume_id()));
  std::uint64_t size = 0;
  // The agent learns of the new size shortly after the resize.
  const bool has_grown = poll_until(std::chrono::seconds(3), [&] {
    size = get_device_size(device_path).value_or(0);
    return std::cmp_greater_equal(size, request.capacity_range().required_bytes());
  });
  if (!has_grown) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} still has {}. Only ublk on Linux 6.16 or later grows a device in use; "
                      "otherwise it grows once the volume's workloads have stopped and started",
                      device_path.string(), format_size(size));
  }
  // The volume's path may be read-only. A raw block volume is mounted at neither path.
  for (const std::string& path : {request.staging_target_path(), request.volume_path()}) {
    BULKHEAD_ASSIGN_OR_RETURN(mount, find_mount(path));
    BULKHEAD_ASSIGN_OR_RETURN(is_mounted, is_mount_of(mount, device_path));
    if (!is_mounted || mount->is_device_node) continue;
    BULKHEAD_RETURN_IF_ERROR(grow_file_system(device_path, path));
    break;
  }
  spec::NodeExpandVolumeResponse response;
  response.set_capacity_bytes(static_cast<std::int64_t>(size));
  return response;
}

Result<spec::NodeGetVolumeStatsResponse> get_volume_statistics(
    NodeDevices& devices, const spec::NodeGetVolumeStatsRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(check_volume_path(request.volume_id(), request.volume_path()));
  const auto mount = find_mount(request.volume_path());
  if (mount.ok() && !mount->has_value())
    return make_error(StatusCode::kNotFound, "nothing is mounted at {}", request.volume_path());
  spec::NodeGetVolumeStatsResponse response;
  Status health = mount.status();
  if (health.ok()) health = add_usage(request.volume_path(), **mount, response);
  if (health.ok()) health = check_volume_health(devices, request, **mount);
  // kubelet discards a reply without usage.
  if (response.usage().empty()) response.add_usage()->set_unit(spec::VolumeUsage::BYTES);
  response.mutable_volume_condition()->set_abnormal(!health.ok());
  response.mutable_volume_condition()->set_message(health.ok() ? "healthy" : get_message(health));
  return response;
}

}  // namespace bulkhead::csi
