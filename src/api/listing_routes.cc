// Lists volumes, one zone after another.

#include <absl/strings/escaping.h>

#include "api/router.h"

namespace bulkhead {
namespace {

constexpr std::uint32_t kDefaultPageSize = 100;
constexpr std::uint32_t kMaxPageSize = 1000;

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
  Listing(CallPointer call, Cursor start, std::uint32_t page_size, bool is_single_zone)
      : call_(std::move(call)),
        cursor_(std::move(start)),
        page_size_(page_size),
        is_single_zone_(is_single_zone) {}

  void read_zone() {
    const Result<ZoneClient*> zone = call_->context.find_zone(cursor_->zone);
    if (!zone.ok()) return handle_reply(zone.status());
    pb::ControllerRequest request = call_->make_controller_request();
    request.mutable_list_volumes()->set_page_token(cursor_->zone_page_token);
    request.mutable_list_volumes()->set_page_size(page_size_ - volumes_.size());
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
    call_->respond({{"volumes", std::move(volumes_)},
                    {"next_page_token", cursor_ ? JsonView(encode_cursor(*cursor_)) : JsonView()},
                    {"unreachable_zones", unreachable_zones_}});
  }

  CallPointer call_;
  std::optional<Cursor> cursor_;  // Empty after the last zone.
  std::uint32_t page_size_;
  bool is_single_zone_;
  JsonView volumes_ = JsonView::array();
  std::vector<std::string> unreachable_zones_;
};

Status list_volumes(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(page_size,
                            call->get_query_count("page_size", 1, kMaxPageSize, kDefaultPageSize));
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
  std::make_shared<Listing>(call, std::move(start), page_size, !zone.empty())->read_zone();
  return {};
}

}  // namespace

void add_listing_routes(Router& router) {
  router.add_route(
      {"GET", "/v1/volumes", Access::kTenant, list_volumes, {"zone", "page_size", "page_token"}});
}

}  // namespace bulkhead
