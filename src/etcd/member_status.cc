#include "etcd/member_status.h"

#include <absl/strings/match.h>

#include <nlohmann/json.hpp>

namespace bulkhead {

Result<EtcdMemberStatus> decode_member_status(std::string_view body) {
  try {
    const nlohmann::json reply = nlohmann::json::parse(body);
    const nlohmann::json& header = reply.at("header");
    return EtcdMemberStatus{
        .database_bytes = std::stoull(reply.value("dbSize", "0")),
        .used_bytes = std::stoull(reply.value("dbSizeInUse", "0")),
        .revision = std::stoll(header.value("revision", "0")),
        .raft_index = std::stoll(reply.value("raftIndex", "0")),
        .has_leader = reply.contains("leader"),
        .is_leader = reply.value("leader", "none") == header.value("member_id", ""),
        .is_learner = reply.value("isLearner", false),
        .has_space_alarm =
            absl::StrContains(reply.value("errors", nlohmann::json()).dump(), "NOSPACE")};
  } catch (const std::exception& error) {
    return make_error(StatusCode::kInternal, "malformed status of an etcd member: {}",
                      error.what());
  }
}

}  // namespace bulkhead
