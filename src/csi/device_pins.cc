#include "csi/device_pins.h"

#include "csi/block_device.h"
#include "csi/file_system.h"
#include "csi/identifiers.h"
#include "csi/polling.h"

namespace bulkhead::csi {
namespace {

// The offset identifies the pin in sysfs. It has 19 digits, so it lies beyond any device's end, and
// udev finds no content to act on.
std::string compute_pin_offset(const std::string& volume_id, const std::string& target_path) {
  const std::uint64_t hash =
      std::stoull(compute_digest(volume_id + ":" + target_path).substr(0, 15), nullptr, 16);
  return std::to_string((std::uint64_t{1} << 62) + hash / 512 * 512);
}

}  // namespace

Status pin_device(const std::filesystem::path& device_path, const std::string& volume_id,
                  const std::string& target_path) {
  BULKHEAD_RETURN_IF_ERROR(unpin_device(volume_id, target_path));
  return run_tool({"losetup", "--find", "--read-only", "--offset",
                   compute_pin_offset(volume_id, target_path), device_path});
}

Status unpin_device(const std::string& volume_id, const std::string& target_path) {
  const auto find_pin = [offset = compute_pin_offset(volume_id, target_path)] {
    return find_device_by_attribute("loop/offset", offset);
  };
  const auto pin = find_pin();
  if (!pin) return {};
  BULKHEAD_RETURN_IF_ERROR(run_tool({"losetup", "--detach", *pin}));
  return retry_while_busy([&] {
    return find_pin() ? make_error(StatusCode::kFailedPrecondition, "{} is open", pin->string())
                      : Status();
  });
}

// After a restart of the plugin's container, sysfs shows only the name of the backing file.
Status check_unpinned(const std::filesystem::path& device_path) {
  const auto pin = find_device_by_attribute("loop/backing_file",
                                            fmt::format("/{}\n", device_path.filename().string()));
  if (!pin) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} is still published as a raw block volume, or part of {}",
                    device_path.string(), pin->string());
}

}  // namespace bulkhead::csi
