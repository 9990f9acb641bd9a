#include "agent/volume_export.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "agent/socket_path.h"
#include "client/attachment_document.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxConnectionCount = 128;
constexpr Duration kSessionCheckInterval = std::chrono::seconds(4);

StreamListenOptions make_listen_options(const std::filesystem::path& socket_path) {
  return {.address = make_unix_address(socket_path), .max_stream_count = kMaxConnectionCount};
}

}  // namespace

VolumeExport::VolumeExport(EventLoop& loop, BlockClient& client, nbd::MemoryPool& memory_pool,
                           const pb::AttachmentDocument& attachment, VolumeHandlers handlers)
    : loop_(loop),
      attachment_(attachment),
      server_(loop, memory_pool,
              client.open_volume(to_volume_attachment(attachment),
                                 track_attachment(std::move(handlers))),
              {attachment.name(), attachment.id()}),
      session_timer_(loop),
      drain_timer_(loop) {
  schedule_session_check();
}

// The owner of `handlers` stores the attachment later, and not at all once the agent is stopping.
VolumeHandlers VolumeExport::track_attachment(VolumeHandlers handlers) {
  handlers.on_config_changed =
      [this, next = std::move(handlers.on_config_changed)](const pb::VolumeConfig& config) mutable {
        store_config(attachment_, config);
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

Status VolumeExport::open_listener() {
  BULKHEAD_ASSIGN_OR_RETURN(
      listener, listen_for_streams(loop_, make_listen_options(socket_path_),
                                   std::bind_front(&VolumeExport::accept_connection, this)));
  listener_ = std::move(listener);
  return {};
}

Status VolumeExport::listen(const std::filesystem::path& socket_path) {
  socket_path_ = socket_path;
  BULKHEAD_RETURN_IF_ERROR(open_listener());
  // The attachment may have ended while no agent was running.
  start_connections();
  return share_with_directory_group(socket_path);
}

void VolumeExport::resume(SuspendedExport suspended, const std::filesystem::path& socket_path) {
  socket_path_ = socket_path;
  Status status;
  if (!is_same_socket_path(socket_path, suspended.state.socket_path())) status = open_listener();
  if (!status.ok()) socket_path_ = suspended.state.socket_path();
  if (listener_ == nullptr) {
    listener_ =
        adopt_listener(loop_, make_listen_options(socket_path_), std::move(suspended.listener),
                       std::bind_front(&VolumeExport::accept_connection, this));
  }
  status.Update(share_with_directory_group(socket_path_));
  if (!status.ok()) spdlog::error("volume {}: {}", attachment_.id(), get_message(status));
  std::vector<std::unique_ptr<Stream>> streams;
  for (const pb::SavedConnection& connection : suspended.state.connections()) {
    streams.push_back(
        listener_->adopt_stream(std::move(suspended.sockets[streams.size()]), connection.input()));
  }
  server_.resume(suspended.state, suspended.payloads, std::move(streams));
  start_connections();
}

void VolumeExport::suspend(PayloadWriter& payloads,
                           absl::AnyInvocable<void(SuspendedExport)> on_suspended) {
  server_.suspend(
      payloads,
      [this, listener = listener_->release_socket(), on_suspended = std::move(on_suspended)](
          pb::SavedExport state, std::vector<FileDescriptor> sockets) mutable {
        state.set_socket_path(socket_path_);
        *state.mutable_attachment() = attachment_;
        on_suspended({std::move(state), std::move(listener), std::move(sockets)});
      });
}

void VolumeExport::accept_connection(std::unique_ptr<Stream> stream) {
  server_.add_connection(std::move(stream));
  start_connections();
}

// NBD states the size only in the handshake, and an idle volume does not hear of a resize. So a
// handshake waits for a refresh that began after its connection was accepted.
void VolumeExport::start_connections() {
  if (std::exchange(is_refreshing_, true)) return;
  refresh_config([this, count = server_.get_added_count()](const Status& status) {
    is_refreshing_ = false;
    if (!status.ok()) return;  // The attachment has ended, and drain() closes the connections.
    server_.start_connections(count);
    if (server_.get_added_count() > count) start_connections();
  });
}

void VolumeExport::drain(Duration timeout, Callback on_drained) {
  listener_.reset();
  on_drained_ = std::move(on_drained);
  const auto report_drained = [this] { std::exchange(on_drained_, nullptr)(); };
  drain_timer_.start(timeout, report_drained);
  // A callback of the volume must not destroy it.
  server_.drain([this, report_drained] { drain_timer_.start(Duration::zero(), report_drained); });
}

}  // namespace bulkhead
