#pragma once

#include <string>

#include "common/status.h"
#include "protocol/admin.pb.h"
#include "protocol/controller_record.pb.h"

namespace bulkhead {

// What the steps of a live migration do to an attached volume's record
// (docs/using/live-migration.md).

bool is_migration_peer(const pb::VolumeRecord& record, const pb::AttachVolume& attach);
bool is_migration_peer(const pb::VolumeRecord& record, const pb::DetachVolume& detach);

Status add_migration_peer(pb::VolumeRecord& record, const pb::AttachVolume& attach,
                          const std::string& secret);
// The handover, or the hand-back. The holder and the peer trade roles under a new attachment
// number.
void swap_migration_roles(pb::VolumeRecord& record);
// Keeps the attachment number, so the holder's I/O is not interrupted.
void remove_migration_peer(pb::VolumeRecord& record);

// Whether `locate` has a valid secret and the number of a handover, or of its hand-back too, that
// `record` lacks. A loss of etcd undoes those while they are pending.
bool has_seen_lost_handover(const pb::VolumeRecord& record, const pb::LocateVolume& locate);
// The hosts keep their roles. A client never returns to a lower attachment number.
void skip_lost_handover(pb::VolumeRecord& record);

}  // namespace bulkhead
