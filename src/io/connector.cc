#include "io/connector.h"

#include <poll.h>

#include "io/address_cache.h"

namespace bulkhead {

Connector::Connector(EventLoop& loop, std::string address, DoneCallback on_done)
    : loop_(loop),
      address_(std::move(address)),
      on_done_(std::move(on_done)),
      start_timer_(loop),
      timeout_timer_(loop) {}

void Connector::start(Duration timeout) {
  start_timer_.start(Duration::zero(), [this, timeout] {
    timeout_timer_.start(timeout, [this, timeout] {
      finish(make_error(StatusCode::kDeadlineExceeded, "cannot connect to {} within {} ms",
                        address_, to_milliseconds(timeout)));
    });
    resolve_candidates();
  });
}

void Connector::resolve_candidates() {
  if (const std::optional<std::string> path = get_unix_path(address_)) {
    const Result<SocketAddress> address = make_unix_socket_address(*path);
    return address.ok() ? try_candidates(std::vector{*address}) : finish(address.status());
  }
  const Result<HostPort> address = parse_host_port(address_);
  if (!address.ok()) return finish(address.status());
  if (auto numeric = resolve_address(*address, true); numeric.ok()) {
    return try_candidates(std::move(numeric));
  }
  AddressCache::get_instance().resolve_address(loop_, *address,
                                               [weak = weak_from_this()](auto candidates) {
                                                 if (const auto self = weak.lock())
                                                   self->try_candidates(std::move(candidates));
                                               });
}

void Connector::try_candidates(Result<std::vector<SocketAddress>> candidates) {
  if (!candidates.ok()) return finish(candidates.status());
  candidates_ = *std::move(candidates);
  try_next_candidate(0);
}

void Connector::try_next_candidate(int previous_error) {
  while (next_index_ < candidates_.size()) {
    auto socket = std::make_unique<ConnectedSocket>();
    socket->peer = candidates_[next_index_++];
    socket->descriptor = create_socket(socket->peer);
    if (const int descriptor = socket->descriptor.get(); descriptor >= 0) {
      if (!socket->peer.is_unix()) configure_tcp_socket(descriptor);
      if (::connect(descriptor, socket->peer.get(), socket->peer.size) == 0 ||
          errno == EINPROGRESS) {
        return wait_until_writable(std::move(socket));
      }
    }
    previous_error = errno;
  }
  finish(make_error(StatusCode::kUnavailable, "cannot connect to {}: {}", address_,
                    std::generic_category().message(previous_error)));
}

void Connector::wait_until_writable(std::unique_ptr<ConnectedSocket> socket) {
  const int descriptor = socket->descriptor.get();
  poll_id_ = loop_.get_ring().start_poll(
      descriptor, POLLOUT,
      [weak = weak_from_this(), socket = std::move(socket)](int result, std::uint32_t) mutable {
        const auto self = weak.lock();
        if (!self) return;
        self->poll_id_ = 0;
        int error = -result;
        socklen_t size = sizeof(error);
        if (result >= 0)
          ::getsockopt(socket->descriptor.get(), SOL_SOCKET, SO_ERROR, &error, &size);
        if (error != 0) return self->try_next_candidate(error);
        self->finish(std::move(*socket));
      });
}

void Connector::finish(Result<ConnectedSocket> result) {
  timeout_timer_.stop();
  if (DoneCallback on_done = std::exchange(on_done_, nullptr)) on_done(std::move(result));
}

}  // namespace bulkhead
