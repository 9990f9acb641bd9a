#pragma once

#include <vector>

#include "controller/state/volume_table.h"
#include "protocol/segment_layout.h"

// How the records of a volume's pairs relate. The `volume` record is that of segment 0, and the
// only commit point of calls: the other segments' records follow it. See docs/using/segments.md.
namespace bulkhead {

// Whether `segment` reflects the last change of `volume`.
bool is_up_to_date(const pb::VolumeRecord& segment, const pb::VolumeRecord& volume);
// Whether every segment has a record that is up to date, or cannot be changed. True for the default
// layout.
bool is_propagated(const VolumeTable& table, const pb::VolumeRecord& volume);

// `segment` with the volume-wide fields and the new operations of `source`, a pair of its volume.
pb::VolumeRecord update_segment(const pb::VolumeRecord& segment, const pb::VolumeRecord& source);
// `volume` without the large fields that its later segments do not take. A copy of a field that is
// then overwritten would keep its memory.
pb::VolumeRecord make_segment_source(pb::VolumeRecord volume);
pb::VolumeRecord make_segment(const pb::VolumeRecord& volume, const pb::PlannedSegment& plan);
// Gives the segment the size and the resize operation that its layout calls for.
void apply_layout(pb::VolumeRecord& segment);

// The records of the pairs that hold the volume's data, in order. A lost segment is left out.
std::vector<const pb::VolumeRecord*> list_pairs(const VolumeTable& table,
                                                const pb::VolumeRecord& volume);
// Whether any of those has an operation of `kind`. A resize counts until it has been committed.
bool has_pending_operation(const VolumeTable& table, const pb::VolumeRecord& volume,
                           pb::VolumeOperation::KindCase kind);
// Null if the volume has no unconfirmed record.
const pb::VolumeRecord* find_unconfirmed_pair(const VolumeTable& table,
                                              const pb::VolumeRecord& volume);

}  // namespace bulkhead
