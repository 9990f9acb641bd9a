#pragma once

#include <list>
#include <set>

#include "io/event_loop.h"
#include "protocol/attachment.pb.h"
#include "ublk/device.h"

namespace bulkhead {

// `lock_id` is that of the agent's AttachmentStore.
ublk::DeviceIdentity get_device_identity(const pb::AttachmentDocument& attachment,
                                         std::uint64_t lock_id);

// Assigns the numbers of the agent's ublk devices. It runs on the main loop.
class DeviceNumbers {
 public:
  DeviceNumbers(EventLoop& loop, std::uint64_t lock_id) : loop_(loop), lock_id_(lock_id) {}

  // A random number, so that a stored path does not lead to a later attachment. Fails if this
  // process cannot serve a device.
  Result<std::uint32_t> draw_number(const std::set<std::uint32_t>& attached_numbers);
  // Removes the devices that an earlier process left in the middle of a detach. Their requests
  // would wait for good.
  void remove_other_devices(const std::set<std::uint32_t>& attached_numbers);

 private:
  EventLoop& loop_;
  const std::uint64_t lock_id_;
  std::list<ublk::Device> removed_devices_;
};

}  // namespace bulkhead
