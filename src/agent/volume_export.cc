#include "agent/volume_export.h"

#include <spdlog/spdlog.h>

#include "client/attachment_document.h"
#include "nbd/socket_server.h"
#include "ublk/device_server.h"
#include "ublk/kernel_driver.h"
#include "ublk/unserved_device.h"
#include "vhost_user/device_server.h"

namespace bulkhead {
namespace {

constexpr Duration kSessionCheckInterval = std::chrono::seconds(4);

std::unique_ptr<FrontEnd> create_front_end(EventLoop& loop, VolumeServer& server,
                                           const pb::AttachmentDocument& attachment,
                                           const EndpointAddress& address) {
  const auto& [socket_path, device, is_unserved] = address;
  if (is_unserved) {
    return std::make_unique<ublk::UnservedDevice>(
        loop, ublk::create_kernel_driver(loop, device.number), device);
  }
  if (attachment.protocol() == pb::AttachmentDocument::UBLK) {
    return std::make_unique<ublk::DeviceServer>(
        server, ublk::create_kernel_driver(loop, device.number), device);
  }
  if (attachment.protocol() == pb::AttachmentDocument::VHOST_USER_BLK) {
    return std::make_unique<vhost_user::DeviceServer>(loop, server, socket_path, attachment.id());
  }
  return std::make_unique<nbd::SocketServer>(loop, server, socket_path,
                                             std::vector{attachment.name(), attachment.id()});
}

VolumeAttachment make_volume_attachment(const pb::AttachmentDocument& document, bool needs_key) {
  VolumeAttachment attachment = to_volume_attachment(document);
  if (needs_key) return attachment;
  attachment.sealed_key.clear();
  attachment.is_ciphertext = true;
  return attachment;
}

}  // namespace

VolumeExport::VolumeExport(EventLoop& loop, BlockClient& client, MemoryPool& memory_pool,
                           const pb::AttachmentDocument& attachment, const EndpointAddress& address,
                           VolumeHandlers handlers)
    : loop_(loop),
      attachment_(attachment),
      server_(loop, memory_pool,
              client.open_volume(make_volume_attachment(attachment, !address.is_unserved),
                                 track_attachment(std::move(handlers)))),
      front_end_(create_front_end(loop, server_, attachment, address)),
      session_timer_(loop),
      drain_timer_(loop) {
  schedule_session_check();
}

// The owner of `handlers` stores the attachment later, and not at all once the agent is stopping.
VolumeHandlers VolumeExport::track_attachment(VolumeHandlers handlers) {
  handlers.on_config_changed =
      [this, next = std::move(handlers.on_config_changed)](const pb::VolumeConfig& config) mutable {
        store_config(attachment_, config);
        server_.detect_resize();
        next(config);
      };
  handlers.on_controllers_changed = [this, next = std::move(handlers.on_controllers_changed)](
                                        const std::vector<std::string>& addresses) mutable {
    attachment_.mutable_controllers()->Assign(addresses.begin(), addresses.end());
    next(addresses);
  };
  handlers.on_barrier_check = [this] { server_.detect_exited_writers(); };
  return handlers;
}

void VolumeExport::schedule_session_check() {
  session_timer_.start(kSessionCheckInterval + draw_jitter(loop_, kSessionCheckInterval), [this] {
    server_.get_volume().restore_idle_session();
    schedule_session_check();
  });
}

Status VolumeExport::start() {
  BULKHEAD_RETURN_IF_ERROR(front_end_->create_endpoint());
  // The attachment may have ended while no agent was running.
  server_.start_connections_after_refresh();
  return {};
}

void VolumeExport::resume(SuspendedExport suspended) {
  if (const Status status = front_end_->adopt_endpoint(suspended); !status.ok()) {
    spdlog::error("volume {}: {}", attachment_.id(), get_message(status));
  }
  server_.resume(std::move(suspended), *front_end_);
  server_.start_connections_after_refresh();
}

void VolumeExport::suspend(PayloadWriter& payloads, VolumeServer::SuspendCallback on_suspended) {
  SuspendedExport endpoint;
  front_end_->release_endpoint(endpoint);
  server_.suspend(std::move(endpoint), payloads,
                  [this, on_suspended = std::move(on_suspended)](SuspendedExport result) mutable {
                    *result.state.mutable_attachment() = attachment_;
                    on_suspended(std::move(result));
                  });
}

// A callback of the volume or of the front end must not destroy the export, hence the timer.
void VolumeExport::drain(DrainReason reason, Duration timeout, Callback on_drained) {
  front_end_->close_endpoint();
  on_drained_ = std::move(on_drained);
  const auto finish = [this, reason] { finish_drain(reason); };
  drain_timer_.start(timeout, finish);
  server_.drain([this, finish] {
    if (!is_removing_endpoint_) drain_timer_.start(Duration::zero(), finish);
  });
}

void VolumeExport::finish_drain(DrainReason reason) {
  const auto report_drained = [this] { std::exchange(on_drained_, nullptr)(); };
  if (reason == DrainReason::kExit) return report_drained();
  is_removing_endpoint_ = true;
  front_end_->remove_endpoint(
      [this, report_drained] { drain_timer_.start(Duration::zero(), report_drained); });
}

void VolumeExport::query_data(std::uint64_t offset,
                              absl::AnyInvocable<void(Result<bool>)> on_done) {
  AttachedVolume& volume = server_.get_volume();
  if (offset >= volume.get_size()) return on_done(false);
  volume.get_block_status(
      {offset, volume.get_size() - offset},
      [this, offset, on_done = std::move(on_done)](const Result<BlockStatus>& status) mutable {
        if (!status.ok()) return on_done(status.status());
        if (!status->data_ranges.empty()) return on_done(true);
        query_data(offset + status->described_length, std::move(on_done));
      });
}

}  // namespace bulkhead
