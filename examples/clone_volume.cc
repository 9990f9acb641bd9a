// Takes a snapshot of a volume, clones it, and prints the clone's id. See
// docs/using/client-library.md.
#include <iostream>

#include "api_client/api_client.h"

namespace {

// The snapshot and the clone are both called `name`.
bulkhead::Result<std::string> clone_volume(const char* config_path, const char* volume_id,
                                           const char* name) {
  BULKHEAD_ASSIGN_OR_RETURN(config, bulkhead::load_client_config(config_path));
  BULKHEAD_ASSIGN_OR_RETURN(api, bulkhead::ApiClient::create(config, bulkhead::RetryLimits()));
  const std::string target = "/v1/volumes/" + bulkhead::encode_url_component(volume_id);
  BULKHEAD_ASSIGN_OR_RETURN(volume, api->call({"GET", target}));
  BULKHEAD_ASSIGN_OR_RETURN(snapshot, api->call({"POST", target + "/snapshots", {{"name", name}}}));
  const nlohmann::json request{{"name", name},
                               {"size_bytes", snapshot.at("size_bytes")},
                               {"source", {{"volume_id", volume.at("id")}, {"snapshot", name}}}};
  const std::string zone = volume.at("zone");
  BULKHEAD_ASSIGN_OR_RETURN(
      clone, api->call({"POST", bulkhead::make_zone_target(zone, "/volumes"), request}));
  return clone.at("id").get<std::string>();
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: clone_volume CLIENT_CONFIG VOLUME_ID NAME\n";
    return 2;
  }
  const bulkhead::Result<std::string> clone_id = clone_volume(argv[1], argv[2], argv[3]);
  if (!clone_id.ok()) {
    std::cerr << clone_id.status() << '\n';
    return 1;
  }
  std::cout << *clone_id << '\n';
  return 0;
}
