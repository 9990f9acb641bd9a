// Calls about schedules of snapshots and backups.

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "api/json_reader.h"
#include "api/router.h"
#include "api/volume_fields.h"
#include "common/names.h"

namespace bulkhead {
namespace {

using ScheduleAction = pb::ScheduleRequest::Action;

JsonView render_unix_seconds(std::int64_t seconds) {
  return seconds == 0 ? JsonView()
                      : JsonView(format_wall_time(WallTime(std::chrono::seconds(seconds))));
}

JsonView render_schedule(const std::string& zone, const pb::SchedulePage::Entry& entry) {
  const pb::Schedule& schedule = entry.schedule();
  const pb::ScheduleStatus& status = entry.status();
  return render_object(
      {{"name", schedule.name()},
       {"zone", zone},
       {"tenant", schedule.tenant()},
       {"revision", fmt::format("{:016x}", schedule.revision())},
       {"labels", JsonView::object({{schedule.label().key(), schedule.label().value()}})},
       {"interval_seconds", schedule.interval_seconds()},
       {"keep_count", schedule.keep_count()},
       {"group", schedule.is_group()},
       {"backup_store", render_optional_text(schedule.backup_store())},
       {"created_at", render_unix_seconds(schedule.created_unix_seconds())},
       {"state", absl::AsciiStrToLower(pb::ScheduleStatus::State_Name(status.state()))},
       {"volume_count", status.volume_count()},
       {"last_snapshot_at", render_unix_seconds(status.last_snapshot_unix_seconds())},
       {"last_backup_at", render_unix_seconds(status.last_backup_unix_seconds())},
       {"error", render_optional_text(status.error())}});
}

// Like an absent one, 0 would leave the setting unchanged.
std::uint64_t read_positive_count(JsonReader& body, const std::string& key, bool is_required) {
  if (!is_required && !body.has_field(key)) return 0;
  const std::uint64_t count = body.get_count(key);
  if (count == 0)
    body.record_error(make_error(StatusCode::kInvalidArgument, "field '{}' is 0", key));
  return count;
}

void read_new_schedule(const RoutedCall& call, JsonReader& body, pb::Schedule& schedule) {
  schedule.set_name(body.get_string("name"));
  const pb::VolumeAttributes::Labels labels = read_labels(body);
  if (labels.entries_size() == 1 && !labels.entries(0).value().empty()) {
    *schedule.mutable_label() = labels.entries(0);
  } else {
    body.record_error(absl::InvalidArgumentError("field 'labels' must have exactly one label"));
  }
  schedule.set_is_group(body.get_bool("group", false));
  if (!body.has_field("backup_store")) return;
  schedule.set_backup_store(body.get_string("backup_store"));
  body.record_error(call.context.backup_jobs->check_store_name(schedule.backup_store()));
}

template <ScheduleAction kAction>
Status call_schedule(const CallPointer& call) {
  constexpr bool kIsCreate = kAction == pb::ScheduleRequest::CREATE;
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_tenant_request());
  BULKHEAD_RETURN_IF_ERROR(check_name("tenant", request.tenant()));
  BULKHEAD_ASSIGN_OR_RETURN(revision, call->get_query_revision("revision"));
  request.set_revision(revision);
  request.mutable_schedule()->set_action(kAction);
  pb::Schedule& schedule = *request.mutable_schedule()->mutable_schedule();
  JsonReader body = JsonReader::parse(call->request.body);
  if (kIsCreate) {
    read_new_schedule(*call, body, schedule);
  } else {
    schedule.set_name(call->path_parameters.at("schedule"));
  }
  if (kIsCreate || kAction == pb::ScheduleRequest::UPDATE) {
    schedule.set_interval_seconds(read_positive_count(body, "interval_seconds", kIsCreate));
    schedule.set_keep_count(read_positive_count(body, "keep_count", kIsCreate));
  }
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  BULKHEAD_RETURN_IF_ERROR(check_name("schedule name", schedule.name()));
  zone->call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(call, [zone](const CallPointer& call, const pb::ControllerReply& reply) {
        call->respond(render_schedule(zone->get_name(), reply.schedule_page().entries(0)),
                      kIsCreate ? 201 : 200);
      }));
  return {};
}

Status list_schedules(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_tenant_request());
  pb::ScheduleRequest& list = *request.mutable_schedule();
  list.set_action(pb::ScheduleRequest::LIST);
  list.set_includes_all_tenants(!call->query.contains("tenant"));
  const std::pair<std::string, std::string> last = absl::StrSplit(call->query["page_token"], '/');
  list.mutable_schedule()->set_tenant(last.first);
  list.mutable_schedule()->set_name(last.second);
  zone->call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(call, [zone](const CallPointer& call, const pb::ControllerReply& reply) {
        const pb::SchedulePage& page = reply.schedule_page();
        JsonView token;
        if (page.has_more()) {
          const pb::Schedule& schedule = page.entries().rbegin()->schedule();
          token = schedule.tenant() + '/' + schedule.name();
        }
        call->respond(render_object(
            {{"schedules",
              render_array(page.entries(), std::bind_front(render_schedule, zone->get_name()))},
             {"next_page_token", token}}));
      }));
  return {};
}

}  // namespace

void add_schedule_routes(Router& router) {
  using Request = pb::ScheduleRequest;
  const std::string schedules = "/v1/zones/{zone}/schedules";
  const std::string schedule = schedules + "/{schedule}";
  constexpr Access kAccess = Access::kTenant;
  router.add_route({"GET", schedules, kAccess, list_schedules, {"tenant", "page_token"}});
  router.add_route({"POST", schedules, kAccess, call_schedule<Request::CREATE>, {"tenant"}});
  router.add_route({"GET", schedule, kAccess, call_schedule<Request::GET>, {"tenant"}});
  router.add_route(
      {"PATCH", schedule, kAccess, call_schedule<Request::UPDATE>, {"tenant", "revision"}});
  router.add_route(
      {"DELETE", schedule, kAccess, call_schedule<Request::DELETE>, {"tenant", "revision"}});
}

}  // namespace bulkhead
