// Calls about one volume.

#include <absl/strings/ascii.h>

#include "api/encryption_routes.h"
#include "api/json_reader.h"
#include "api/layout_routes.h"
#include "api/router.h"
#include "api/segment_views.h"
#include "api/volume_fields.h"
#include "api/volume_request.h"
#include "common/names.h"
#include "common/volume_id.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxHostLength = 255;
constexpr std::size_t kMaxAgentIdLength = 64;

void respond_with_empty_object(const CallPointer& call, ZoneClient&, const pb::Volume&) {
  call->respond(JsonView::object());
}

std::uint64_t read_size(JsonReader& body) {
  const std::uint64_t size = body.get_count("size_bytes");
  if (size == 0 || size > kMaxVolumeSize || size % kBlockSize != 0) {
    body.record_error(make_error(StatusCode::kInvalidArgument,
                                 "size_bytes is {}, not a multiple of {} from {} to {} ({} TiB)",
                                 size, kBlockSize, kBlockSize, kMaxVolumeSize,
                                 kMaxVolumeSize / kTiB));
  }
  return size;
}

pb::IoLimits read_limits(JsonReader& body) {
  JsonReader fields = body.get_object("limits");
  pb::IoLimits limits;
  limits.set_iops(fields.get_count("iops", 0));
  limits.set_bytes_per_second(fields.get_count("bytes_per_second", 0));
  body.record_error(fields.finish());
  return limits;
}

pb::PlacementRules read_placement_rules(JsonReader& body) {
  pb::PlacementRules rules;
  const std::string standby_name = body.get_string("standby", "auto");
  pb::PlacementRules::Standby standby{};
  if (!pb::PlacementRules::Standby_Parse(absl::AsciiStrToUpper(standby_name), &standby)) {
    body.record_error(make_error(StatusCode::kInvalidArgument,
                                 "standby is '{}', not auto, reserved or off", standby_name));
  }
  rules.set_standby(standby);
  if (body.has_field("spread_group")) {
    rules.set_spread_group(body.get_string("spread_group"));
    body.record_error(check_name("spread_group", rules.spread_group()));
  }
  return rules;
}

std::string read_host(JsonReader& body) {
  std::string host = body.get_string("host");
  body.record_error(check_printable("host", host, kMaxHostLength));
  return host;
}

// Empty if the field is absent.
std::string read_agent_id(JsonReader& body) {
  if (!body.has_field("agent_id")) return "";
  std::string agent_id = body.get_string("agent_id");
  body.record_error(check_printable("agent_id", agent_id, kMaxAgentIdLength));
  return agent_id;
}

// Empty if the field is absent.
std::string read_restoring_from(JsonReader& body) {
  if (!body.has_field("restoring_from")) return "";
  std::string backup_id = body.get_string("restoring_from");
  body.record_error(check_name("restoring_from", backup_id));
  return backup_id;
}

void read_clone_source(JsonReader& body, const std::string& zone, pb::CreateVolume& create) {
  JsonReader source = body.get_object("source");
  const auto id = parse_volume_id(source.get_string("volume_id"));
  create.set_source_snapshot_name(source.get_string("snapshot"));
  body.record_error(source.finish());
  body.record_error(check_name("snapshot name", create.source_snapshot_name()));
  body.record_error(id.status());
  if (!id.ok()) return;
  create.mutable_source_volume()->set_volume_id(id->number);
  if (id->zone == zone) return;
  body.record_error(make_error(StatusCode::kInvalidArgument,
                               "the source is in zone {}, and a clone must be in the same zone",
                               id->zone));
}

Status create_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_tenant_request());
  if (request.tenant() != call->claims.tenant) {
    BULKHEAD_RETURN_IF_ERROR(check_name("tenant", request.tenant()));
  }
  VolumeRequest target{zone, std::move(request)};
  pb::CreateVolume& create = *target.request.mutable_create_volume();
  JsonReader body = JsonReader::parse(call->request.body);
  create.set_name(read_volume_name(body));
  if (body.has_field("labels")) *create.mutable_labels() = read_labels(body);
  create.set_is_protected(body.get_bool("is_protected", false));
  create.set_size_bytes(read_size(body));
  if (body.has_field("source")) read_clone_source(body, zone->get_name(), create);
  create.set_restoring_from(read_restoring_from(body));
  if (create.has_source_volume() && !create.restoring_from().empty()) {
    body.record_error(
        absl::InvalidArgumentError("'source' and 'restoring_from' exclude each other"));
  }
  if (pb::PlacementRules rules = read_placement_rules(body); rules.ByteSizeLong() != 0) {
    *create.mutable_placement_rules() = std::move(rules);
  }
  if (body.has_field("segment_size_bytes")) create.set_segment_size_bytes(read_segment_size(body));
  if (body.has_field("limits")) *create.mutable_limits() = read_limits(body);
  read_create_key_options(body, create);
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  send_create_request(call, std::move(target));
  return {};
}

Status show_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  target.request.mutable_get_volume();
  return send_volume_request(call, std::move(target), respond_with_volume);
}

Status update_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  pb::UpdateVolume& update = *target.request.mutable_update_volume();
  JsonReader body = JsonReader::parse(call->request.body);
  if (body.has_field("size_bytes")) update.set_size_bytes(read_size(body));
  if (body.has_field("limits")) *update.mutable_limits() = read_limits(body);
  if (body.has_field("name")) update.set_name(read_volume_name(body));
  if (body.has_field("labels")) *update.mutable_labels() = read_labels(body);
  if (body.has_field("is_protected")) update.set_is_protected(body.get_bool("is_protected"));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  if (update.ByteSizeLong() == 0) {
    return absl::InvalidArgumentError(
        "field 'name', 'labels', 'is_protected', 'size_bytes' or 'limits' is required");
  }
  return send_volume_request(call, std::move(target), respond_with_volume);
}

Status attach_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  JsonReader body = JsonReader::parse(call->request.body);
  target.request.mutable_attach_volume()->set_supports_segments(true);
  target.request.mutable_attach_volume()->set_host(read_host(body));
  target.request.mutable_attach_volume()->set_agent_id(read_agent_id(body));
  target.request.mutable_attach_volume()->set_is_migration(body.get_bool("migrate", false));
  target.request.mutable_attach_volume()->set_restoring_from(read_restoring_from(body));
  const AttachKeyOptions key_options = read_attach_key_options(body);
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  send_attach_request(call, target, key_options);
  return {};
}

Status detach_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  pb::DetachVolume& detach = *target.request.mutable_detach_volume();
  JsonReader body = JsonReader::parse(call->request.body);
  detach.set_is_forced(body.get_bool("force", false));
  // An empty host is refused: it is more likely an unset variable than a request to fence any host.
  if (!detach.is_forced() || body.has_field("host")) detach.set_host(read_host(body));
  detach.set_agent_id(read_agent_id(body));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  return send_volume_request(call, std::move(target), respond_with_volume);
}

Status hand_back_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  pb::DetachVolume& detach = *target.request.mutable_detach_volume()->mutable_hand_back();
  JsonReader body = JsonReader::parse(call->request.body);
  detach.set_host(read_host(body));
  detach.set_agent_id(read_agent_id(body));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  return send_volume_request(call, std::move(target), respond_with_volume);
}

Status complete_restore(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  pb::DetachVolume& detach = *target.request.mutable_detach_volume();
  JsonReader body = JsonReader::parse(call->request.body);
  detach.set_completes_restore(true);
  detach.set_host(read_host(body));
  detach.set_agent_id(read_agent_id(body));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  return send_volume_request(call, std::move(target), respond_with_volume);
}

bool is_last_detach_forced(const pb::Volume& volume) {
  const std::uint64_t forced_number = volume.config().forced_detach_number();
  return forced_number != 0 && forced_number + (volume.config().attached_host().empty() ? 0 : 1) ==
                                   volume.config().attachment_number();
}

// Adds placement's entry for the volume, or the reason that it is unavailable.
void respond_with_explanation(const CallPointer& call, ZoneClient& zone, const pb::Volume& volume) {
  pb::PlacementRequest request;
  request.mutable_get_recovery_status()->set_volume_id(find_least_healthy_pair(volume));
  request.mutable_get_recovery_status()->set_entry_limit(1);
  zone.call_placement(
      std::move(request), call->make_short_ticket(),
      [call, &zone, volume](const Result<pb::PlacementReply>& reply) {
        // An empty name stands for the servers that an unaccepted rebuild may lack.
        std::vector<std::string> absent_names(volume.absent_former_members().begin(),
                                              volume.absent_former_members().end());
        const bool has_unknown_name = std::erase(absent_names, std::string()) > 0;
        JsonView body = {
            {"volume", render_volume(zone.get_name(), volume)},
            {"is_last_detach_forced", is_last_detach_forced(volume)},
            {"kept_copies", render_kept_copies(volume)},
            {"absent_former_members",
             render_array(absent_names, [](const std::string& name) { return JsonView(name); })},
            {"may_have_unknown_former_member", has_unknown_name},
            {"expected_stall_seconds", nullptr},
            {"standby_server", nullptr},
            {"standby_status", nullptr},
            {"violates_spread_group", nullptr},
            {"recovery", nullptr},
            {"recovery_error", nullptr},
            {"key_service_error", nullptr}};
        if (const Status& outage = call->context.key_service.get_outage();
            !outage.ok() && volume.config().has_wrapped_key()) {
          body["key_service_error"] = render_error(to_api_error(outage));
        }
        if (!reply.ok()) {
          body["recovery_error"] = render_error(to_api_error(reply.status()));
        } else if (const auto& entries = reply->recovery_status().entries(); !entries.empty()) {
          body["recovery"] = render_recovery_entry(zone.get_name(), entries[0]);
        }
        if (reply.ok())
          body["violates_spread_group"] = reply->recovery_status().violates_spread_group();
        if (reply.ok() && !reply->recovery_status().standby_server().empty()) {
          const pb::RecoveryStatus& status = reply->recovery_status();
          body["standby_server"] = status.standby_server();
          body["standby_status"] = {{"state", status.standby_state()},
                                    {"missing_bytes", status.standby_missing_bytes()},
                                    {"is_consistent", status.is_standby_consistent()}};
        }
        if (reply.ok() && reply->recovery_status().has_expected_stall_seconds()) {
          body["expected_stall_seconds"] = reply->recovery_status().expected_stall_seconds();
        }
        call->respond(body);
      });
}

Status explain_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  target.request.mutable_get_volume()->set_includes_kept_copies(true);
  return send_volume_request(call, std::move(target), respond_with_explanation);
}

Status list_kept_copies(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  target.request.mutable_list_kept_copies();
  return send_volume_request(
      call, std::move(target), [](const CallPointer& call, ZoneClient&, const pb::Volume& volume) {
        call->respond(JsonView::object({{"kept_copies", render_kept_copies(volume)}}));
      });
}

Status read_copy_selector(const RoutedCall& call, bool requires_epoch, pb::CopySelector& selector) {
  JsonReader body = JsonReader::parse(call.request.body);
  selector.set_server_name(body.get_string("server"));
  body.record_error(check_printable("server", selector.server_name(), kMaxHostLength));
  selector.set_last_sequence(body.get_count("last_sequence"));
  selector.set_member_epoch(requires_epoch ? body.get_count("member_epoch")
                                           : body.get_count("member_epoch", 0));
  if (body.has_field("is_set_aside")) selector.set_is_set_aside(body.get_bool("is_set_aside"));
  selector.set_segment_index(body.get_count("segment", 0));
  return body.finish();
}

Status promote_copy(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  BULKHEAD_RETURN_IF_ERROR(
      read_copy_selector(*call, /*requires_epoch=*/false, *target.request.mutable_promote_copy()));
  return send_volume_request(call, std::move(target), respond_with_volume);
}

Status discard_copy(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  BULKHEAD_RETURN_IF_ERROR(
      read_copy_selector(*call, /*requires_epoch=*/true, *target.request.mutable_discard_copy()));
  return send_volume_request(call, std::move(target), respond_with_empty_object);
}

Status resolve_conflicts(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  pb::CopySelector& selector = *target.request.mutable_resolve_conflicts();
  JsonReader body = JsonReader::parse(call->request.body);
  selector.set_server_name(body.get_string("server"));
  body.record_error(check_printable("server", selector.server_name(), kMaxHostLength));
  selector.set_member_epoch(body.get_count("epoch"));
  selector.set_segment_index(body.get_count("segment", 0));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  return send_volume_request(call, std::move(target), respond_with_empty_object);
}

void send_priority(const CallPointer& call, ZoneClient& zone, VolumeId id, bool is_prioritized) {
  call->subject_id = format_volume_id(zone.get_name(), id);
  pb::PlacementRequest request;
  request.mutable_prioritize_volume()->set_volume_id(id);
  request.mutable_prioritize_volume()->set_is_prioritized(is_prioritized);
  send_recovery_request(call, zone, std::move(request));
}

Status prioritize_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  target.request.mutable_get_volume();
  JsonReader body = JsonReader::parse(call->request.body);
  const bool is_prioritized = body.get_bool("is_prioritized");
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  // Needs no lookup, so that the entry of a deleted volume can be cleared.
  if (const VolumeId id(target.request.volume().volume_id()); id != 0 && !is_prioritized) {
    send_priority(call, *target.zone, id, false);
    return {};
  }
  return send_volume_request(
      call, std::move(target),
      [is_prioritized](const CallPointer& call, ZoneClient& zone, const pb::Volume& volume) {
        send_priority(call, zone, VolumeId(volume.config().volume_id()), is_prioritized);
      });
}

Status move_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  target.request.mutable_get_volume();
  JsonReader body = JsonReader::parse(call->request.body);
  const std::string server_name = body.get_string("from");
  body.record_error(check_printable("from", server_name, kMaxHostLength));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  return send_volume_request(
      call, std::move(target),
      [server_name](const CallPointer& call, ZoneClient& zone, const pb::Volume& volume) {
        pb::PlacementRequest request;
        request.mutable_move_volume()->set_volume_id(volume.config().volume_id());
        request.mutable_move_volume()->set_server_name(server_name);
        send_recovery_request(call, zone, std::move(request));
      });
}

}  // namespace

void add_volume_routes(Router& router) {
  router.add_route(
      {"POST", "/v1/zones/{zone}/volumes", Access::kTenant, create_volume, {"tenant"}});
  for (const std::string path : kVolumePaths) {
    router.add_route({"GET", path, Access::kTenant, show_volume, {"tenant"}});
    router.add_route({"PATCH", path, Access::kTenant, update_volume, {"revision"}});
    router.add_route({"POST", path + "/attach", Access::kTenant, attach_volume, {"revision"}});
    router.add_route({"POST", path + "/detach", Access::kTenant, detach_volume, {"revision"}});
    router.add_route(
        {"POST", path + "/hand-back", Access::kTenant, hand_back_volume, {"revision"}});
    router.add_route(
        {"POST", path + "/complete-restore", Access::kTenant, complete_restore, {"revision"}});
    router.add_route({"GET", path + "/explanation", Access::kTenant, explain_volume});
    router.add_route(
        {"PUT", path + "/priority", Access::kOperator, prioritize_volume, {"settings_revision"}});
    router.add_route({"POST", path + "/move", Access::kOperator, move_volume});
    router.add_route({"GET", path + "/kept-copies", Access::kOperator, list_kept_copies});
    router.add_route({"POST", path + "/promote", Access::kOperator, promote_copy, {"revision"}});
    router.add_route(
        {"POST", path + "/resolve-conflicts", Access::kOperator, resolve_conflicts, {"revision"}});
    router.add_route({"POST", path + "/discard-copy", Access::kOperator, discard_copy});
  }
}

}  // namespace bulkhead
