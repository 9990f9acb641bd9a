// Attaches a volume through the API, and prints the attachment. See docs/using/client-library.md.
#include <iostream>

#include "api_client/api_client.h"

namespace {

bulkhead::Result<nlohmann::json> attach_volume(const char* config_path, const char* volume_id) {
  BULKHEAD_ASSIGN_OR_RETURN(config, bulkhead::load_client_config(config_path));
  BULKHEAD_ASSIGN_OR_RETURN(api, bulkhead::ApiClient::create(config, bulkhead::RetryLimits()));
  const std::string target = "/v1/volumes/" + bulkhead::encode_url_component(volume_id);
  BULKHEAD_ASSIGN_OR_RETURN(volume, api->call({"GET", target}));
  // With the revision, a request that is delayed cannot undo a later detach.
  const std::string query = "?revision=" + volume.at("revision").get<std::string>();
  return api->call({"POST", target + "/attach" + query, {{"host", "example"}}});
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: attach_volume CLIENT_CONFIG VOLUME_ID\n";
    return 2;
  }
  const bulkhead::Result<nlohmann::json> attachment = attach_volume(argv[1], argv[2]);
  if (!attachment.ok()) {
    std::cerr << attachment.status() << '\n';
    return 1;
  }
  std::cout << *attachment << '\n';
  return 0;
}
