#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "api_client/api_client.h"
#include "csi/identifiers.h"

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

  Result<nlohmann::json> list_snapshots(const std::string& volume_id);
  Result<nlohmann::json> fetch_snapshot(const SnapshotLocation& snapshot);
  // Returns the existing snapshot of that name, if any. Fails while the snapshot is pending.
  Result<nlohmann::json> ensure_snapshot(const SnapshotLocation& snapshot);
  // Succeeds if the snapshot or its volume does not exist.
  Status delete_snapshot(const SnapshotLocation& snapshot);

 private:
  explicit RegionClient(std::unique_ptr<ApiClient> api) : api_(std::move(api)) {}

  std::unique_ptr<ApiClient> api_;
};

std::string make_snapshots_target(const std::string& volume_id);
bool is_pending_snapshot(const nlohmann::json& snapshot);

// For a deletion, to which a missing object is a success.
inline Status ignore_not_found(const Status& status) {
  return absl::IsNotFound(status) ? Status() : status;
}

}  // namespace bulkhead::csi
