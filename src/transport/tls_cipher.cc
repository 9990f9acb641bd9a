#include "security/tls_session.h"
#include "transport/stream_cipher.h"

namespace bulkhead {
namespace {

class TlsCipher final : public StreamCipher {
 public:
  TlsCipher(const TlsContext& tls, Options options)
      : zone_(tls.get_identity().value_or(Identity()).zone),
        session_(tls, std::move(options.on_ciphertext)) {
    if (options.is_initiator) {
      session_.start_as_client(options.address, /*expected_host=*/"");
    } else {
      session_.start_as_server(options.address, /*require_client_certificate=*/true);
    }
  }

  Result<bool> continue_handshake(Buffer& input) override {
    BULKHEAD_ASSIGN_OR_RETURN(is_complete, session_.continue_handshake(input));
    if (!is_complete) return false;
    const std::optional<Identity> peer = session_.get_peer_identity();
    // The relay has a valid certificate too, as an agent.
    if (!peer || peer->role != Role::kServer || peer->zone != zone_) {
      return make_error(StatusCode::kUnauthenticated,
                        "the peer proved {} instead of a server of zone {}",
                        peer ? format_identity(*peer) : "no identity", zone_);
    }
    peer_ = *peer;
    return true;
  }

  Result<std::size_t> decrypt(Buffer& input, std::span<std::uint8_t> plaintext) override {
    Result<std::size_t> size = session_.decrypt(input, plaintext);
    if (session_.is_closed_by_peer()) return absl::UnavailableError("the peer closed the stream");
    return size;
  }

  Status encrypt(std::span<const std::uint8_t> plaintext) override {
    return session_.encrypt(plaintext);
  }

  [[nodiscard]] const Identity& get_peer() const override { return peer_; }

 private:
  std::string zone_;
  TlsSession session_;
  Identity peer_;
};

}  // namespace

CipherFactory create_tls_cipher_factory(std::shared_ptr<TlsContext> tls) {
  return [tls = std::move(tls)](StreamCipher::Options options) {
    return std::make_unique<TlsCipher>(*tls, std::move(options));
  };
}

}  // namespace bulkhead
