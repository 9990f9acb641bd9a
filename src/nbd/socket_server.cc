#include "nbd/socket_server.h"

#include "nbd/server_connection.h"

namespace bulkhead::nbd {
namespace {

constexpr std::size_t kMaxConnectionCount = 128;

}  // namespace

std::unique_ptr<StreamListener> SocketServer::start_accepting(std::string address,
                                                              FileDescriptor socket) {
  return adopt_listener(
      loop_, {.address = std::move(address), .max_stream_count = kMaxConnectionCount},
      std::move(socket), [this](std::unique_ptr<Stream> stream) {
        server_.add_connection<ServerConnection>(std::move(stream), export_names_);
        server_.start_connections_after_refresh();
      });
}

void SocketServer::restore_connection(const pb::SavedConnection& saved,
                                      std::vector<FileDescriptor> descriptors,
                                      const PayloadReader& payloads) {
  auto stream = listener_->adopt_stream(std::move(descriptors.at(0)), saved.input());
  server_.add_connection<ServerConnection>(std::move(stream), export_names_)
      .restore_state(saved, payloads);
}

}  // namespace bulkhead::nbd
