#include "security/tls_context.h"

#include "security/certificate.h"
#include "security/tls_session.h"

namespace bulkhead {
namespace {

Status load_own_certificate(const TlsFiles& files, TlsCredentials& credentials) {
  SSL_CTX* context = credentials.context.get();
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) != 1) {
    return make_error(StatusCode::kInvalidArgument, "cannot load the certificate {}: {}",
                      files.certificate.string(), take_openssl_error());
  }
  const X509* certificate = SSL_CTX_get0_certificate(context);
  const std::optional<WallTime> expiry = read_expiry(*certificate);
  if (!expiry || X509_cmp_current_time(X509_get0_notAfter(certificate)) <= 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the certificate {} has expired; issue a new one",
                      files.certificate.string());
  }
  credentials.expires_at = *expiry;
  credentials.identity = read_identity(*certificate);
  BULKHEAD_ASSIGN_OR_RETURN(key, load_private_key(files.key));
  if (SSL_CTX_use_PrivateKey(context, key.get()) != 1 || SSL_CTX_check_private_key(context) != 1) {
    return make_error(StatusCode::kInvalidArgument, "{} is not the key of {}: {}",
                      files.key.string(), files.certificate.string(), take_openssl_error());
  }
  return {};
}

Result<std::shared_ptr<TlsCredentials>> load_credentials(const TlsFiles& files) {
  auto credentials = std::make_shared<TlsCredentials>();
  credentials->context = TlsSession::create_ssl_context();
  if (SSL_CTX_load_verify_file(credentials->context.get(), files.ca.c_str()) != 1) {
    return make_error(StatusCode::kInvalidArgument, "cannot load the CA file {}: {}",
                      files.ca.string(), take_openssl_error());
  }
  if (!files.certificate.empty()) {
    BULKHEAD_RETURN_IF_ERROR(load_own_certificate(files, *credentials));
  }
  return credentials;
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::load(const TlsFiles& files, Reloading reloading) {
  auto context = std::make_shared<TlsContext>();
  context->files_ = files;
  context->reloading_ = reloading;
  context->write_times_ = context->read_write_times();
  BULKHEAD_ASSIGN_OR_RETURN(credentials, load_credentials(files));
  context->credentials_ = std::move(credentials);
  return context;
}

TlsContext::WriteTimes TlsContext::read_write_times() const {
  std::error_code error;  // A missing file has the least time.
  return {std::filesystem::last_write_time(files_.ca, error),
          std::filesystem::last_write_time(files_.certificate, error),
          std::filesystem::last_write_time(files_.key, error)};
}

Status TlsContext::reload() const {
  const WriteTimes write_times = read_write_times();
  BULKHEAD_ASSIGN_OR_RETURN(credentials, load_credentials(files_));
  const std::lock_guard lock(mutex_);
  const std::optional<Identity>& previous = credentials_->identity;
  const std::optional<Identity>& next = credentials->identity;
  if (previous && (!next || next->role != previous->role || next->zone != previous->zone)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the certificate {} does not have the role and zone of {}",
                      files_.certificate.string(), format_identity(*previous));
  }
  credentials_ = std::move(credentials);
  write_times_ = write_times;
  return {};
}

std::optional<Identity> TlsContext::get_identity() const { return get_credentials()->identity; }

WallTime TlsContext::get_expiry() const { return get_credentials()->expires_at; }

std::shared_ptr<TlsCredentials> TlsContext::get_credentials() const {
  std::unique_lock lock(mutex_);
  if (reloading_ == Reloading::kOnChange && read_write_times() != write_times_) {
    lock.unlock();
    reload().IgnoreError();  // The files may be half replaced, so the next call tries again.
    lock.lock();
  }
  return credentials_;
}

}  // namespace bulkhead
