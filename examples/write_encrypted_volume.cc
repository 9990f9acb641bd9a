// Attaches an encrypted volume, writes a text at its start, and detaches it. See
// docs/using/client-library.md.
#include <iostream>

#include "api_client/api_client.h"
#include "client/blocking_volume.h"
#include "encryption/sealing.h"

namespace {

bulkhead::Status write_text(const char* config_path, const std::filesystem::path& tls_directory,
                            const char* volume_id, std::string_view text) {
  BULKHEAD_ASSIGN_OR_RETURN(config, bulkhead::load_client_config(config_path));
  BULKHEAD_ASSIGN_OR_RETURN(api, bulkhead::ApiClient::create(config, bulkhead::RetryLimits()));
  const std::string target = "/v1/volumes/" + bulkhead::encode_url_component(volume_id);
  const bulkhead::SealingKey key;
  BULKHEAD_ASSIGN_OR_RETURN(
      attachment, api->call({"POST",
                             target + "/attach",
                             {{"host", "example"}, {"public_key", key.format_public_key()}}}));
  const bulkhead::TlsFiles credentials{.ca = tls_directory / "ca.pem",
                                       .certificate = tls_directory / "certificate.pem",
                                       .key = tls_directory / "key.pem"};
  BULKHEAD_ASSIGN_OR_RETURN(volume,
                            bulkhead::BlockingVolume::open(attachment.dump(), credentials, &key));
  BULKHEAD_RETURN_IF_ERROR(
      volume->write(0, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()}));
  volume.reset();
  return api->call({"POST", target + "/detach", {{"host", "example"}}}).status();
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) {
    std::cerr << "usage: write_encrypted_volume CLIENT_CONFIG TLS_DIRECTORY VOLUME_ID TEXT\n";
    return 2;
  }
  const bulkhead::Status status = write_text(argv[1], argv[2], argv[3], argv[4]);
  if (status.ok()) return 0;
  std::cerr << status << '\n';
  return 1;
}
