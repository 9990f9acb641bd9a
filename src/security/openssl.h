#pragma once

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "common/status.h"

namespace bulkhead {

struct OpenSslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_CIPHER* object) const { EVP_CIPHER_free(object); }
  void operator()(EVP_CIPHER_CTX* object) const { EVP_CIPHER_CTX_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(SSL_SESSION* object) const { SSL_SESSION_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
};

template <typename Object>
using OpenSslPtr = std::unique_ptr<Object, OpenSslDeleter>;

// Describes the first error in this thread's OpenSSL error queue, and empties the queue.
std::string take_openssl_error();

Result<OpenSslPtr<X509>> load_certificate(const std::filesystem::path& path);
// All those of a bundle, up to the first invalid one.
Result<std::vector<OpenSslPtr<X509>>> load_certificates(const std::filesystem::path& path);
Result<OpenSslPtr<EVP_PKEY>> load_private_key(const std::filesystem::path& path);
std::string encode_pem(const X509& certificate);
std::string encode_pem(const EVP_PKEY& private_key);

}  // namespace bulkhead
