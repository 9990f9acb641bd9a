#include "controller/node_admission.h"

namespace bulkhead {
namespace {

Status check_feature_level(const ZoneState& zone, const pb::Register& registration) {
  const FeatureLevel level = to_feature_level(registration.description().supported_feature_level());
  if (level >= zone.required_feature_level) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "it supports feature level {} and the zone has level {}: upgrade it",
                    to_number(level), to_number(zone.required_feature_level));
}

}  // namespace

Status admit_node(ZoneState& zone, const pb::Register& registration) {
  Status status = check_feature_level(zone, registration);
  if (!status.ok()) {
    const std::string& name = registration.description().member().server_name();
    zone.notices.post_notice("server " + name,
                             fmt::format("server {} is refused: {}", name, get_message(status)));
  }
  return status;
}

}  // namespace bulkhead
