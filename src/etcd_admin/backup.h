#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "etcd_admin/blocking_etcd.h"
#include "protocol/admin.pb.h"
#include "protocol/controller_record.pb.h"
#include "security/zone_identity.h"

namespace bulkhead {

// The limit of a protobuf message: about six million volumes.
inline constexpr std::size_t kMaxBackupSize = 2 * kGiB - 1;

// Reads the zone's records and settings while the zone runs. They are not of one instant, and need
// not be: after a restore, the controller brings them up to date from the servers.
Result<pb::ZoneBackup> read_backup(BlockingEtcd& etcd);
// Fills an empty etcd, or finishes an interrupted restore of the same backup.
Status restore_backup(BlockingEtcd& etcd, const ZoneIdentity& identity,
                      const pb::ZoneBackup& backup);
// For an etcd that was restored by other means. The next leader rebuilds the records.
Status mark_etcd_restored(BlockingEtcd& etcd);
Result<pb::ZoneEncryption> read_zone_encryption(BlockingEtcd& etcd);

// Writes `backup` atomically. Refuses to replace anything but an empty file or another backup.
Status save_backup(const std::filesystem::path& path, const pb::ZoneBackup& backup);

std::string encode_backup(const pb::ZoneBackup& backup);
Result<pb::ZoneBackup> decode_backup(std::string_view content);

}  // namespace bulkhead
