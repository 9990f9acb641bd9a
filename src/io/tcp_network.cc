#include "io/tcp_network.h"

#include "common/check.h"
#include "io/address_cache.h"
#include "io/frame_connection.h"
#include "io/socket.h"

namespace bulkhead {
namespace {

class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, std::shared_ptr<TlsContext> tls, Encryption encryption)
      : loop_(loop), tls_(std::move(tls)), encryption_(encryption) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptCallback on_accept) override {
    return listen_for_frame_connections(loop_, {.address = address, .tls = tls_}, encryption_,
                                        std::move(on_accept));
  }

  std::unique_ptr<Connection> connect(const ConnectOptions& options) override {
    SocketStreamHandle stream(loop_);
    stream->connect({.address = options.address,
                     .tls = tls_,
                     .verify_host = false,
                     .role = options.role,
                     .zone = options.zone,
                     .timeout = options.timeout,
                     .sends_fin_on_exit = options.role == Role::kController,
                     .session_key = options.session_key});
    return std::make_unique<FrameConnection>(loop_, std::move(stream), encryption_);
  }

  void prefetch_address(const std::string& address) override { prefetch_host_address(address); }

  [[nodiscard]] bool is_retransmission_prompt() const override {
    return can_limit_retransmission_timeout();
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
