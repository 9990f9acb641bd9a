#include "security/openssl.h"

#include <openssl/err.h>

#include <system_error>

#include "common/check.h"
#include "common/files.h"

namespace bulkhead {
namespace {

// Without this callback, OpenSSL prompts on the terminal for the password of an encrypted key.
int refuse_password(char*, int, int, void*) { return -1; }

template <typename Object>
Result<OpenSslPtr<Object>> decode_pem(const std::string& text,
                                      Object* (*read)(BIO*, Object**, pem_password_cb*, void*),
                                      const std::filesystem::path& path, const char* description) {
  const OpenSslPtr<BIO> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  OpenSslPtr<Object> object(read(input.get(), nullptr, refuse_password, nullptr));
  if (object) return object;
  return make_error(StatusCode::kInvalidArgument, "{} is not {} in PEM format: {}", path.string(),
                    description, take_openssl_error());
}

std::string get_content(BIO& memory) {
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(&memory, &data));
  return {data, size};
}

}  // namespace

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

Result<OpenSslPtr<X509>> load_certificate(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(text, read_file(path));
  return decode_pem(text, PEM_read_bio_X509, path, "a certificate");
}

Result<std::vector<OpenSslPtr<X509>>> load_certificates(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(text, read_file(path));
  const OpenSslPtr<BIO> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  std::vector<OpenSslPtr<X509>> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_password, nullptr)) {
    certificates.emplace_back(certificate);
  }
  ERR_clear_error();  // The end of the input is reported as an error.
  return certificates;
}

Result<OpenSslPtr<EVP_PKEY>> load_private_key(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(text, read_secret_file(path));
  return decode_pem(text, PEM_read_bio_PrivateKey, path, "an unencrypted private key");
}

std::string encode_pem(const X509& certificate) {
  const OpenSslPtr<BIO> output(BIO_new(BIO_s_mem()));
  BULKHEAD_CHECK(PEM_write_bio_X509(output.get(), &certificate) == 1);
  return get_content(*output);
}

std::string encode_pem(const EVP_PKEY& private_key) {
  const OpenSslPtr<BIO> output(BIO_new(BIO_s_mem()));
  BULKHEAD_CHECK(PEM_write_bio_PrivateKey(output.get(), &private_key, nullptr, nullptr, 0, nullptr,
                                          nullptr) == 1);
  return get_content(*output);
}

}  // namespace bulkhead
