#include "io/tcp_network.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "io/frame_connection.h"

namespace bulkhead {
namespace {

bool is_admissible(const std::optional<Identity>& peer, const Identity& local) {
  return peer && (is_regional(peer->role) || peer->zone == local.zone);
}

class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, std::shared_ptr<TlsContext> tls, Encryption encryption)
      : loop_(loop), tls_(std::move(tls)), encryption_(encryption) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptCallback on_accept) override {
    const std::optional<Identity> local = tls_->get_identity();
    if (!local) {
      return make_error(StatusCode::kFailedPrecondition,
                        "cannot listen on {} without a Bulkhead certificate", address);
    }
    return listen_for_socket_streams(
        loop_, {.address = address, .tls = tls_},
        [&loop = loop_, encryption = encryption_, local = *local,
         on_accept = std::move(on_accept)](SocketStreamHandle stream) mutable {
          const std::optional<Identity>& peer = stream->get_peer_identity();
          if (!is_admissible(peer, local)) {
            return spdlog::warn("refused {}, which proved {}", stream->get_peer_address(),
                                peer ? format_identity(*peer) : "no identity");
          }
          auto connection = std::make_unique<FrameConnection>(loop, std::move(stream), encryption);
          connection->send_hello();
          on_accept(std::move(connection));
        });
  }

  std::unique_ptr<Connection> connect(const ConnectOptions& options) override {
    SocketStreamHandle stream(loop_);
    stream->connect({.address = options.address,
                     .tls = tls_,
                     .verify_host = false,
                     .role = options.role,
                     .zone = options.zone,
                     .timeout = options.timeout});
    return std::make_unique<FrameConnection>(loop_, std::move(stream), encryption_);
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<TlsContext> tls_;
  Encryption encryption_;
};

}  // namespace

std::unique_ptr<Network> create_tcp_network(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                            Encryption encryption) {
  BULKHEAD_CHECK(tls != nullptr);
  return std::make_unique<TcpNetwork>(loop, std::move(tls), encryption);
}

}  // namespace bulkhead
