#pragma once

#include <filesystem>
#include <memory>

#include "client/block_client.h"
#include "front_end/volume_server.h"
#include "io/event_loop.h"
#include "protocol/attachment.pb.h"
#include "ublk/device.h"

namespace bulkhead {

// Only the part for the attachment's protocol is used.
struct EndpointAddress {
  std::filesystem::path socket_path;
  ublk::DeviceIdentity device;
  // The device exists, but the agent lacks the attachment's key or file. The export then does no
  // I/O, and only removes the device when the attachment ends.
  bool is_unserved = false;
};

// One attached volume and its front end.
class VolumeExport {
 public:
  VolumeExport(EventLoop& loop, BlockClient& client, MemoryPool& memory_pool,
               const pb::AttachmentDocument& attachment, const EndpointAddress& address,
               VolumeHandlers handlers);
  VolumeExport(const VolumeExport&) = delete;
  VolumeExport& operator=(const VolumeExport&) = delete;

  // Whether the attachment has ended, or only this process.
  enum class DrainReason { kDetach, kExit };

  Status start();
  void wait_for_endpoint(AttachedVolume::WriteCallback on_done) {
    front_end_->wait_for_endpoint(std::move(on_done));
  }
  // Instead of start(): continues the export of the previous agent process.
  void resume(SuspendedExport suspended);
  void collect_payloads(PayloadWriter& payloads) const { server_.collect_payloads(payloads); }
  // `on_suspended` must not destroy the export.
  void suspend(PayloadWriter& payloads, VolumeServer::SuspendCallback on_suspended);

  std::size_t count_clients() { return server_.count_clients(); }
  void settle_requests(Callback on_settled) {
    server_.get_volume().settle_requests(std::move(on_settled));
  }
  void refresh_attachment(const pb::VolumeConfig& config) {
    server_.get_volume().refresh_attachment(config);
  }
  // Asks the servers whether the volume stores any data from `offset` on.
  void query_data(std::uint64_t offset, absl::AnyInvocable<void(Result<bool>)> on_done);
  void refresh_config(AttachedVolume::WriteCallback on_done) {
    server_.get_volume().refresh_config(std::move(on_done));
  }
  // Closes the endpoint and answers the requests in progress, until the volume is settled or
  // `timeout` has passed. `on_drained` may destroy the export.
  void drain(DrainReason reason, Duration timeout, Callback on_drained);
  // The export must not be destroyed meanwhile.
  [[nodiscard]] bool is_removing_endpoint() const { return is_removing_endpoint_; }

 private:
  VolumeHandlers track_attachment(VolumeHandlers handlers);
  void schedule_session_check();
  void finish_drain(DrainReason reason);

  EventLoop& loop_;
  pb::AttachmentDocument attachment_;  // With every config that the volume has reported.
  VolumeServer server_;
  std::unique_ptr<FrontEnd> front_end_;
  Timer session_timer_;
  Callback on_drained_;
  bool is_removing_endpoint_ = false;
  Timer drain_timer_;
};

}  // namespace bulkhead
