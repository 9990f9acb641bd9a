#include "etcd_admin/migration.h"

#include <thread>

#include "controller/state/etcd_keys.h"
#include "coordination/feature_level_monitor.h"
#include "coordination/leader_election.h"
#include "protocol/placement.pb.h"

namespace bulkhead {
namespace {

// A standby would have replaced a leader that has been silent for this long.
constexpr Duration kLeaderSilence = LeaderElection::kTakeoverDelay * 2;

// The entry of a missing key has the revision 0.
Result<Etcd::Entry> read_entry(BlockingEtcd& etcd, const std::string& key) {
  BULKHEAD_ASSIGN_OR_RETURN(reply, etcd.read_range({.start_key = key}));
  return reply.entries.empty() ? Etcd::Entry{.key = key} : reply.entries[0];
}

// The conditions hold until a leader renews its key, or another one is elected.
Result<std::vector<Etcd::Condition>> read_leader_conditions(BlockingEtcd& etcd) {
  std::vector<Etcd::Condition> conditions;
  for (const std::string prefix : {kControllerElectionPrefix, kPlacementElectionPrefix}) {
    BULKHEAD_ASSIGN_OR_RETURN(leader, read_entry(etcd, prefix + "leader"));
    conditions.push_back({leader.key, leader.mod_revision});
  }
  return conditions;
}

}  // namespace

Result<std::vector<Etcd::Operation>> plan_migration(BlockingEtcd& etcd,
                                                    const ZoneIdentity& identity,
                                                    FeatureLevel level) {
  std::vector<Etcd::Operation> operations;
  BULKHEAD_ASSIGN_OR_RETURN(identity_entry, read_entry(etcd, kZoneIdentityKey));
  if (identity_entry.mod_revision == 0) {
    operations.push_back({kZoneIdentityKey, to_wire_identity(identity).SerializeAsString()});
  } else {
    pb::ZoneIdentity stored;
    if (!stored.ParseFromString(identity_entry.value))
      return make_malformed_key_error(kZoneIdentityKey);
    BULKHEAD_RETURN_IF_ERROR(
        check_zone_identity("etcd's content", stored, to_wire_identity(identity)));
  }
  // A placement service of 0.2.0 reads no other level than that of its own record.
  BULKHEAD_ASSIGN_OR_RETURN(placement_entry, read_entry(etcd, kPlacementRecordKey));
  pb::PlacementRecord record;
  if (!record.ParseFromString(placement_entry.value))
    return make_malformed_key_error(kPlacementRecordKey);
  if (record.format_version() < to_number(level)) {
    record.set_format_version(to_number(level));
    operations.push_back({kPlacementRecordKey, record.SerializeAsString()});
  }
  operations.push_back({kFormatKey, format_feature_level(level)});
  return operations;
}

Result<std::optional<MigrationResult>> migrate_zone(BlockingEtcd& etcd,
                                                    const ZoneIdentity& identity) {
  BULKHEAD_ASSIGN_OR_RETURN(format, read_entry(etcd, kFormatKey));
  if (format.mod_revision == 0) return std::nullopt;
  BULKHEAD_ASSIGN_OR_RETURN(old_level, parse_format(format.value));
  if (old_level >= kOldestFeatureLevel) return MigrationResult{old_level, old_level};

  BULKHEAD_ASSIGN_OR_RETURN(conditions, read_leader_conditions(etcd));
  std::this_thread::sleep_for(kLeaderSilence);
  conditions.push_back({kFormatKey, format.mod_revision});
  // After a restore, the stored level says nothing about the servers, which may still run 0.4.0.
  BULKHEAD_ASSIGN_OR_RETURN(rebuild, read_entry(etcd, kRebuildKey));
  const FeatureLevel level = rebuild.mod_revision != 0 ? kOldestFeatureLevel : kNewestFeatureLevel;
  BULKHEAD_ASSIGN_OR_RETURN(operations, plan_migration(etcd, identity, level));
  const Status status = etcd.commit({std::move(conditions), std::move(operations)}).status();
  if (absl::IsAborted(status)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "a controller or a placement service of zone {} is running\nStop the agents "
                      "and all daemons of the zone except etcd, and repeat this command.",
                      etcd.get_zone());
  }
  BULKHEAD_RETURN_IF_ERROR(status);
  return MigrationResult{old_level, level};
}

}  // namespace bulkhead
