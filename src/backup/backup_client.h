#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "api_client/api_client.h"
#include "backup/creation.h"
#include "encryption/sealing.h"
#include "security/pki.h"

namespace bulkhead::backup {

struct RestoreTarget {
  std::string zone;
  std::string name;
  std::string tenant;  // Empty for the tenant of the backup.
  // If it is absent, the volume has the layout of the backup's source.
  std::optional<std::uint64_t> segment_size;
  bool requires_encryption = false;  // A backup of an encrypted volume stays encrypted anyway.
};

struct RestoreResult {
  nlohmann::json volume;  // The API's Volume object.
  std::uint64_t downloaded_bytes = 0;
  bool is_resumed = false;
};

// Moves data between a region and a store. The API authorizes each step, and the data passes only
// through this process.
class BackupClient {
 public:
  // `credentials` are those of an agent. A create or restore has no second effect if an earlier one
  // had the same `request_id`, unless that is empty.
  BackupClient(ApiClient& api, TlsFiles credentials, TransferOptions transfer = {},
               std::string request_id = "", std::string schedule_id = "")
      : api_(api),
        credentials_(std::move(credentials)),
        transfer_(std::move(transfer)),
        request_id_(std::move(request_id)),
        schedule_id_(std::move(schedule_id)) {}

  // With `is_full`, the backup shares no data with an earlier one. With `expected_content_id`, it
  // fails if the name belongs to another snapshot.
  Result<CreateResult> back_up_snapshot(ObjectStore& store, const std::string& volume_id,
                                        const std::string& snapshot_name, bool is_full = false,
                                        const std::string& expected_content_id = "");
  // Backs up each snapshot of the group that the named one is part of.
  Result<std::vector<CreateResult>> back_up_group(ObjectStore& store, const std::string& volume_id,
                                                  const std::string& snapshot_name,
                                                  bool is_full = false,
                                                  const std::string& expected_content_id = "");
  // Creates the volume, or resumes its interrupted restore from the same backup. Nobody else can
  // attach it until its data is verified.
  Result<RestoreResult> restore_volume(const Backup& backup, const RestoreTarget& target);
  // Likewise, and none can be attached until the data of all is verified.
  struct Restore {
    const Backup* backup = nullptr;
    RestoreTarget target;
  };
  Result<std::vector<RestoreResult>> restore_volumes(const std::vector<Restore>& restores);

 private:
  Result<RestoreResult> prepare_volume(const Backup& backup, const RestoreTarget& target);
  // Leaves the volume attached to `holder`.
  Status fill_volume(const Backup& backup, const nlohmann::json& holder, RestoreResult& result);
  Result<nlohmann::json> complete_restore(const std::string& volume_id,
                                          const nlohmann::json& holder);

  ApiClient& api_;
  TlsFiles credentials_;
  TransferOptions transfer_;
  std::string request_id_;
  std::string schedule_id_;  // See BackupSource.
  SealingKey sealing_key_;   // For the restore of plaintext into an encrypted volume.
};

}  // namespace bulkhead::backup
