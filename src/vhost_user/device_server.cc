#include "vhost_user/device_server.h"

#include <spdlog/spdlog.h>

#include "front_end/cleanup_thread.h"
#include "io/socket_listener.h"
#include "vhost_user/device_connection.h"

namespace bulkhead::vhost_user {
namespace {

// A guest that migrates within its host has two. Each maps the guest's memory.
constexpr std::size_t kMaxClientCount = 2;

}  // namespace

std::unique_ptr<StreamListener> DeviceServer::start_accepting(std::string address,
                                                              FileDescriptor socket) {
  return adopt_socket_listener(
      loop_, std::move(address), std::move(socket), [this](FileDescriptor accepted) {
        // The count also closes the earlier connection of a client that has reconnected.
        if (server_.count_clients() < kMaxClientCount) {
          server_.add_connection<DeviceConnection>(loop_, std::move(accepted), volume_id_);
          return server_.start_connections_after_refresh();
        }
        schedule_cleanup_task([closing = std::move(accepted)] {});
        if (std::has_single_bit(++refused_count_)) {
          spdlog::warn("volume {}: refusing a vhost-user connection, because it has {} already",
                       volume_id_, kMaxClientCount);
        }
      });
}

void DeviceServer::restore_connection(const pb::SavedConnection& saved,
                                      std::vector<FileDescriptor> descriptors,
                                      const PayloadReader&) {
  server_.add_connection<DeviceConnection>(loop_, std::move(descriptors.at(0)), volume_id_)
      .restore_state(saved.vhost_user(), std::span(descriptors).subspan(1));
}

}  // namespace bulkhead::vhost_user
