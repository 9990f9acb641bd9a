#include "agent/device_numbers.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "ublk/host_devices.h"
#include "ublk/kernel_driver.h"

namespace bulkhead {
namespace {

// Other ublk servers count from 0, and the kernel allows 20 bits.
constexpr std::uint32_t kMinNumber = 100'000;
constexpr std::uint32_t kNumberCount = 900'000;

}  // namespace

ublk::DeviceIdentity get_device_identity(const pb::AttachmentDocument& attachment,
                                         std::uint64_t lock_id) {
  std::uint32_t attachment_id = 0;
  std::ignore = absl::SimpleHexAtoi(attachment.socket_name().substr(0, 8), &attachment_id);
  return {attachment.device_number(), static_cast<std::uint32_t>(lock_id), attachment_id};
}

Result<std::uint32_t> DeviceNumbers::draw_number(const std::set<std::uint32_t>& attached_numbers) {
  BULKHEAD_RETURN_IF_ERROR(ublk::query_kernel_features().status());
  const std::vector<std::uint32_t> existing_numbers = ublk::list_device_numbers();
  while (true) {
    const auto number = static_cast<std::uint32_t>(kMinNumber + loop_.get_random() % kNumberCount);
    if (!attached_numbers.contains(number) && std::ranges::count(existing_numbers, number) == 0) {
      return number;
    }
  }
}

void DeviceNumbers::remove_other_devices(const std::set<std::uint32_t>& attached_numbers) {
  const auto agent_id = static_cast<std::uint32_t>(lock_id_);
  if (agent_id == 0 || !ublk::query_kernel_features().ok()) return;
  for (const std::uint32_t number : ublk::list_device_numbers()) {
    if (number < kMinNumber || attached_numbers.contains(number)) continue;
    const auto device = removed_devices_.emplace(
        removed_devices_.end(), loop_, ublk::create_kernel_driver(loop_, number),
        ublk::DeviceIdentity{number, agent_id, std::nullopt});
    device->remove(
        [this, device] { loop_.post([this, device] { removed_devices_.erase(device); }); });
  }
}

}  // namespace bulkhead
