#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"
#include "coordination/shared_keys.h"
#include "io/etcd.h"
#include "protocol/controller_record.pb.h"
#include "protocol/feature_level.h"
#include "protocol/volume.pb.h"
#include "security/zone_identity.h"

namespace bulkhead {

inline constexpr char kControllerElectionPrefix[] = "election/controller/";
inline constexpr char kControllerPrefix[] = "controller/";
// The format key starts with this while a backup is being restored.
inline constexpr char kRestoringFormat[] = "restoring ";
// While it exists, etcd may lack committed changes, and the leader collects them from the nodes.
inline constexpr char kRebuildKey[] = "controller/rebuild";
// Its value if only the unconfirmed volumes are in doubt. An unknown value puts all in doubt.
inline constexpr char kResumedRebuild[] = "resumed";
// Its value starts with this if an operator asked for the rebuild. A ControlRebuild follows.
inline constexpr char kRequestedRebuild[] = "requested ";
// Exists from a rebuild until an operator declares that all servers have reported.
inline constexpr char kUnacceptedKey[] = "controller/unaccepted";
// A Raft index from before the key's own write. Only a leader that has detected a restore sets it.
inline constexpr char kRestoredIndexKey[] = "controller/restored-raft-index";
inline constexpr char kZoneIdentityKey[] = "controller/zone";
inline constexpr char kDefaultLayoutKey[] = "controller/default-layout";
inline constexpr char kEncryptionKey[] = "controller/encryption";
// In milliseconds, or 0. A restore deletes it, so that none renews a withdrawn statement.
inline constexpr char kWitnessTimeoutKey[] = "controller/witness-timeout";
inline constexpr char kWriteSlotPrefix[] = "controller/slots/";
inline constexpr char kRevocationPrefix[] = "revocations/";
inline constexpr char kSchedulePrefix[] = "schedules/";
// A random number that is part of the schedules' marks on snapshots and backups. A restore
// deletes it, so that a deleted schedule that it brings back deletes nothing from before.
inline constexpr char kScheduleSaltKey[] = "schedule-salt";
inline constexpr char kScheduleRootPrefix[] = "schedule";  // Of both.
inline constexpr char kVolumePrefix[] = "volumes/";
inline constexpr char kDeferredPrefix[] = "deferred/";  // See DeferredWriter.

std::string get_node_key(NodeId id);
std::string get_volume_key(VolumeId id);
std::optional<VolumeId> parse_volume_key(std::string_view key);
// The key of the ChangeBatch of a write slot's last transaction.
std::string get_changes_key(const std::string& slot_key);

// Key prefixes that together cover all volumes. etcd 3.4 walks a whole range for each page of it,
// so a large zone is read as many small ranges; ids are random, which keeps them even.
std::vector<std::string> list_volume_partitions();

// Puts every record in doubt, and deletes what a restore must not bring back.
std::vector<Etcd::Operation> list_restore_mark_operations();

// Fails unless this release can read an etcd whose kFormatKey has `value`.
Result<FeatureLevel> parse_format(const std::string& value);
pb::ZoneIdentity to_wire_identity(const ZoneIdentity& identity);
// `subject` names the disk, backup or etcd that has the identity `actual`.
Status check_zone_identity(std::string_view subject, const pb::ZoneIdentity& actual,
                           const pb::ZoneIdentity& expected);
Result<std::vector<pb::VolumeRecord>> parse_deferred_batch(const std::string& key,
                                                           const std::string& value);
Status make_malformed_key_error(const std::string& key);

}  // namespace bulkhead
