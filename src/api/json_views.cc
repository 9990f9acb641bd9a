#include "api/json_views.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/util/json_util.h>

#include <map>

#include "api/segment_views.h"
#include "common/check.h"
#include "common/volume_id.h"
#include "encryption/wrapped_key.h"
#include "protocol/credit_limits.h"
#include "protocol/feature_level.h"
#include "protocol/segment_layout.h"
#include "protocol/volume_attributes.h"

namespace bulkhead {
namespace {

// A program of an earlier release may have none.
JsonView render_revision(std::uint64_t revision) {
  return revision != 0 ? JsonView(fmt::format("{:016x}", revision)) : JsonView();
}

// The sums over a server's nodes.
struct ServerTotals {
  const pb::NodeDescription* first_node = nullptr;
  bool is_up = true;
  bool is_resigning = false;
  std::uint64_t shard_count = 0;
  std::uint64_t up_shard_count = 0;
  std::uint64_t incarnation = 0;
  std::vector<std::string> shard_run_ids;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t provisioned_bytes = 0;
  std::uint64_t stored_bytes = 0;
  std::uint64_t bandwidth_bytes_per_second = 0;
  std::uint64_t primary_count = 0;
  std::uint64_t mirror_count = 0;
  std::string retention_reason;
};

std::map<std::string_view, ServerTotals> group_nodes_by_server(const pb::ZoneStatus& status) {
  std::map<std::string_view, ServerTotals> servers;
  for (const pb::NodeStatus& node : status.nodes()) {
    const pb::NodeDescription& description = node.description();
    ServerTotals& server = servers[description.member().server_name()];
    if (!server.first_node || description.shard_index() < server.first_node->shard_index()) {
      server.first_node = &description;
    }
    server.is_up = server.is_up && node.is_up();
    server.is_resigning |= node.is_resigning();
    ++server.shard_count;
    server.up_shard_count += node.is_up() ? 1 : 0;
    server.incarnation += node.incarnation();
    if (node.is_up()) {
      server.shard_run_ids.push_back(
          fmt::format("{:016x}-{}", description.member().node_id(), node.incarnation()));
    }
    server.capacity_bytes += description.capacity_bytes();
    server.provisioned_bytes += node.provisioned_bytes();
    server.stored_bytes += node.stored_bytes();
    server.bandwidth_bytes_per_second += description.bandwidth_bytes_per_second();
    server.primary_count += node.primary_count();
    server.mirror_count += node.mirror_count();
    if (server.retention_reason.empty()) server.retention_reason = node.retention_reason();
  }
  return servers;
}

template <typename Message>
JsonView render_estimate(const Message& message) {
  return message.has_estimated_seconds() ? JsonView(message.estimated_seconds()) : JsonView();
}

JsonView render_server_condition(const pb::ServerCondition& server) {
  return {{"name", server.server_name()},
          {"mode", absl::AsciiStrToLower(pb::SetServerMode::Mode_Name(server.mode()))},
          {"is_reporting", server.is_reporting()},
          {"is_slow", server.is_slow()},
          {"is_flapping", server.is_flapping()},
          {"replica_count", server.replica_count()},
          {"primary_count", server.primary_count()},
          {"written_replica_count", server.written_replica_count()},
          {"is_prepared", server.is_prepared()},
          {"stored_bytes", server.stored_bytes()}};
}

JsonView render_operation(const pb::VolumeOperation& operation) {
  if (operation.has_resize()) {
    return {{"kind", "resize"}, {"size_bytes", operation.resize().size_bytes()}};
  }
  if (operation.has_revert())
    return {{"kind", "revert"}, {"is_waiting", operation.revert().is_refused()}};
  if (operation.snapshot().group_attempt_id() != 0) return {{"kind", "group_snapshot"}};
  if (operation.has_snapshot()) return {{"kind", "snapshot"}};
  if (operation.has_promotion()) return {{"kind", "promote"}};
  return {{"kind", operation.has_fence() ? "detach" : "unknown"}};
}

JsonView render_config(pb::VolumeConfig config) {
  config.clear_attributes();
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  BULKHEAD_CHECK(google::protobuf::util::MessageToJsonString(config, &text, options).ok());
  return JsonView::parse(text);
}

JsonView render_labels(const pb::VolumeAttributes& attributes) {
  JsonView labels = JsonView::object();
  for (const auto& label : attributes.labels().entries()) labels[label.key()] = label.value();
  return labels;
}

JsonView render_limits(const pb::IoLimits& limits) {
  return render_object({{"iops", limits.iops()}, {"bytes_per_second", limits.bytes_per_second()}});
}

JsonView render_activity(const pb::IoRates& rates) {
  const auto compute_mean = [](double wait, double iops) { return iops > 0 ? wait / iops : 0; };
  return render_object(
      {{"read_iops", rates.read_iops()},
       {"write_iops", rates.write_iops()},
       {"read_bytes_per_second", std::llround(rates.read_bytes_per_second())},
       {"write_bytes_per_second", std::llround(rates.write_bytes_per_second())},
       {"read_latency_seconds", compute_mean(rates.read_wait(), rates.read_iops())},
       {"write_latency_seconds", compute_mean(rates.write_wait(), rates.write_iops())},
       {"throttled_seconds",
        compute_mean(rates.throttled_wait(), rates.read_iops() + rates.write_iops())},
       {"is_throttled", 2 * rates.throttled_wait() > rates.read_wait() + rates.write_wait()}});
}

// Empty if no command shortens the wait.
std::string suggest_command(const std::string& zone, const pb::RecoveryEntry& entry) {
  const std::string& reason = entry.reason();
  if (reason == "paused") return "bulkhead recovery resume --zone " + zone;
  if (reason == "zero_budget")
    return fmt::format("bulkhead recovery set-budget --zone {} 20%", zone);
  if (reason == "no_space" || reason == "space_reserved" || reason == "no_target" ||
      reason == "kept_copy") {
    return "bulkhead server list --zone " + zone;
  }
  if (reason == "hold_down" || reason == "migration_limit" || reason == "budget" ||
      reason == "copy_count") {
    return "bulkhead recovery prioritize " + format_volume_id(zone, VolumeId(entry.volume_id()));
  }
  return "";
}

JsonView render_migration(const pb::Volume& volume) {
  if (!volume.config().attachment().has_peer()) return nullptr;
  const pb::Attachment::Peer& peer = volume.config().attachment().peer();
  return {{"read_only_host", peer.host()},
          {"read_only_agent_id", render_optional_text(peer.agent_id())},
          {"is_handed_over", peer.is_source()}};
}

}  // namespace

JsonView render_object(std::initializer_list<JsonField> fields) {
  JsonView::object_t object;
  object.reserve(fields.size());
  for (const JsonField& field : fields) object.emplace_back(field.key, std::move(field.value));
  return object;
}

JsonView render_error(const ApiError& error) {
  JsonView view{{"code", error.code}, {"cause", error.cause}, {"remedy", error.remedy}};
  if (!error.reason.empty()) view["reason"] = error.reason;
  return view;
}

JsonView render_purge_time(const pb::VolumeConfig& config) {
  if (!is_soft_deleted(config)) return {};
  const std::chrono::microseconds deleted_at(config.attributes().deleted_unix_microseconds());
  return format_wall_time(WallTime(deleted_at) + kUndeletePeriod);
}

JsonView render_volume(const std::string& zone, const pb::Volume& volume) {
  const pb::VolumeConfig& config = volume.config();
  return render_object(
      {{"id", format_volume_id(zone, VolumeId(config.volume_id()))},
       {"name", volume.name()},
       {"zone", zone},
       {"tenant", config.tenant()},
       {"size_bytes", config.size_bytes()},
       {"used_bytes", volume.has_used_bytes() ? JsonView(volume.used_bytes()) : JsonView()},
       {"snapshot_bytes", volume.snapshot_bytes()},
       {"is_waiting_for_snapshot_space", volume.is_waiting_for_snapshot_space()},
       {"is_waiting_for_disk_space", volume.is_waiting_for_disk_space()},
       {"activity", render_activity(volume.rates())},
       {"epoch", config.epoch()},
       {"standby", absl::AsciiStrToLower(
                       pb::PlacementRules::Standby_Name(config.placement_rules().standby()))},
       {"spread_group", render_optional_text(config.placement_rules().spread_group())},
       {"primary", config.primary().server_name()},
       {"mirror", config.mirror().server_name()},
       {"health", absl::AsciiStrToLower(pb::Volume::Health_Name(volume.health()))},
       {"health_reason", volume.health_reason()},
       {"segment_size_bytes", config.layout().segment_size_bytes()},
       {"segments", render_segments(zone, volume)},
       {"is_relayed", volume.is_relayed()},
       {"bad_block_count", volume.bad_block_count()},
       {"conflict_count", volume.conflict_count()},
       {"client_wait_seconds", volume.client_wait_seconds()},
       {"attached_host", volume.is_attached() ? JsonView(volume.attached_host()) : JsonView()},
       {"attached_agent_id", render_optional_text(volume.agent_id())},
       {"migration", render_migration(volume)},
       {"pending_operations", render_array(config.operations(), render_operation)},
       {"revision", render_revision(volume.revision())},
       {"labels", render_labels(config.attributes())},
       {"is_protected", config.attributes().is_protected()},
       {"is_encrypted", config.has_wrapped_key()},
       {"wrapped_key",
        config.has_wrapped_key() ? JsonView(format_wrapped_key(config.wrapped_key())) : JsonView()},
       {"restoring_from", render_optional_text(config.attributes().restoring_from())},
       {"restorable_until", render_purge_time(config)},
       {"limits", render_limits(config.limits())},
       {"limit_ceilings", render_limits(config.limit_ceilings())},
       {"created_at",
        format_wall_time(WallTime(std::chrono::seconds(volume.created_unix_seconds())))}});
}

JsonView render_attachment(const ZoneAddresses& zone, const pb::Volume& volume) {
  JsonView attachment = {{"id", format_volume_id(zone.name, VolumeId(volume.config().volume_id()))},
                         {"name", volume.name()},
                         {"zone", zone.name},
                         {"host", volume.attached_host()},
                         {"agent_id", render_optional_text(volume.agent_id())},
                         {"size_bytes", volume.config().size_bytes()},
                         {"controllers", zone.controllers},
                         {"config", render_config(volume.config())}};
  if (volume.config().has_layout()) {
    attachment["format_version"] = kExtendedAttachmentVersion;
    for (const pb::Volume::Segment& segment : volume.segments()) {
      if (segment.config().epoch() != 0)
        attachment["segments"].push_back(render_config(segment.config()));
    }
  }
  if (volume.config().attachment().is_read_only()) {
    const pb::Attachment::Peer& peer = volume.config().attachment().peer();
    attachment["host"] = peer.host();
    attachment["agent_id"] = peer.agent_id();
    attachment["format_version"] = kExtendedAttachmentVersion;
  }
  return attachment;
}

JsonView render_kept_copies(const pb::Volume& volume) {
  return render_array(volume.kept_copies(), [](const pb::KeptCopyStatus& status) -> JsonView {
    const pb::KeptCopy& copy = status.copy();
    return {
        {"server", status.server_name()},
        {"segment", status.segment_index()},
        {"is_up", status.is_up()},
        {"reason", absl::AsciiStrToLower(pb::KeptCopy::Reason_Name(copy.reason()))},
        {"member_epoch", copy.member_epoch()},
        {"is_set_aside", copy.is_set_aside()},
        {"hidden_copy_count", copy.hidden_copies_size()},
        {"last_sequence", copy.last_sequence()},
        {"size_bytes", copy.size_bytes()},
        {"is_compared",
         copy.reason() == pb::KeptCopy::STANDBY ? JsonView(copy.is_compared()) : JsonView()},
        {"current_at",
         copy.reason() == pb::KeptCopy::STANDBY
             ? JsonView(format_wall_time(WallTime(std::chrono::milliseconds(copy.unix_time_ms()))))
             : JsonView()}};
  });
}

JsonView render_recovery_entry(const std::string& zone, const pb::RecoveryEntry& entry) {
  return {{"volume_id", format_volume_id(zone, VolumeId(entry.volume_id()))},
          {"tenant", entry.tenant()},
          {"purpose", entry.purpose()},
          {"is_active", entry.is_active()},
          {"reason", entry.reason()},
          {"explanation", entry.explanation()},
          {"suggested_command", render_optional_text(suggest_command(zone, entry))},
          {"has_waiting_writer", entry.has_waiting_writer()},
          {"remaining_bytes", entry.remaining_bytes()},
          {"bytes_per_second", entry.bytes_per_second()},
          {"degraded_seconds", entry.degraded_seconds()},
          {"estimated_seconds", render_estimate(entry)},
          {"source_server", entry.source_server()},
          {"target_server", entry.target_server()}};
}

JsonView render_recovery_status(const std::string& zone, const pb::RecoveryStatus& status) {
  const auto& counts = status.queued_count_by_reason();
  const pb::UpdateRecoverySettings& settings = status.settings();
  return {{"zone", zone},
          {"settings_revision", render_revision(status.settings_revision())},
          {"budget", status.budget()},
          {"budget_bytes_per_second", status.budget_bytes_per_second()},
          {"copy_limit_bytes_per_second", status.has_copy_limit_bytes_per_second()
                                              ? JsonView(status.copy_limit_bytes_per_second())
                                              : JsonView()},
          {"rejoin_bytes_per_second", status.rejoin_bytes_per_second()},
          {"granted_bytes_per_second", status.granted_bytes_per_second()},
          {"queued_count", status.queued_count()},
          {"active_count", status.active_count()},
          {"degraded_count", status.degraded_count()},
          {"shared_rack_count", status.shared_rack_count()},
          {"domain_count", status.domain_count()},
          {"unlabeled_server_count", status.unlabeled_server_count()},
          {"shared_domain_count", status.shared_domain_count()},
          {"shared_domain_standby_count", status.shared_domain_standby_count()},
          {"standby_count", status.standby_count()},
          {"current_standby_count", status.current_standby_count()},
          {"are_standbys_held_down", status.are_standbys_held_down()},
          {"missing_standby_count", status.missing_standby_count()},
          {"spread_violation_count", status.spread_violation_count()},
          {"waiting_writer_count", status.waiting_writer_count()},
          {"longest_writer_wait_seconds", status.longest_writer_wait_seconds()},
          {"no_target_count", status.no_target_count()},
          {"long_stall_count", status.long_stall_count()},
          {"long_stall_volume_ids",
           render_array(status.long_stall_volume_ids(),
                        [&](std::uint64_t id) { return format_volume_id(zone, VolumeId(id)); })},
          {"is_failure_correlated", status.is_failure_correlated()},
          {"reporting_node_count", status.reporting_node_count()},
          {"copied_bytes_total", status.copied_bytes_total()},
          {"rejoin_bytes_total", status.rejoin_bytes_total()},
          {"remaining_bytes", status.remaining_bytes()},
          {"queued_count_by_reason",
           std::map<std::string, std::uint64_t>(counts.begin(), counts.end())},
          {"estimated_seconds", render_estimate(status)},
          {"capacity_bytes", status.capacity_bytes()},
          {"provisioned_bytes", status.provisioned_bytes()},
          {"stored_bytes", status.stored_bytes()},
          {"overcommitted_disk_count", status.overcommitted_disk_count()},
          {"first_full_server", render_optional_text(status.first_full_server())},
          {"seconds_until_full",
           status.has_seconds_until_full() ? JsonView(status.seconds_until_full()) : JsonView()},
          {"settings",
           {{"is_paused", settings.is_paused()},
            {"is_rebalancing_enabled", settings.is_rebalancing_enabled()},
            {"is_standby_enabled", settings.is_standby_enabled()},
            {"standby_threshold_bytes", settings.standby_threshold_bytes()},
            {"overcommit_ratio", to_overcommit_ratio(settings.overcommit_ratio())},
            {"server_cap", settings.server_cap()}}},
          {"prioritized_volume_ids", render_array(status.prioritized_volume_ids(),
                                                  [&](std::uint64_t number) {
                                                    return format_volume_id(zone, VolumeId(number));
                                                  })},
          {"servers", render_array(status.servers(), render_server_condition)},
          {"entries", render_array(status.entries(), [&](const pb::RecoveryEntry& entry) {
             return render_recovery_entry(zone, entry);
           })}};
}

JsonView render_stop_forecast(const std::string& zone, const pb::StopForecast& forecast,
                              const pb::ZoneStatus& status) {
  const auto render_id = [&](std::uint64_t id) { return format_volume_id(zone, VolumeId(id)); };
  const auto& names = forecast.server_names();
  const auto& absent_names = forecast.absent_server_names();
  const bool is_bounded = forecast.unavailable_count() == 0 && forecast.no_target_count() == 0;
  return {{"zone", zone},
          {"servers", std::vector<std::string>(names.begin(), names.end())},
          {"absent_servers", std::vector<std::string>(absent_names.begin(), absent_names.end())},
          {"may_stop", is_bounded && forecast.long_stall_count() == 0 &&
                           status.last_snapshot_volume_ids().empty()},
          {"expected_stall_seconds",
           is_bounded ? JsonView(forecast.expected_stall_seconds()) : JsonView()},
          {"pair_count", forecast.pair_count()},
          {"written_count", forecast.written_count()},
          {"full_copy_count", forecast.full_copy_count()},
          {"remaining_fill", forecast.remaining_fill()},
          {"long_stall_count", forecast.long_stall_count()},
          {"no_target_count", forecast.no_target_count()},
          {"unavailable_count", forecast.unavailable_count()},
          {"unavailable_volume_ids", render_array(forecast.unavailable_volume_ids(), render_id)},
          {"last_snapshot_volume_ids", render_array(status.last_snapshot_volume_ids(), render_id)}};
}

JsonView render_zone_summary(const pb::ZoneStatus& status) {
  const auto servers = group_nodes_by_server(status);
  std::uint64_t up_server_count = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t provisioned_bytes = 0;
  std::uint64_t stored_bytes = 0;
  std::vector<std::string> notices(status.notices().begin(), status.notices().end());
  for (const auto& [name, server] : servers) {
    if (server.is_resigning) {
      notices.push_back(
          fmt::format("server {} has a slow or hung disk, or is stopping: if that lasts, check the "
                      "disk and drain the server",
                      name));
    }
    up_server_count += server.is_up ? 1 : 0;
    capacity_bytes += server.capacity_bytes;
    provisioned_bytes += server.provisioned_bytes;
    stored_bytes += server.stored_bytes;
  }
  return {{"server_count", servers.size()},
          {"up_server_count", up_server_count},
          {"capacity_bytes", capacity_bytes},
          {"provisioned_bytes", provisioned_bytes},
          {"stored_bytes", stored_bytes},
          {"healthy_count", status.healthy_count()},
          {"degraded_count", status.degraded_count()},
          {"stalled_count", status.stalled_count()},
          {"unavailable_count", status.unavailable_count()},
          {"degraded_snapshot_volume_count", status.degraded_snapshot_volume_count()},
          {"unavailable_snapshot_volume_count", status.unavailable_snapshot_volume_count()},
          {"feature_level", to_number(to_feature_level(status.feature_level()))},
          {"revision", render_revision(status.revision())},
          {"notices", notices}};
}

JsonView render_server_list(const std::string& zone, const pb::ZoneStatus& status) {
  const auto render_server = [](const auto& entry) -> JsonView {
    const auto& [name, server] = entry;
    return {{"name", name},
            {"rack", server.first_node->rack()},
            {"domain", render_optional_text(server.first_node->domain())},
            {"address", server.first_node->member().address()},
            {"is_up", server.is_up},
            {"is_resigning", server.is_resigning},
            {"shard_count", server.shard_count},
            {"up_shard_count", server.up_shard_count},
            {"incarnation", server.incarnation},
            {"shard_run_ids", render_array(server.shard_run_ids,
                                           [](const std::string& id) { return JsonView(id); })},
            {"version", render_optional_text(server.first_node->program_version())},
            {"feature_level",
             to_number(to_feature_level(server.first_node->supported_feature_level()))},
            {"capacity_bytes", server.capacity_bytes},
            {"provisioned_bytes", server.provisioned_bytes},
            {"stored_bytes", server.stored_bytes},
            {"bandwidth_bytes_per_second", server.bandwidth_bytes_per_second},
            {"primary_count", server.primary_count},
            {"mirror_count", server.mirror_count},
            {"retention_reason", render_optional_text(server.retention_reason)}};
  };
  return {{"zone", zone},
          {"summary", render_zone_summary(status)},
          {"servers", render_array(group_nodes_by_server(status), render_server)}};
}

JsonView render_claims(const TokenClaims& claims) {
  return {{"id", claims.id},
          {"tenant", claims.tenant},
          {"role", claims.is_operator ? "operator" : "tenant"},
          {"expires_at", format_wall_time(claims.expires_at)},
          {"quota",
           {{"volume_count", claims.quota_volume_count},
            {"size_bytes", claims.quota_size_bytes},
            {"iops", claims.quota_iops},
            {"bytes_per_second", claims.quota_bytes_per_second}}}};
}

std::string format_json(const JsonView& value) {
  return value.dump(-1, ' ', false, JsonView::error_handler_t::replace);
}

HttpResponse make_json_response(int http_status, const JsonView& body) {
  return {http_status,
          {{"Content-Type", "application/json"}, {"Cache-Control", "no-store"}},
          format_json(body) + "\n"};
}

HttpResponse make_error_response(const ApiError& error) {
  JsonView body;
  body["error"] = render_error(error);
  return make_json_response(error.http_status, body);
}

}  // namespace bulkhead
