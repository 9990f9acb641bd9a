#include "cli/zone_rewrap.h"

#include <absl/strings/ascii.h>

#include <map>
#include <set>

#include "cli/lifecycle_commands.h"
#include "cli/output.h"
#include "cli/volume_resolver.h"
#include "encryption/wrapped_key.h"

namespace bulkhead {
namespace {

using nlohmann::json;

// A clone, a restore or an undelete during a pass can bring an old key back, so the last pass must
// find none. It also counts the volumes that the first one has missed by their deletion.
constexpr int kMinPassCount = 2;
constexpr int kMaxPassCount = 10;

struct KeyUsage {
  std::size_t volume_count = 0;
  std::size_t deleted_volume_count = 0;
};

struct RewrapPass {
  std::map<std::string, KeyUsage> usage_by_key;
  std::map<std::string, Status> errors_by_id;
  bool has_changed_key = false;
};

// Empty for a plaintext volume.
Result<std::string> get_wrapping_key_name(const json& volume) {
  if (!volume.contains("is_encrypted")) {
    return absl::FailedPreconditionError(
        "an API instance does not know encryption\nUpgrade all of them, and repeat the command.");
  }
  if (volume.at("is_encrypted") == false) return "";
  BULKHEAD_ASSIGN_OR_RETURN(key, parse_wrapped_key(format_field(volume, "wrapped_key")));
  return format_wrapping_key(key);
}

class ZoneRewrapper {
 public:
  explicit ZoneRewrapper(const CliSession& session) : session_(session) {}

  Result<RewrapPass> run_pass() {
    RewrapPass pass;
    BULKHEAD_ASSIGN_OR_RETURN(deleted, fetch_deleted_volumes(session_, session_.get_zone(), ""));
    for (const json& volume : deleted) {
      BULKHEAD_ASSIGN_OR_RETURN(name, get_wrapping_key_name(volume));
      if (!name.empty()) ++pass.usage_by_key[name].deleted_volume_count;
    }
    const std::string target = "/v1/volumes?page_size=1000" + session_.format_query({"tenant"}) +
                               "&zone=" + encode_url_component(session_.get_zone());
    for (std::string page_query;;) {
      BULKHEAD_ASSIGN_OR_RETURN(page, session_.api.call({"GET", target + page_query}));
      if (!page.at("unreachable_zones").empty()) {
        return make_error(StatusCode::kUnavailable,
                          "zone {} cannot list all its volumes\nRepeat the command later.",
                          session_.get_zone());
      }
      for (const json& volume : page.at("volumes"))
        BULKHEAD_RETURN_IF_ERROR(visit_volume(volume, pass));
      if (page.at("next_page_token").is_null()) return pass;
      page_query = "&page_token=" + encode_url_component(format_field(page, "next_page_token"));
    }
  }

  [[nodiscard]] std::size_t get_rewrapped_count() const { return rewrapped_ids_.size(); }

 private:
  // It goes on after a volume whose key is gone, and stops if the key service or the zone is down.
  Status visit_volume(const json& volume, RewrapPass& pass) {
    BULKHEAD_ASSIGN_OR_RETURN(name, get_wrapping_key_name(volume));
    if (name.empty()) return {};
    const std::string id = format_field(volume, "id");
    if (!rewrapped_ids_.contains(id)) {
      const Result<json> result =
          change_volume(session_, volume, "POST", "/rewrap", json::object());
      const Status& status = result.status();
      if (absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status)) return status;
      if (absl::IsNotFound(status)) {
        pass.has_changed_key = true;  // The next pass counts it as deleted.
        return {};
      }
      if (status.ok()) {
        BULKHEAD_ASSIGN_OR_RETURN(new_name, get_wrapping_key_name(*result));
        pass.has_changed_key |= std::exchange(name, new_name) != new_name;
        rewrapped_ids_.insert(id);
      } else {
        pass.errors_by_id[id] = status;
      }
    }
    ++pass.usage_by_key[name].volume_count;
    return {};
  }

  const CliSession& session_;
  std::set<std::string> rewrapped_ids_;
};

Status print_pass(const CliSession& session, const RewrapPass& pass, std::size_t rewrapped_count) {
  json result{{"rewrapped_count", rewrapped_count},
              {"failed_volume_ids", json::array()},
              {"wrapping_keys", json::array()}};
  for (const auto& [id, error] : pass.errors_by_id) {
    print_note(fmt::format("{}: {}", id, get_message(error)));
    result["failed_volume_ids"].push_back(id);
  }
  std::vector<Row> rows{{"WRAPPING KEY", "VOLUMES", "DELETED VOLUMES"}};
  for (const auto& [name, usage] : pass.usage_by_key) {
    result["wrapping_keys"].push_back({{"name", name},
                                       {"volume_count", usage.volume_count},
                                       {"deleted_volume_count", usage.deleted_volume_count}});
    rows.push_back(
        {name, std::to_string(usage.volume_count), std::to_string(usage.deleted_volume_count)});
  }
  return print_result(
      session.arguments, result,
      fmt::format(
          "Rewrapped the keys of {}.{}", format_count(rewrapped_count, "volume"),
          rows.size() > 1 ? " These wrapping keys are in use:\n" + format_table(rows) : ""));
}

// A mistyped name would pass the check, because no volume has it.
Result<std::string> parse_key_name(const std::string& text) {
  std::string name = absl::AsciiStrToLower(text);
  if (parse_wrapped_key(name + ":0000000000000001:AA==").ok()) return name;
  return make_error(StatusCode::kInvalidArgument,
                    "--old-key is {:?}\nWrite a name such as file:5f3a9c0e or vault:v1.", text);
}

}  // namespace

Status rewrap_zone(const CliSession& session) {
  std::string old_key;
  if (session.arguments.has("--old-key")) {
    BULKHEAD_ASSIGN_OR_RETURN(name, parse_key_name(session.arguments.get_text("--old-key")));
    old_key = name;
  }
  ZoneRewrapper rewrapper(session);
  RewrapPass pass;
  for (int count = 0; count < kMinPassCount || (pass.has_changed_key && count < kMaxPassCount);
       ++count) {
    BULKHEAD_ASSIGN_OR_RETURN(next_pass, rewrapper.run_pass());
    pass = std::move(next_pass);
  }
  BULKHEAD_RETURN_IF_ERROR(print_pass(session, pass, rewrapper.get_rewrapped_count()));
  if (!pass.errors_by_id.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} kept the previous wrapping key\nKeep that key.",
                      format_count(pass.errors_by_id.size(), "volume"));
  }
  if (pass.has_changed_key) {
    return make_error(StatusCode::kUnavailable,
                      "each of {} passes found further volumes with an old wrapping key\nKeep that "
                      "key, and repeat the command.",
                      kMaxPassCount);
  }
  const auto usage = pass.usage_by_key.find(old_key);
  if (usage == pass.usage_by_key.end()) return {};
  return make_error(
      StatusCode::kFailedPrecondition, "wrapping key {} is still in use\n{}", old_key,
      usage->second.volume_count != 0
          ? "Keep it. Check that the key is rotated, and that every API instance has the new one."
          : "Keep it until the deleted volumes are purged.");
}

}  // namespace bulkhead
