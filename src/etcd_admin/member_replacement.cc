#include "etcd_admin/member_replacement.h"

#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <thread>

#include "common/files.h"
#include "controller/state/etcd_keys.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// etcd refuses a change of membership until its members have been connected for 5 s.
constexpr int kChangeAttemptCount = 20;
constexpr Duration kChangeRetryDelay = std::chrono::milliseconds(500);

std::string get_peer_url(const json& member) {
  return member.value(json::json_pointer("/peerURLs/0"), "");
}

}  // namespace

Result<MemberReplacement> MemberReplacement::open(const fs::path& config_path,
                                                  std::vector<std::string> endpoints) {
  BULKHEAD_ASSIGN_OR_RETURN(text, read_file(config_path));
  const fs::path directory = fs::absolute(config_path).parent_path();
  try {
    const auto config = nlohmann::ordered_json::parse(text);
    const auto& security = config.at("client-transport-security");
    const auto get_path = [&](const nlohmann::ordered_json& table, const char* key) {
      return directory / table.at(key).get<std::string>();
    };
    const TlsFiles files{get_path(security, "trusted-ca-file"), get_path(security, "cert-file"),
                         get_path(security, "key-file")};
    BULKHEAD_ASSIGN_OR_RETURN(etcd, BlockingEtcd::open(std::move(endpoints), files));
    MemberReplacement replacement(config_path, std::move(etcd));
    replacement.config_ = config;
    replacement.tls_files_ = files;
    replacement.name_ = config.at("name").get<std::string>();
    replacement.peer_url_ = config.at("initial-advertise-peer-urls").get<std::string>();
    replacement.client_url_ = config.at("advertise-client-urls").get<std::string>();
    replacement.data_directory_ = get_path(config, "data-dir");
    return replacement;
  } catch (const json::exception& error) {
    return make_error(StatusCode::kInvalidArgument,
                      "{}: {}\nUse the member's etcd.yaml in the form that Bulkhead wrote it.",
                      config_path.string(), error.what());
  }
}

Status MemberReplacement::add_learner(const std::string& lost_name) {
  // A linearizable read shows that the cluster has a quorum.
  if (const auto reply = etcd_.read_range({.start_key = kFormatKey}); !reply.ok()) {
    return make_error(reply.status().code(),
                      "cannot read from a quorum of the other members: {}\nCheck the address, and "
                      "start them. If two members have lost "
                      "their data, restore a backup instead.",
                      get_message(reply.status()));
  }
  BULKHEAD_ASSIGN_OR_RETURN(members, list_members());
  const json* self = find_self(members);
  if (is_running(client_url_)) {
    if (self != nullptr && self->value("isLearner", false)) return {};
    return make_error(StatusCode::kFailedPrecondition, "{} is running\nStop it first.", name_);
  }
  BULKHEAD_RETURN_IF_ERROR(remove_predecessors(members, lost_name));
  BULKHEAD_RETURN_IF_ERROR(set_data_aside());
  BULKHEAD_ASSIGN_OR_RETURN(
      reply, change_membership("/v3/cluster/member/add",
                               {{"peerURLs", json::array({peer_url_})}, {"isLearner", true}}));
  return write_join_config(reply.value("members", json::array()));
}

Status MemberReplacement::promote_learner() {
  BULKHEAD_ASSIGN_OR_RETURN(members, list_members());
  const json* self = find_self(members);
  if (self == nullptr) return make_error(StatusCode::kNotFound, "{} is not a member", name_);
  if (!self->value("isLearner", false)) return {};
  // etcd refuses unless the learner's log is close to the leader's.
  return etcd_.call("/v3/cluster/member/promote", {{"ID", self->value("ID", "")}}).status();
}

// Checks every member before it removes any.
Status MemberReplacement::remove_predecessors(const json& members, const std::string& lost_name) {
  std::vector<std::string> ids;
  for (const json& member : members) {
    const std::string name = member.value("name", "");
    const bool is_predecessor =
        get_peer_url(member) == peer_url_ || name == name_ || (!name.empty() && name == lost_name);
    const bool is_up = is_running(member.value(json::json_pointer("/clientURLs/0"), ""));
    if (is_predecessor && is_up) {
      return make_error(StatusCode::kFailedPrecondition, "{} is running at {}\nStop it first.",
                        name, get_peer_url(member));
    }
    // A learner without a name has never started, and holds nothing.
    if (is_predecessor || (name.empty() && member.value("isLearner", false))) {
      ids.push_back(member.value("ID", ""));
    } else if (!is_up) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "member {0} at {1} does not answer\nStart it, or pass --replaces {0} if {2} "
          "takes its place.",
          name, get_peer_url(member), name_);
    }
  }
  for (const std::string& id : ids) {
    BULKHEAD_RETURN_IF_ERROR(change_membership("/v3/cluster/member/remove", {{"ID", id}}).status());
  }
  return {};
}

bool MemberReplacement::is_running(std::string_view client_url) const {
  if (client_url.empty()) return false;
  auto member = BlockingEtcd::open(
      {std::string(absl::StripPrefix(std::string(client_url), "https://"))}, tls_files_);
  return member.ok() && member->fetch_member_status().ok();
}

Result<json> MemberReplacement::list_members() {
  BULKHEAD_ASSIGN_OR_RETURN(reply, etcd_.call("/v3/cluster/member/list", json::object()));
  return reply.value("members", json::array());
}

const json* MemberReplacement::find_self(const json& members) const {
  for (const json& member : members) {
    if (get_peer_url(member) == peer_url_) return &member;
  }
  return nullptr;
}

Result<json> MemberReplacement::change_membership(const std::string& path, const json& body) {
  for (int attempt = 1;; ++attempt) {
    Result<json> reply = etcd_.call(path, body);
    if (!absl::IsUnavailable(reply.status()) || attempt == kChangeAttemptCount) return reply;
    std::this_thread::sleep_for(kChangeRetryDelay);
  }
}

Status MemberReplacement::set_data_aside() const {
  const fs::path path = data_directory_ / "member";
  const fs::path new_path = data_directory_ / fmt::format("member.replaced-{}", std::time(nullptr));
  std::error_code error;
  fs::rename(path, new_path, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  if (!error) return sync_parent_directory(new_path);
  return make_error(StatusCode::kInternal, "cannot rename {}: {}", path.string(), error.message());
}

Status MemberReplacement::write_join_config(const json& members) {
  std::vector<std::string> entries;
  for (const json& member : members) {
    const std::string url = get_peer_url(member);
    entries.push_back(
        fmt::format("{}={}", url == peer_url_ ? name_ : member.value("name", ""), url));
  }
  config_["initial-cluster"] = absl::StrJoin(entries, ",");
  config_["initial-cluster-state"] = "existing";
  // The file holds no secret, and the member may run as another user than this command.
  return write_file_atomically(config_path_, config_.dump(2) + "\n", FileAccess::kWorldReadable);
}

}  // namespace bulkhead
