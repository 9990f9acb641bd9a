#pragma once

// Raises the feature level of a stopped zone of 0.2.0 or 0.3.0, which this program refuses to
// serve. See docs/operating/upgrading.md.

#include "etcd_admin/blocking_etcd.h"
#include "protocol/feature_level.h"
#include "security/zone_identity.h"

namespace bulkhead {

struct MigrationResult {
  FeatureLevel old_level;
  FeatureLevel new_level;
};

// Changes nothing unless the zone's level is below kOldestFeatureLevel. Fails while a controller or
// a placement service leads the zone. The result is empty if etcd has no records.
Result<std::optional<MigrationResult>> migrate_zone(BlockingEtcd& etcd,
                                                    const ZoneIdentity& identity);

// The writes that give the records in etcd the level `level`. Fails if the records belong to
// another zone.
Result<std::vector<Etcd::Operation>> plan_migration(BlockingEtcd& etcd,
                                                    const ZoneIdentity& identity,
                                                    FeatureLevel level);

}  // namespace bulkhead
