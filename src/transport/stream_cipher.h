#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "common/buffer.h"
#include "common/status.h"
#include "security/tls_context.h"

namespace bulkhead {

// Authenticates and encrypts a byte stream between two servers of a zone, without I/O. The methods
// are those of TlsSession. The simulator has its own, because TLS is not deterministic.
class StreamCipher {
 public:
  struct Options {
    bool is_initiator = false;
    // Of the accepting node. It names the TLS session, which the direct link shares.
    std::string address;
    absl::AnyInvocable<void(std::span<const std::uint8_t>)> on_ciphertext;
  };

  virtual ~StreamCipher() = default;

  // Returns whether the peer has proved that it is a server of the zone.
  virtual Result<bool> continue_handshake(Buffer& input) = 0;
  // Returns the count of bytes stored in `plaintext`, which is 0 only if `input` is used up.
  virtual Result<std::size_t> decrypt(Buffer& input, std::span<std::uint8_t> plaintext) = 0;
  virtual Status encrypt(std::span<const std::uint8_t> plaintext) = 0;
  // Valid after the handshake.
  [[nodiscard]] virtual const Identity& get_peer() const = 0;
};

using CipherFactory = std::function<std::unique_ptr<StreamCipher>(StreamCipher::Options)>;

// `tls` must have a server's identity.
CipherFactory create_tls_cipher_factory(std::shared_ptr<TlsContext> tls);

}  // namespace bulkhead
