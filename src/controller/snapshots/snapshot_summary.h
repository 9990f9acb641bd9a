#pragma once

#include "controller/state/zone_state.h"

// How a volume's members store which of its snapshots exist, and how a rebuild uses that.
namespace bulkhead {

// `volume` is the record of a volume's first or only pair.
pb::SnapshotSummary summarize_snapshots(const pb::VolumeRecord& volume);
// The config that a node stores for `record`. Clients and the API get no summary.
void fill_stored_config(const ZoneState& zone, const pb::VolumeRecord& record,
                        pb::VolumeConfig& config);
void mark_snapshot_deleted(pb::SnapshotSummary& summary, std::uint64_t id);
// Removes the deleted snapshots from a catalog that may be older than `summary`, and makes it await
// the reports of those that it lacks.
void apply_snapshot_summary(const pb::SnapshotSummary& summary, pb::SnapshotCatalog& catalog);
// Whether the id is deleted, unless the catalog lists it or it is pending.
bool is_snapshot_id_summarized(const pb::SnapshotCatalog& catalog, std::uint64_t id);
// Call after adding the reported snapshots. Returns whether `volume` has changed.
bool update_unreported_snapshots(pb::VolumeRecord& volume, const SnapshotTable& table);
// Fails while a rebuilt catalog may lack a snapshot, or list a deleted one.
Status check_snapshot_catalog(const ZoneState& zone, const pb::VolumeRecord& volume);

}  // namespace bulkhead
