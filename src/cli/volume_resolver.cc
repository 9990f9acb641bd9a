#include "cli/volume_resolver.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "cli/output.h"
#include "cli/volume_view.h"
#include "common/volume_id.h"

namespace bulkhead {
namespace {

using nlohmann::json;

constexpr std::string_view kNotFoundRemedy =
    "`bulkhead volume list` shows the volumes. Another tenant's volume needs its id or --tenant.";

// Each mismatch of the revision means that another caller's change has succeeded.
constexpr int kMaxChangeAttemptCount = 32;

struct NameSearch {
  std::vector<json> matches;
  std::vector<std::string> unanswered_zones;
  Status last_error;
};

std::string make_name_target(const CliSession& session, std::string_view zone,
                             std::string_view name) {
  return make_zone_target(zone,
                          "/volumes/" + encode_url_component(name) + format_tenant_query(session));
}

Status ask_unanswered_zones(const CliSession& session, const std::string& name,
                            const RetryLimits& limits, NameSearch& search) {
  const std::vector<std::string> zones = std::exchange(search.unanswered_zones, {});
  std::vector<ApiRequest> calls;
  calls.reserve(zones.size());
  for (const std::string& zone : zones)
    calls.push_back({"GET", make_name_target(session, zone, name)});
  const auto results = session.api.call_in_parallel(calls, limits);
  for (std::size_t index = 0; index < zones.size(); ++index) {
    const Status& status = results[index].status();
    if (status.ok()) {
      search.matches.push_back(*results[index]);
    } else if (status.code() == StatusCode::kUnavailable) {
      search.unanswered_zones.push_back(zones[index]);
      search.last_error = status;
    } else if (status.code() != StatusCode::kNotFound) {
      return status;
    }
  }
  return {};
}

Result<json> search_zones(const CliSession& session, const std::string& name,
                          UncertainName uncertain_name) {
  BULKHEAD_ASSIGN_OR_RETURN(zone_list, session.api.call({"GET", "/v1/zones"}));
  NameSearch search{.unanswered_zones = zone_list.at("zones")};
  // An unresponsive zone only briefly delays a command for the volume of another zone.
  BULKHEAD_RETURN_IF_ERROR(ask_unanswered_zones(session, name, ApiClient::kProbeLimits, search));
  const auto needs_all_zones = [&] {
    return search.matches.empty() || uncertain_name == UncertainName::kRefuse;
  };
  if (needs_all_zones()) {
    BULKHEAD_RETURN_IF_ERROR(ask_unanswered_zones(session, name, session.api.get_limits(), search));
  }
  if (search.matches.size() > 1) {
    std::vector<std::string> names;
    std::ranges::transform(search.matches, std::back_inserter(names), get_qualified_name);
    return make_error(StatusCode::kInvalidArgument, "several zones have a volume {:?}\nName {}.",
                      name, fmt::join(names, " or "));
  }
  if (!search.unanswered_zones.empty()) {
    const std::string doubt = fmt::format("zone {} did not answer and may have a volume {:?}",
                                          fmt::join(search.unanswered_zones, " and "), name);
    if (search.matches.empty()) {
      return make_error(StatusCode::kUnavailable, "{}: {}", doubt, get_message(search.last_error));
    }
    const std::string match = get_qualified_name(search.matches.front());
    if (needs_all_zones()) {
      return make_error(StatusCode::kUnavailable, "{} too\nName {} if that is the one you mean.",
                        doubt, match);
    }
    print_note(fmt::format("warning: {} too; using {}", doubt, match));
  }
  if (!search.matches.empty()) return search.matches.front();
  return make_error(StatusCode::kNotFound, "volume {:?} was not found in any zone\n{}", name,
                    kNotFoundRemedy);
}

// Empty for a bare name without --zone.
Result<std::string> find_direct_target(const CliSession& session, const std::string& name) {
  std::string zone = session.get_zone();
  std::string target = zone.empty() ? "" : make_name_target(session, zone, name);
  if (const auto id = parse_volume_id(name); id.ok()) {
    zone = id->zone;
    target = "/v1/volumes/" + encode_url_component(name);
  } else if (const std::size_t slash = name.find('/'); slash != std::string::npos) {
    zone = absl::AsciiStrToLower(name.substr(0, slash));
    target = make_name_target(session, zone, name.substr(slash + 1));
  }
  if (session.arguments.has("--zone") && session.get_zone().empty()) {
    return absl::InvalidArgumentError("--zone is empty\nName a zone, or leave the option out.");
  }
  if (session.arguments.has("--zone") && zone != session.get_zone()) {
    if (session.arguments.has("--from-snapshot")) {
      return make_error(
          StatusCode::kInvalidArgument,
          "a clone must be in zone {0} with its source, but --zone is {1}\nPass --zone "
          "{0}, or back the snapshot up and restore it with --zone {1}.",
          zone, session.get_zone());
    }
    return make_error(
        StatusCode::kInvalidArgument,
        "{:?} names zone {}, but --zone is {}\nCorrect the name, or leave --zone out.", name, zone,
        session.get_zone());
  }
  return target;
}

}  // namespace

Parameter make_volume_parameter() {
  return {"NAME", Parameter::Kind::kRequired, "", "An id, ZONE/NAME, or a name that one zone has"};
}

Parameter make_zone_filter_parameter() {
  return {"--zone", Parameter::Kind::kOptional, "ZONE", "Look only in this zone"};
}

Parameter make_tenant_parameter() {
  return {"--tenant", Parameter::Kind::kOptional, "TENANT", "As an operator, act for this tenant"};
}

std::string format_tenant_query(const CliSession& session) {
  std::string query = session.format_query({"tenant"});
  if (!query.empty()) query.front() = '?';
  return query;
}

Result<std::string> resolve_volume(const CliSession& session, UncertainName uncertain_name) {
  BULKHEAD_ASSIGN_OR_RETURN(target,
                            find_direct_target(session, session.arguments.get_text("NAME")));
  if (!target.empty() && !session.arguments.has("--tenant")) return target;
  BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(session, uncertain_name));
  return get_volume_target(volume);
}

Result<json> fetch_volume(const CliSession& session, UncertainName uncertain_name) {
  return fetch_named_volume(session, session.arguments.get_text("NAME"), uncertain_name);
}

Result<json> fetch_named_volume(const CliSession& session, const std::string& name,
                                UncertainName uncertain_name) {
  BULKHEAD_ASSIGN_OR_RETURN(target, find_direct_target(session, name));
  if (!target.empty()) {
    return add_remedy(session.api.call({"GET", target}), StatusCode::kNotFound, kNotFoundRemedy);
  }
  return search_zones(session, name, uncertain_name);
}

Result<json> change_volume(const CliSession& session, const json& volume, const std::string& method,
                           std::string_view suffix, const json& body) {
  return change_volume_with(session, volume, method, suffix,
                            [&](const json&) -> Result<json> { return body; });
}

Result<json> change_volume_with(const CliSession& session, json volume, const std::string& method,
                                std::string_view suffix, const BodyBuilder& build_body) {
  for (int attempt_count = 1;; ++attempt_count) {
    BULKHEAD_ASSIGN_OR_RETURN(body, build_body(volume));
    std::string target = fmt::format("{}{}", get_volume_target(volume), suffix);
    if (volume["revision"].is_string()) {
      target += suffix.starts_with('?') ? "&revision=" : "?revision=";
      target += format_field(volume, "revision");
    }
    Result<json> result = session.api.call({method, target, body});
    if (!absl::IsAborted(result.status()) || attempt_count == kMaxChangeAttemptCount) return result;
    BULKHEAD_ASSIGN_OR_RETURN(current, session.api.call({"GET", get_volume_target(volume)}));
    volume = std::move(current);
  }
}

std::string get_volume_target(const json& volume) {
  return "/v1/volumes/" + encode_url_component(format_field(volume, "id"));
}

}  // namespace bulkhead
