// Calls about zones, their servers and their recovery.

#include "api/json_reader.h"
#include "api/router.h"
#include "common/names.h"
#include "common/units.h"

namespace bulkhead {
namespace {

constexpr std::uint32_t kDefaultEntryLimit = 20;
constexpr std::uint32_t kMaxEntryLimit = 1000;
constexpr std::size_t kMaxServerNameLength = 255;

Status check_health(const CallPointer& call) {
  call->respond(JsonView::object());
  return {};
}

Status list_zones(const CallPointer& call) {
  call->respond(JsonView::object({{"zones", call->context.list_zone_names()}}));
  return {};
}

Status show_recovery(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(
      entry_limit, call->get_query_count("entry_limit", 0, kMaxEntryLimit, kDefaultEntryLimit));
  pb::PlacementRequest request;
  request.mutable_get_recovery_status()->set_entry_limit(entry_limit);
  send_recovery_request(call, *zone, std::move(request));
  return {};
}

void respond_with_max_size(const CallPointer& call, std::uint64_t space_bytes,
                           std::uint64_t quota_bytes) {
  call->respond({{"size_bytes", round_down(std::min(space_bytes, quota_bytes), kBlockSize)},
                 {"limited_by", quota_bytes < space_bytes ? "quota" : "space"}});
}

void apply_quota_to_max_size(const CallPointer& call, ZoneClient& zone, std::uint64_t space_bytes) {
  pb::ControllerRequest request = call->make_controller_request();
  request.mutable_list_usage()->set_tenant(call->claims.tenant);
  zone.call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(call, [space_bytes](const CallPointer& call,
                                         const pb::ControllerReply& reply) {
        const TokenClaims& claims = call->claims;
        pb::UsagePage::Entry usage;
        if (!reply.usage_page().entries().empty()) usage = reply.usage_page().entries(0);
        std::uint64_t quota_bytes = kMaxVolumeSize;
        if (reply.usage_page().is_tombstone_quota_used() ||
            (claims.quota_volume_count != 0 && usage.volume_count() >= claims.quota_volume_count)) {
          quota_bytes = 0;
        } else if (claims.quota_size_bytes != 0) {
          quota_bytes =
              claims.quota_size_bytes - std::min(claims.quota_size_bytes, usage.charged_bytes());
        }
        respond_with_max_size(call, space_bytes, quota_bytes);
      }));
}

Status show_max_volume_size(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  pb::PlacementRequest request;
  request.mutable_get_recovery_status();
  zone->call_placement(
      std::move(request), call->make_short_ticket(),
      forward_errors(call, [zone](const CallPointer& call, const pb::PlacementReply& reply) {
        if (!reply.recovery_status().has_largest_pair_bytes()) {
          return call->fail(absl::UnavailableError("placement does not know the free space yet"));
        }
        apply_quota_to_max_size(call, *zone, reply.recovery_status().largest_pair_bytes());
      }));
  return {};
}

Status set_budget(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  JsonReader body = JsonReader::parse(call->request.body);
  pb::PlacementRequest request;
  request.mutable_set_budget()->set_budget(body.get_string("budget"));
  body.record_error(parse_budget(request.set_budget().budget()).status());
  if (body.has_field("copy_limit")) {
    request.mutable_set_budget()->set_copy_limit(body.get_string("copy_limit"));
    body.record_error(parse_budget(request.set_budget().copy_limit()).status());
  }
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  send_recovery_request(call, *zone, std::move(request));
  return {};
}

Status update_recovery_settings(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  JsonReader body = JsonReader::parse(call->request.body);
  pb::PlacementRequest request;
  pb::UpdateRecoverySettings& settings = *request.mutable_update_settings();
  if (body.has_field("is_paused")) settings.set_is_paused(body.get_bool("is_paused"));
  if (body.has_field("is_rebalancing_enabled")) {
    settings.set_is_rebalancing_enabled(body.get_bool("is_rebalancing_enabled"));
  }
  if (body.has_field("is_standby_enabled")) {
    settings.set_is_standby_enabled(body.get_bool("is_standby_enabled"));
  }
  if (body.has_field("standby_threshold_bytes")) {
    settings.set_standby_threshold_bytes(body.get_count("standby_threshold_bytes"));
  }
  if (body.has_field("overcommit_ratio"))
    settings.set_overcommit_ratio(body.get_number("overcommit_ratio"));
  if (body.has_field("server_cap")) settings.set_server_cap(body.get_number("server_cap"));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  send_recovery_request(call, *zone, std::move(request));
  return {};
}

Result<std::string> get_server_name(const RoutedCall& call) {
  const std::string& name = call.path_parameters.at("server");
  BULKHEAD_RETURN_IF_ERROR(check_printable("the server name", name, kMaxServerNameLength));
  return name;
}

Status remove_server(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(server_name, get_server_name(*call));
  const std::string& force = call->query.try_emplace("force", "false").first->second;
  if (force != "true" && force != "false") {
    return make_error(StatusCode::kInvalidArgument, "force is '{}', not true or false", force);
  }
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_zone_change_request());
  request.mutable_remove_server()->set_server_name(server_name);
  request.mutable_remove_server()->set_is_forced(force == "true");
  zone->call_controller(
      std::move(request), call->make_ticket(CallPriority::kHigh),
      forward_errors(call, [](const CallPointer& call, const pb::ControllerReply&) {
        call->respond(JsonView::object());
      }));
  return {};
}

pb::ControllerRequest make_list_nodes_request(const RoutedCall& call) {
  pb::ControllerRequest request = call.make_controller_request();
  request.mutable_list_nodes();
  return request;
}

Status list_servers(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  zone->call_controller(
      make_list_nodes_request(*call), call->make_ticket(),
      forward_errors(call, [zone](const CallPointer& call, const pb::ControllerReply& reply) {
        call->respond(render_server_list(zone->get_name(), reply.zone_status()));
      }));
  return {};
}

// Asks the controllers and placement services of all zones at once.
class RegionSurvey : public std::enable_shared_from_this<RegionSurvey> {
 public:
  explicit RegionSurvey(CallPointer call)
      : call_(std::move(call)), pending_count_(2 * call_->context.zones.size()) {}

  void start() {
    for (const auto& [name, client] : call_->context.zones) {
      zones_.push_back({{"zone", name},
                        {"summary", nullptr},
                        {"recovery", nullptr},
                        {"errors", JsonView::array()}});
      survey_zone(name, zones_.size() - 1);
    }
  }

 private:
  void survey_zone(const std::string& name, std::size_t index) {
    const auto record_summary = [self = shared_from_this(),
                                 index](const Result<pb::ControllerReply>& reply) {
      if (reply.ok()) self->zones_[index]["summary"] = render_zone_summary(reply->zone_status());
      self->finish_request(index, reply.status());
    };
    const auto record_recovery = [self = shared_from_this(), index,
                                  name](const Result<pb::PlacementReply>& reply) {
      if (reply.ok()) {
        self->zones_[index]["recovery"] = render_recovery_status(name, reply->recovery_status());
      }
      self->finish_request(index, reply.status());
    };
    const Result<ZoneClient*> zone = call_->context.find_zone(name);
    if (!zone.ok()) {
      --pending_count_;
      return finish_request(index, zone.status());
    }
    pb::PlacementRequest request;
    request.mutable_get_recovery_status();
    const CallTicket ticket = call_->make_short_ticket();
    (*zone)->call_controller(make_list_nodes_request(*call_), ticket, record_summary);
    (*zone)->call_placement(std::move(request), ticket, record_recovery);
  }

  void finish_request(std::size_t index, const Status& status) {
    if (!status.ok()) zones_[index]["errors"].push_back(render_error(to_api_error(status)));
    if (--pending_count_ == 0) call_->respond(JsonView::object({{"zones", zones_}}));
  }

  CallPointer call_;
  std::size_t pending_count_;
  JsonView zones_ = JsonView::array();
};

Status show_region(const CallPointer& call) {
  std::make_shared<RegionSurvey>(call)->start();
  return {};
}

}  // namespace

void add_zone_routes(Router& router) {
  const std::string zone = "/v1/zones/{zone}";
  router.add_route({"GET", "/healthz", Access::kPublic, check_health});
  router.add_route({"GET", "/v1/zones", Access::kTenant, list_zones});
  router.add_route({"GET", "/v1/status", Access::kOperator, show_region});
  router.add_route({"GET", zone + "/recovery", Access::kOperator, show_recovery, {"entry_limit"}});
  router.add_route({"PATCH",
                    zone + "/recovery",
                    Access::kOperator,
                    update_recovery_settings,
                    {"settings_revision"}});
  router.add_route(
      {"PUT", zone + "/recovery/budget", Access::kOperator, set_budget, {"settings_revision"}});
  router.add_route({"GET", zone + "/servers", Access::kOperator, list_servers});
  router.add_route({"GET", zone + "/max-volume-size", Access::kTenant, show_max_volume_size});
  router.add_route({"DELETE",
                    zone + "/servers/{server}",
                    Access::kOperator,
                    remove_server,
                    {"force", "revision"}});
}

}  // namespace bulkhead
