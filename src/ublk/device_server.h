#pragma once

#include <memory>

#include "front_end/volume_server.h"
#include "ublk/device.h"

namespace bulkhead::ublk {

// The ublk front end. Its only connection is the kernel, which passes to the next process by itself
// and then repeats the unanswered requests.
class DeviceServer final : public FrontEnd {
 public:
  DeviceServer(VolumeServer& server, std::unique_ptr<Driver> driver, DeviceIdentity identity)
      : server_(server),
        device_(std::make_shared<Device>(server.get_runtime(), std::move(driver), identity)) {}

  Status create_endpoint() override;
  void wait_for_endpoint(AttachedVolume::WriteCallback on_done) override {
    device_->wait_until_live(std::move(on_done));
  }
  void close_endpoint() override {}
  void remove_endpoint(Callback on_removed) override { device_->remove(std::move(on_removed)); }
  void release_endpoint(SuspendedExport&) override {}
  Status adopt_endpoint(SuspendedExport&) override { return {}; }
  void restore_connection(const pb::SavedConnection& saved, std::vector<FileDescriptor> descriptors,
                          const PayloadReader& payloads) override;

 private:
  VolumeServer& server_;
  std::shared_ptr<Device> device_;
};

}  // namespace bulkhead::ublk
