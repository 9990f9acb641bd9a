// Lists volumes, one zone after another, and the busiest volumes and the totals of a zone.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "api/router.h"

namespace bulkhead {
namespace {

// Where a listing continues.
struct Cursor {
  std::string zone;
  std::string zone_page_token;
};

std::string encode_cursor(const Cursor& cursor) {
  return absl::WebSafeBase64Escape(
      format_json(JsonView::array({cursor.zone, cursor.zone_page_token})));
}

Result<Cursor> decode_cursor(const std::string& page_token) {
  std::string text;
  absl::WebSafeBase64Unescape(page_token, &text);
  const auto fields = nlohmann::json::parse(text, nullptr, false);
  if (!fields.is_array() || fields.size() != 2 || !fields[0].is_string() ||
      !fields[1].is_string()) {
    return absl::InvalidArgumentError("page_token is not the next_page_token of an earlier page");
  }
  return Cursor{fields[0], fields[1]};
}

// Collects one page.
class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(CallPointer call, pb::VolumeFilter filter, Cursor start, std::uint32_t page_size,
          bool is_single_zone)
      : call_(std::move(call)),
        filter_(std::move(filter)),
        cursor_(std::move(start)),
        page_size_(page_size),
        is_single_zone_(is_single_zone) {}

  void read_zone() {
    const Result<ZoneClient*> zone = call_->context.find_zone(cursor_->zone);
    if (!zone.ok()) return handle_reply(zone.status());
    pb::ControllerRequest request = call_->make_controller_request();
    request.mutable_list_volumes()->set_page_token(cursor_->zone_page_token);
    request.mutable_list_volumes()->set_page_size(page_size_ - volumes_.size());
    *request.mutable_list_volumes()->mutable_filter() = filter_;
    (*zone)->call_controller(std::move(request), call_->make_short_ticket(),
                             [self = shared_from_this()](const Result<pb::ControllerReply>& reply) {
                               self->handle_reply(reply);
                             });
  }

 private:
  void handle_reply(const Result<pb::ControllerReply>& reply) {
    if (reply.ok()) {
      for (const pb::Volume& volume : reply->page().volumes()) {
        volumes_.push_back(render_volume(cursor_->zone, volume));
      }
      if (reply->page().is_incomplete()) unreachable_zones_.push_back(cursor_->zone);
      cursor_->zone_page_token = reply->page().next_page_token();
      if (!cursor_->zone_page_token.empty()) return respond_with_page();
    } else if (to_api_error(reply.status()).http_status == 503) {
      unreachable_zones_.push_back(cursor_->zone);
    } else {
      return call_->fail(reply.status());
    }
    move_to_next_zone();
    const bool has_time = call_->context.runtime.get_time() < call_->deadline;
    if (cursor_ && has_time && volumes_.size() < page_size_) return read_zone();
    respond_with_page();
  }

  void move_to_next_zone() {
    const ZoneClients& zones = call_->context.zones;
    const auto next = zones.upper_bound(cursor_->zone);
    cursor_.reset();
    if (!is_single_zone_ && next != zones.end()) cursor_ = Cursor{next->first};
  }

  void respond_with_page() {
    call_->respond(render_object(
        {{"volumes", std::move(volumes_)},
         {"next_page_token", cursor_ ? JsonView(encode_cursor(*cursor_)) : JsonView()},
         {"unreachable_zones", unreachable_zones_}}));
  }

  CallPointer call_;
  pb::VolumeFilter filter_;
  std::optional<Cursor> cursor_;  // Empty after the last zone.
  std::uint32_t page_size_;
  bool is_single_zone_;
  JsonView volumes_ = JsonView::array();
  std::vector<std::string> unreachable_zones_;
};

Result<pb::VolumeFilter> read_filter(RoutedCall& call) {
  BULKHEAD_RETURN_IF_ERROR(call.make_tenant_request().status());
  pb::VolumeFilter filter;
  for (const auto& [key, field] :
       {std::pair("tenant", filter.mutable_tenant()), std::pair("host", filter.mutable_host()),
        std::pair("label", filter.mutable_label()),
        std::pair("server", filter.mutable_server_name())}) {
    if (!call.query.contains(key)) continue;
    *field = call.query[key];
    // A script that evacuates the host of an unset variable must not get every volume.
    if (field->empty()) return make_error(StatusCode::kInvalidArgument, "{} is empty", key);
  }
  filter.set_search(call.query["search"]);
  filter.set_is_unhealthy(call.query.contains("unhealthy"));
  if (filter.is_unhealthy() && call.query["unhealthy"] != "true") {
    return absl::InvalidArgumentError("unhealthy must be 'true' or absent");
  }
  return filter;
}

Status list_volumes(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(page_size, call->get_page_size());
  BULKHEAD_ASSIGN_OR_RETURN(filter, read_filter(*call));
  const std::string zone = call->query["zone"];
  Cursor start{zone.empty() ? call->context.zones.begin()->first : zone};
  if (const std::string& page_token = call->query["page_token"]; !page_token.empty()) {
    BULKHEAD_ASSIGN_OR_RETURN(cursor, decode_cursor(page_token));
    if (!zone.empty() && cursor.zone != zone) {
      return make_error(StatusCode::kInvalidArgument, "page_token is not from a page of zone '{}'",
                        zone);
    }
    start = std::move(cursor);
  }
  std::make_shared<Listing>(call, std::move(filter), std::move(start), page_size, !zone.empty())
      ->read_zone();
  return {};
}

Status list_top_volumes(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(limit, call->get_query_count("limit", 1, 100, 20));
  pb::ListTopVolumes::Order order = pb::ListTopVolumes::IOPS;
  if (const std::string& text = call->query["order"];
      !text.empty() && !pb::ListTopVolumes::Order_Parse(absl::AsciiStrToUpper(text), &order)) {
    return make_error(StatusCode::kInvalidArgument, "order is '{}', not iops, bandwidth or wait",
                      text);
  }
  pb::ControllerRequest request = call->make_controller_request();
  request.mutable_list_top_volumes()->set_order(order);
  request.mutable_list_top_volumes()->set_limit(limit);
  request.mutable_list_top_volumes()->set_server_name(call->query["server"]);
  zone->call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(call, [zone](const CallPointer& call, const pb::ControllerReply& reply) {
        call->respond(JsonView::object(
            {{"volumes", render_array(reply.page().volumes(),
                                      std::bind_front(render_volume, zone->get_name()))}}));
      }));
  return {};
}

JsonView render_usage(const pb::UsagePage::Entry& entry) {
  return {{"tenant", entry.tenant()},
          {"volume_count", entry.volume_count()},
          {"size_bytes", entry.size_bytes()},
          {"used_bytes", entry.used_bytes()},
          {"snapshot_bytes", entry.snapshot_bytes()},
          {"charged_bytes", entry.charged_bytes()},
          {"unmeasured_pair_count", entry.unmeasured_pair_count()}};
}

Status list_usage(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_tenant_request());
  request.mutable_list_usage()->set_tenant(call->query["tenant"]);
  request.mutable_list_usage()->set_page_token(call->query["page_token"]);
  zone->call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(call, [](const CallPointer& call, const pb::ControllerReply& reply) {
        const pb::UsagePage& page = reply.usage_page();
        call->respond(
            render_object({{"tenants", render_array(page.entries(), render_usage)},
                           {"next_page_token", render_optional_text(page.next_page_token())}}));
      }));
  return {};
}

}  // namespace

void add_listing_routes(Router& router) {
  router.add_route({"GET",
                    "/v1/volumes",
                    Access::kTenant,
                    list_volumes,
                    {"zone", "page_size", "page_token", "tenant", "host", "server", "search",
                     "label", "unhealthy"}});
  router.add_route({"GET",
                    "/v1/zones/{zone}/top-volumes",
                    Access::kOperator,
                    list_top_volumes,
                    {"order", "limit", "server"}});
  router.add_route(
      {"GET", "/v1/zones/{zone}/usage", Access::kTenant, list_usage, {"tenant", "page_token"}});
}

}  // namespace bulkhead
