#include "daemon/daemon_config.h"

#include <absl/strings/ascii.h>

#include "common/names.h"
#include "io/config_values.h"

namespace bulkhead {
namespace {

constexpr Duration kMaxBusyPollLimit = std::chrono::milliseconds(10);

std::string read_keyword(ConfigReader& config, std::string_view key, std::string default_value) {
  return absl::AsciiStrToLower(
      absl::StripAsciiWhitespace(config.get_string(key, std::move(default_value))));
}

Encryption read_encryption(ConfigReader& config) {
  const std::string value = read_keyword(config, "tls.encryption", "between-machines");
  if (value == "between-machines") return Encryption::kBetweenMachines;
  if (value != "always") {
    config.reject_value("tls.encryption", R"(must be "between-machines" or "always")");
  }
  return Encryption::kAlways;
}

spdlog::level::level_enum read_log_level(ConfigReader& config) {
  // An unknown name maps to "off".
  const auto level = spdlog::level::from_str(read_keyword(config, "log_level", "info"));
  if (level == spdlog::level::off) {
    config.reject_value("log_level", R"(must be "debug", "info", "warning" or "error")");
  }
  return level;
}

Status check_identity(const TlsContext& tls, const TlsFiles& files, Role role,
                      std::string_view zone) {
  const std::optional<Identity> identity = tls.get_identity();
  if (identity && identity->role == role && identity->zone == zone) return {};
  return make_error(
      StatusCode::kInvalidArgument, "the certificate {} proves {}; issue one for role {}{}{}",
      files.certificate.string(), identity ? format_identity(*identity) : "no Bulkhead identity",
      get_role_name(role), zone.empty() ? "" : " in zone ", zone);
}

}  // namespace

DaemonConfig DaemonConfig::read_keys(ConfigReader& config) {
  DaemonConfig result;
  result.name = config.get_string("name");
  if (!is_plain_name(result.name)) {
    config.reject_value("name", "must consist of letters, digits, '-', '.' and '_'");
  }
  result.tls_files = {config.get_path("tls.ca"), config.get_path("tls.certificate"),
                      config.get_path("tls.key")};
  result.encryption = read_encryption(config);
  result.log_level = read_log_level(config);
  result.metrics_address =
      config.has_key("metrics_address") ? read_address(config, "metrics_address") : "";
  Duration& busy_poll_limit = result.loop_options.busy_poll_limit;
  busy_poll_limit = config.get_duration("busy_poll", busy_poll_limit);
  if (busy_poll_limit > kMaxBusyPollLimit) config.reject_value("busy_poll", "must be at most 10ms");
  return result;
}

Result<DaemonConfig> DaemonConfig::load(ConfigReader& config, Role role, std::string_view zone) {
  DaemonConfig result = read_keys(config);
  BULKHEAD_RETURN_IF_ERROR(config.finish());
  // No request waits for their wakeups, and a large zone's heartbeats would keep them polling.
  if ((role == Role::kController || role == Role::kPlacement) && !config.has_key("busy_poll"))
    result.loop_options.busy_poll_limit = {};

  const TlsFiles& files = result.tls_files;
  BULKHEAD_ASSIGN_OR_RETURN(tls, TlsContext::load(files));
  BULKHEAD_RETURN_IF_ERROR(check_identity(*tls, files, role, zone));
  // The controller takes a second disk under one name for a replacement, and retires the first.
  if (const std::string name = tls->get_identity()->name;
      role == Role::kServer && name != result.name) {
    return make_error(StatusCode::kInvalidArgument,
                      "name is {}, but the certificate {} is that of server {}; give each server "
                      "its own name and certificate",
                      result.name, files.certificate.string(), name);
  }
  result.tls = std::move(tls);
  if (!is_regional(role)) {
    BULKHEAD_ASSIGN_OR_RETURN(zone_identity, load_zone_identity(files));
    result.zone_identity = zone_identity;
  }
  return result;
}

}  // namespace bulkhead
