#include "etcd_admin/maintenance.h"

namespace bulkhead {
namespace {

using nlohmann::json;

constexpr Duration kMaintenanceTimeout = std::chrono::minutes(10);
constexpr const char* kAlarmPath = "/v3/maintenance/alarm";

Status compact_revisions(BlockingEtcd& etcd) {
  BULKHEAD_ASSIGN_OR_RETURN(status, etcd.fetch_member_status());
  const json request{{"revision", std::to_string(status.revision)}, {"physical", true}};
  const Status result = etcd.call("/v3/kv/compaction", request, kMaintenanceTimeout).status();
  // Out of range: the revision is already compacted.
  return absl::IsOutOfRange(result) ? Status() : result;
}

Status clear_space_alarms(BlockingEtcd& etcd) {
  BULKHEAD_ASSIGN_OR_RETURN(reply, etcd.call(kAlarmPath, {{"action", "GET"}}));
  for (json alarm : reply.value("alarms", json::array())) {
    if (alarm.value("alarm", "") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    BULKHEAD_RETURN_IF_ERROR(etcd.call(kAlarmPath, alarm).status());
  }
  return {};
}

}  // namespace

std::vector<EtcdMemberReport> survey_members(const std::vector<std::string>& endpoints,
                                             const TlsFiles& files) {
  std::vector<EtcdMemberReport> reports;
  for (const std::string& endpoint : endpoints) {
    auto member = BlockingEtcd::open({endpoint}, files);
    reports.push_back({endpoint, member.ok() ? member->fetch_member_status() : member.status()});
  }
  return reports;
}

Status defragment_members(const std::vector<std::string>& endpoints, const TlsFiles& files,
                          const std::function<void(const std::string&)>& on_start) {
  for (const EtcdMemberReport& report : survey_members(endpoints, files)) {
    if (report.status.ok()) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "{}\nStart or replace it first: defragmenting another member now would "
                      "leave etcd without a quorum.",
                      get_message(report.status.status()));
  }
  BULKHEAD_ASSIGN_OR_RETURN(etcd, BlockingEtcd::open(endpoints, files));
  BULKHEAD_RETURN_IF_ERROR(compact_revisions(etcd));
  for (const std::string& endpoint : endpoints) {
    on_start(endpoint);
    BULKHEAD_ASSIGN_OR_RETURN(member, BlockingEtcd::open({endpoint}, files));
    BULKHEAD_RETURN_IF_ERROR(
        member.call("/v3/maintenance/defragment", json::object(), kMaintenanceTimeout).status());
    // A linearizable read shows that it has caught up, before the next member stops answering.
    BULKHEAD_RETURN_IF_ERROR(member.read_range({.start_key = "probe"}).status());
  }
  return clear_space_alarms(etcd);
}

}  // namespace bulkhead
