#include "front_end/connection.h"

#include "front_end/volume_server.h"

namespace bulkhead {

FrontEndConnection::FrontEndConnection(VolumeServer& server)
    : server_(server), volume_(server.get_volume()), index_(server.get_added_count()) {}

void FrontEndConnection::close() {
  if (std::exchange(is_closed_, true)) return;
  handle_close();
  scope_.cancel();
  if (std::exchange(pending_write_count_, 0) > 0) volume_.settle_requests([] {});
  server_.schedule_cleanup();
}

void FrontEndConnection::close_if_peer_closed() {
  if (!is_closed_ && has_peer_closed()) close();
}

bool FrontEndConnection::order_request(ByteRange range, bool is_write) {
  server_.order_request(*this, range, is_write);
  return !is_closed_;
}

}  // namespace bulkhead
