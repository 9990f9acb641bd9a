#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "api_client/api_client.h"
#include "csi/identifiers.h"
#include "protocol/volume.pb.h"

namespace bulkhead::csi {

// The API calls of one CSI call, on that call's thread. Errors have the codes of the specification.
class RegionClient {
 public:
  // Reads the file each time, so a replaced token needs no restart.
  static Result<RegionClient> connect(const std::filesystem::path& client_config);

  Result<nlohmann::json> call(const ApiRequest& request);
  std::vector<Result<nlohmann::json>> call_in_parallel(const std::vector<ApiRequest>& requests);
  // Gives each request one short attempt.
  std::vector<Result<nlohmann::json>> probe_in_parallel(const std::vector<ApiRequest>& requests);

  Result<std::vector<std::string>> list_zones();
  Result<nlohmann::json> fetch_volume(const std::string& volume_id);
  // Fails with ABORTED if `volume` has changed since it was fetched. A request that a crashed
  // plugin has left in the network therefore cannot overtake a later call.
  Result<nlohmann::json> change_volume(const nlohmann::json& volume, const std::string& method,
                                       std::string_view suffix, const nlohmann::json& body = {});
  // For a volume that a read has not found. Succeeds once its absence outlives a loss of etcd.
  Status confirm_deletion(const std::string& volume_id);

  Result<nlohmann::json> list_snapshots(const std::string& volume_id);
  Result<nlohmann::json> fetch_snapshot(const SnapshotLocation& snapshot);
  // Returns the existing snapshot of that name, if any. Fails until two servers hold it.
  Result<nlohmann::json> ensure_snapshot(const SnapshotLocation& snapshot);
  // Succeeds if the snapshot or its volume does not exist.
  Status delete_snapshot(const SnapshotLocation& snapshot);

 private:
  explicit RegionClient(std::unique_ptr<ApiClient> api) : api_(std::move(api)) {}

  Result<nlohmann::json> change_snapshots(const std::string& volume_id, const std::string& method,
                                          std::string_view suffix, const nlohmann::json& body = {});

  std::unique_ptr<ApiClient> api_;
};

std::string make_snapshots_target(const std::string& volume_id);

// Takes a refusal for success only if the controller has given `reason`. Any other NOT_FOUND may
// come from an API instance that lacks the zone, and becomes UNAVAILABLE.
Status accept_refusal(const Status& status, pb::Error::Reason reason);

}  // namespace bulkhead::csi
