#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "common/buffer.h"
#include "common/status.h"
#include "security/tls_context.h"
#include "security/tls_credentials.h"

namespace bulkhead {

// One end of a TLS connection, without I/O. It takes ciphertext from the front of an `input`
// buffer, never past the end of the current record, and passes ciphertext to `output`.
class TlsSession {
 public:
  using Output = absl::AnyInvocable<void(std::span<const std::uint8_t>)>;

  static constexpr std::size_t kMaxRecordSize = 16384;

  static OpenSslPtr<SSL_CTX> create_ssl_context();

  TlsSession(const TlsContext& context, Output output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // `address` is the listener's.
  void start_as_server(const std::string& address, bool require_client_certificate);
  // Resumes the last session of `session_key`, if any. The peer's certificate must name
  // `expected_host`, unless that is empty.
  void start_as_client(const std::string& session_key, const std::string& expected_host);

  // Returns whether the handshake is complete.
  Result<bool> continue_handshake(Buffer& input);
  // Returns the count of bytes stored in `plaintext`. It is less than the size of `plaintext` only
  // if the current record has no more, and 0 if more input is needed or the peer has closed.
  Result<std::size_t> decrypt(Buffer& input, std::span<std::uint8_t> plaintext);
  Status encrypt(std::span<const std::uint8_t> plaintext);
  void send_close_notify();

  [[nodiscard]] bool has_buffered_plaintext() const { return SSL_pending(ssl_.get()) > 0; }
  [[nodiscard]] bool is_closed_by_peer() const { return is_closed_by_peer_; }
  [[nodiscard]] bool is_resumed() const { return SSL_session_reused(ssl_.get()) == 1; }
  [[nodiscard]] std::optional<Identity> get_peer_identity() const;
  [[nodiscard]] std::optional<WallTime> get_peer_expiry() const;

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_ciphertext(BIO* bio, char* data, int capacity);
  static int write_ciphertext(BIO* bio, const char* data, int size);
  static int store_session(SSL* ssl, SSL_SESSION* session);
  static SSL_SESSION* find_session(SSL* ssl, const unsigned char* id, int id_size, int* copy);

  Status describe_failure(const char* operation);

  std::shared_ptr<TlsCredentials> credentials_;
  OpenSslPtr<SSL> ssl_;
  Output output_;
  Buffer* input_ = nullptr;  // Set during a call that reads.
  std::string cache_key_;
  bool is_closed_by_peer_ = false;
};

}  // namespace bulkhead
