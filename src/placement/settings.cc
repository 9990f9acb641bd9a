#include "placement/settings.h"

#include <isa-l/crc64.h>

#include <algorithm>

#include "protocol/credit_limits.h"
#include "protocol/error.h"
#include "protocol/feature_level.h"

namespace bulkhead::placement {
namespace {

constexpr int kMaxPrioritizedVolumeCount = 1024;

template <typename Field, typename Predicate>
void erase_elements(Field& field, Predicate predicate) {
  field.erase(std::remove_if(field.begin(), field.end(), predicate), field.end());
}

Status set_budget(const pb::SetBudget& call, pb::PlacementRecord& record) {
  BULKHEAD_RETURN_IF_ERROR(parse_budget(call.budget()).status());
  if (!call.copy_limit().empty())
    BULKHEAD_RETURN_IF_ERROR(parse_budget(call.copy_limit()).status());
  record.set_budget(call.budget());
  record.set_copy_limit(call.copy_limit());
  return {};
}

Status update_settings(const pb::UpdateRecoverySettings& call, pb::PlacementRecord& record) {
  if (call.has_server_cap() && !(call.server_cap() > 0 && call.server_cap() <= 1)) {
    return make_error(StatusCode::kInvalidArgument,
                      "server_cap is {}; it must be above 0 and at most 1", call.server_cap());
  }
  const double ratio = call.overcommit_ratio();
  if (call.has_overcommit_ratio() && !(ratio >= 1 && ratio <= kMaxOvercommitRatio)) {
    return make_error(StatusCode::kInvalidArgument,
                      "overcommit_ratio is {}; it must be between 1 and {}", ratio,
                      kMaxOvercommitRatio);
  }
  record.mutable_settings()->MergeFrom(call);
  return {};
}

Status set_server_mode(const pb::SetServerMode& call, pb::PlacementRecord& record) {
  if (!pb::SetServerMode::Mode_IsValid(call.mode())) {
    return make_error(StatusCode::kInvalidArgument, "server mode {} is unknown; upgrade placement",
                      static_cast<int>(call.mode()));
  }
  erase_elements(*record.mutable_server_modes(), [&](const pb::SetServerMode& entry) {
    return entry.server_name() == call.server_name();
  });
  if (call.mode() != pb::SetServerMode::IN_SERVICE) *record.add_server_modes() = call;
  return {};
}

Status prioritize_volume(const pb::PrioritizeVolume& call, pb::PlacementRecord& record) {
  auto& pair_ids = *record.mutable_prioritized_volume_ids();
  erase_elements(pair_ids, [&](std::uint64_t pair_id) { return pair_id == call.volume_id(); });
  if (!call.is_prioritized()) return {};
  if (pair_ids.size() >= kMaxPrioritizedVolumeCount) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} volumes are prioritized, which is the limit; clear another's priority",
                      pair_ids.size());
  }
  pair_ids.Add(call.volume_id());
  return {};
}

Status change_record(const pb::PlacementRequest& request, pb::PlacementRecord& record) {
  switch (request.body_case()) {
    case pb::PlacementRequest::kSetBudget:
      return set_budget(request.set_budget(), record);
    case pb::PlacementRequest::kUpdateSettings:
      return update_settings(request.update_settings(), record);
    case pb::PlacementRequest::kSetServerMode:
      return set_server_mode(request.set_server_mode(), record);
    case pb::PlacementRequest::kPrioritizeVolume:
      return prioritize_volume(request.prioritize_volume(), record);
    default:
      return make_error(StatusCode::kUnimplemented, "the call is unknown; upgrade placement");
  }
}

std::uint64_t compute_next_revision(pb::PlacementRequest request, std::uint64_t revision) {
  request.clear_request_id();
  request.clear_timeout_ms();
  request.clear_deadline_ms();
  request.set_settings_revision(revision);
  const std::string text = request.SerializeAsString();
  return crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(text.data()), text.size()) | 1;
}

}  // namespace

Result<Settings> decode_settings(const pb::PlacementRecord& record,
                                 const std::string& default_budget) {
  if (record.format_version() == 0 || record.format_version() > to_number(kNewestFeatureLevel)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the placement record has format version {}, and this program reads version "
                      "{}; upgrade the program",
                      record.format_version(), to_number(kNewestFeatureLevel));
  }
  BULKHEAD_ASSIGN_OR_RETURN(
      budget, parse_stored_budget(record.budget().empty() ? default_budget : record.budget()));
  const pb::UpdateRecoverySettings& stored = record.settings();
  Settings settings{.budget = budget, .is_paused = stored.is_paused()};
  if (!record.copy_limit().empty()) {
    BULKHEAD_ASSIGN_OR_RETURN(copy_limit, parse_budget(record.copy_limit()));
    settings.copy_limit = copy_limit;
  }
  if (stored.has_is_rebalancing_enabled()) {
    settings.is_rebalancing_enabled = stored.is_rebalancing_enabled();
  }
  if (stored.has_is_standby_enabled()) settings.is_standby_enabled = stored.is_standby_enabled();
  settings.standby_threshold_bytes = stored.standby_threshold_bytes();
  if (stored.has_server_cap()) settings.server_cap = stored.server_cap();
  settings.overcommit_ratio = to_overcommit_ratio(stored.overcommit_ratio());
  for (const pb::SetServerMode& entry : record.server_modes()) {
    settings.server_modes[entry.server_name()] = entry.mode();
    if (entry.moves_written_volumes()) settings.rebooting_servers.insert(entry.server_name());
  }
  settings.prioritized_volume_ids.insert(record.prioritized_volume_ids().begin(),
                                         record.prioritized_volume_ids().end());
  return settings;
}

std::uint64_t get_settings_revision(const pb::PlacementRecord& record) {
  return record.settings_revision() | 1;
}

Status apply_operator_call(const pb::PlacementRequest& request, pb::PlacementRecord& record) {
  const std::uint64_t revision = get_settings_revision(record);
  const std::uint64_t expected = request.settings_revision();
  if (expected != 0 && expected != revision) {
    // A repetition of the latest call.
    if (compute_next_revision(request, expected) == revision) return {};
    return add_reason(
        make_error(StatusCode::kAborted, "the zone has settings_revision {:016x}, not {:016x}",
                   revision, expected),
        pb::Error::REVISION_MISMATCH);
  }
  BULKHEAD_RETURN_IF_ERROR(change_record(request, record));
  // A call without effect counts too, so that it voids the earlier calls that are still in transit.
  record.set_settings_revision(compute_next_revision(request, revision));
  return {};
}

}  // namespace bulkhead::placement
