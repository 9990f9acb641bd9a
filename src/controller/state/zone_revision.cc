#include "controller/state/zone_revision.h"

#include "controller/state/fingerprint.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

bool is_zone_change(const pb::ControllerRequest& request) {
  return request.has_control_rebuild() || request.has_remove_server() ||
         request.has_set_default_layout() || request.has_set_zone_encryption() ||
         request.witness().action_case() != pb::WitnessRequest::ACTION_NOT_SET;
}

}  // namespace

std::uint64_t compute_zone_revision(const ZoneState& zone) {
  std::uint64_t incarnation_sum = 0;
  for (const auto& [id, node] : zone.nodes.get_nodes())
    incarnation_sum += node.record.issued_incarnation();
  return compute_fingerprint(
      fmt::format("{}:{}:{}", zone.term_key, zone.operator_call_count, incarnation_sum));
}

Status advance_zone_revision(ZoneState& zone, const pb::ControllerRequest& request) {
  if (!is_zone_change(request)) return {};
  if (request.revision() != 0 && request.revision() != compute_zone_revision(zone)) {
    return add_reason(make_error(StatusCode::kAborted, "zone {} has revision {:016x}, not {:016x}",
                                 zone.name, compute_zone_revision(zone), request.revision()),
                      pb::Error::REVISION_MISMATCH);
  }
  ++zone.operator_call_count;
  return {};
}

}  // namespace bulkhead
