#pragma once

#include <memory>
#include <optional>

#include "front_end/front_end.h"
#include "ublk/device.h"

namespace bulkhead::ublk {

// The front end of a device that this process cannot serve. Until its removal it leaves the device
// as it is, so the requests wait for a DeviceServer.
class UnservedDevice final : public FrontEnd {
 public:
  UnservedDevice(Runtime& runtime, std::unique_ptr<Driver> driver, DeviceIdentity identity)
      : runtime_(runtime), driver_(std::move(driver)), identity_(identity) {}

  Status create_endpoint() override { return {}; }
  void close_endpoint() override {}
  void remove_endpoint(Callback on_removed) override {
    device_.emplace(runtime_, std::move(driver_), identity_).remove(std::move(on_removed));
  }
  // It is never suspended.
  void release_endpoint(SuspendedExport&) override {}
  Status adopt_endpoint(SuspendedExport&) override { return {}; }
  void restore_connection(const pb::SavedConnection&, std::vector<FileDescriptor>,
                          const PayloadReader&) override {}

 private:
  Runtime& runtime_;
  std::unique_ptr<Driver> driver_;
  const DeviceIdentity identity_;
  std::optional<Device> device_;
};

}  // namespace bulkhead::ublk
