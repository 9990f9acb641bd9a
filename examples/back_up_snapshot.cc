// Backs up a snapshot, and prints the backup's id. See docs/using/backups.md.
#include <iostream>

#include "backup/requests.h"

namespace {

bulkhead::Result<nlohmann::json> back_up_snapshot(char** arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(config, bulkhead::load_client_config(arguments[1]));
  BULKHEAD_ASSIGN_OR_RETURN(api, bulkhead::ApiClient::create(config, bulkhead::RetryLimits()));
  bulkhead::pb::BackupRequest request;
  request.set_action(bulkhead::pb::BackupRequest::CREATE);
  request.set_volume_id(arguments[3]);
  request.set_snapshot_name(arguments[4]);
  return bulkhead::backup::run_request(
      request, {.url = arguments[5],
                .s3_options = bulkhead::backup::read_s3_environment(),
                .api = api.get(),
                .agent_credentials = bulkhead::backup::list_tls_files(arguments[2])});
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 6) {
    std::cerr << "usage: back_up_snapshot CLIENT_CONFIG AGENT_DIRECTORY VOLUME_ID SNAPSHOT URL\n";
    return 2;
  }
  const bulkhead::Result<nlohmann::json> backup = back_up_snapshot(argv);
  if (!backup.ok()) {
    std::cerr << backup.status() << '\n';
    return 1;
  }
  std::cout << backup->value("id", "") << '\n';
  return 0;
}
