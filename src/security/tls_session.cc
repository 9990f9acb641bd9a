#include "security/tls_session.h"

#include <openssl/err.h>

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "common/types.h"
#include "security/certificate.h"
#include "security/gcm_provider.h"

namespace bulkhead {
namespace {

// Bounds what an unauthenticated peer can make this process buffer.
constexpr long kMaxCertificateChainSize = 32 * kKiB;
constexpr long kSessionLifetimeSeconds = 7L * 24 * 3600;

std::string make_session_key(const unsigned char* id, std::size_t size) {
  return {reinterpret_cast<const char*>(id), size};
}

// Resumption skips certificate verification, so a session must not outlast the certificate.
OpenSslPtr<SSL_SESSION> discard_if_expired(OpenSslPtr<SSL_SESSION> session) {
  const X509* peer = session ? SSL_SESSION_get0_peer(session.get()) : nullptr;
  if (peer != nullptr && X509_cmp_current_time(X509_get0_notAfter(peer)) <= 0) return nullptr;
  return session;
}

}  // namespace

OpenSslPtr<SSL_CTX> TlsSession::create_ssl_context() {
  OpenSslPtr<SSL_CTX> result(SSL_CTX_new_ex(nullptr, get_fast_gcm_query(), TLS_method()));
  SSL_CTX* context = result.get();
  // etcd 3.4 stops at TLS 1.2. Two Bulkhead processes negotiate 1.3.
  BULKHEAD_CHECK(context != nullptr &&
                     SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1 &&
                     SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20") == 1 &&
                     SSL_CTX_set_ciphersuites(context,
                                              "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:"
                                              "TLS_CHACHA20_POLY1305_SHA256") == 1,
                 "{}", take_openssl_error());
  // A system default may put P-384 first, which OpenSSL 3.0 computes many times more slowly.
  BULKHEAD_CHECK(SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384") == 1, "{}",
                 take_openssl_error());
  // Sessions stay in memory, because resuming from a stateless ticket decodes the client's
  // certificate again (journal/transport-security.md).
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateChainSize);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_BOTH | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_set_num_tickets(context, 1);
  SSL_CTX_set_timeout(context, kSessionLifetimeSeconds);
  SSL_CTX_sess_set_new_cb(context, store_session);
  SSL_CTX_sess_set_get_cb(context, find_session);
  return result;
}

TlsSession::TlsSession(const TlsContext& context, Output output)
    : credentials_(context.get_credentials()),
      ssl_(SSL_new(credentials_->context.get())),
      output_(std::move(output)) {
  BIO* bio = BIO_new(get_bio_method());
  BULKHEAD_CHECK(ssl_ && bio != nullptr, "{}", take_openssl_error());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
}

TlsSession::~TlsSession() {
  // Otherwise OpenSSL invalidates the session of a broken connection, the very one to resume.
  SSL_set_shutdown(ssl_.get(), SSL_SENT_SHUTDOWN | SSL_RECEIVED_SHUTDOWN);
}

void TlsSession::start_as_server(const std::string& address, bool require_client_certificate) {
  cache_key_ = address;
  SSL_set_accept_state(ssl_.get());
  const int mode = require_client_certificate ? SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT
                                              : SSL_VERIFY_NONE;
  SSL_set_verify(ssl_.get(), mode, nullptr);
  // A session without a client certificate must not resume on a listener that requires one.
  const auto session_class = static_cast<unsigned char>(mode);
  SSL_set_session_id_context(ssl_.get(), &session_class, sizeof(session_class));
}

void TlsSession::start_as_client(const std::string& session_key, const std::string& expected_host) {
  SSL* ssl = ssl_.get();
  SSL_set_connect_state(ssl);
  SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
  X509_VERIFY_PARAM* parameters = SSL_get0_param(ssl);
  if (!expected_host.empty() &&
      X509_VERIFY_PARAM_set1_ip_asc(parameters, expected_host.c_str()) != 1) {
    SSL_set_hostflags(ssl, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
    BULKHEAD_CHECK(SSL_set1_host(ssl, expected_host.c_str()) == 1, "host={:?}", expected_host);
    SSL_set_tlsext_host_name(ssl, expected_host.c_str());
  }
  cache_key_ = session_key + " " + expected_host;
  const auto session = discard_if_expired(credentials_->client_sessions.copy_session(cache_key_));
  if (session) SSL_set_session(ssl, session.get());
}

Result<bool> TlsSession::continue_handshake(Buffer& input) {
  ERR_clear_error();
  input_ = &input;
  const int result = SSL_do_handshake(ssl_.get());
  input_ = nullptr;
  if (result == 1) return true;
  // A new ticket would replace the session that the peer's other connections are resuming.
  if (is_resumed()) SSL_set_num_tickets(ssl_.get(), 0);
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return false;
  return describe_failure("handshake");
}

Result<std::size_t> TlsSession::decrypt(Buffer& input, std::span<std::uint8_t> plaintext) {
  if (input.empty() && !has_buffered_plaintext()) return 0;
  if (ERR_peek_error() != 0) ERR_clear_error();
  std::size_t size = 0;
  input_ = &input;
  const int result = SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size);
  input_ = nullptr;
  if (result == 1) return size;
  const int error = SSL_get_error(ssl_.get(), result);
  is_closed_by_peer_ = error == SSL_ERROR_ZERO_RETURN;
  if (is_closed_by_peer_ || error == SSL_ERROR_WANT_READ) return 0;
  return describe_failure("connection");
}

Status TlsSession::encrypt(std::span<const std::uint8_t> plaintext) {
  std::size_t size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) == 1) return {};
  return describe_failure("encryption");
}

void TlsSession::send_close_notify() {
  if (SSL_shutdown(ssl_.get()) < 0) ERR_clear_error();
}

std::optional<Identity> TlsSession::get_peer_identity() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  return certificate != nullptr ? read_identity(*certificate) : std::nullopt;
}

std::optional<WallTime> TlsSession::get_peer_expiry() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  return certificate != nullptr ? read_expiry(*certificate) : std::nullopt;
}

Status TlsSession::describe_failure(const char* operation) {
  std::string reason = take_openssl_error();
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    reason += fmt::format(" ({})", X509_verify_cert_error_string(result));
  }
  return make_error(StatusCode::kUnauthenticated, "TLS {} failed: {}", operation, reason);
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    BIO_meth_set_read(method, read_ciphertext);
    BIO_meth_set_write(method, write_ciphertext);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

int TlsSession::read_ciphertext(BIO* bio, char* data, int capacity) {
  Buffer* input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  if (input == nullptr || input->empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t size = std::min<std::size_t>(capacity, input->size());
  std::memcpy(data, input->data(), size);
  input->remove_prefix(size);
  return static_cast<int>(size);
}

int TlsSession::write_ciphertext(BIO* bio, const char* data, int size) {
  static_cast<TlsSession*>(BIO_get_data(bio))
      ->output_({reinterpret_cast<const std::uint8_t*>(data), static_cast<std::size_t>(size)});
  return size;
}

int TlsSession::store_session(SSL* ssl, SSL_SESSION* session) {
  const auto& self = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  OpenSslPtr<SSL_SESSION> owned_session(session);
  if (SSL_is_server(ssl) == 1) {
    unsigned int id_size = 0;
    const unsigned char* id = SSL_SESSION_get_id(session, &id_size);
    const std::string key = make_session_key(id, id_size);
    // A client keeps one session for each address, and none across its restart. Each of its
    // earlier ones would waste 11 KiB here.
    const std::optional<Identity> peer = self.get_peer_identity();
    const std::string owner = peer ? self.cache_key_ + " " + format_identity(*peer) : key;
    self.credentials_->server_sessions.insert_session(key, owner, std::move(owned_session));
  } else {
    self.credentials_->client_sessions.insert_session(self.cache_key_, self.cache_key_,
                                                      std::move(owned_session));
  }
  return 1;  // The reference was taken.
}

SSL_SESSION* TlsSession::find_session(SSL* ssl, const unsigned char* id, int id_size, int* copy) {
  const auto& self = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  *copy = 0;  // The reference passes to OpenSSL.
  return discard_if_expired(
             self.credentials_->server_sessions.copy_session(make_session_key(id, id_size)))
      .release();
}

}  // namespace bulkhead
