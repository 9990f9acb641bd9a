#pragma once

#include "controller/state/zone_state.h"

// What a serving leader tells and allows an operator about the last rebuild.
namespace bulkhead {

// Says what the unconfirmed `record`, or a volume without a record, waits for.
Status make_unconfirmed_error(const ZoneState& zone, const pb::VolumeRecord& record = {});
// Empty if nothing waits for an operator.
std::string describe_rebuild(const ZoneState& zone);
// Names the settings that a restore may have turned off.
std::string describe_restored_settings(const pb::ZoneEncryption& encryption);
// A protected volume can be accepted and then unprotected, unless its record has no members.
bool can_discard_volume(const pb::VolumeRecord& record);
// Returns whether `request` needs a rebuild, or else is in effect already.
Result<bool> plan_rebuild(const ZoneState& zone, const pb::ControlRebuild& request);

}  // namespace bulkhead
