#include "agent/control_service.h"

#include "agent/exported_volume_json.h"
#include "client/attachment_document.h"

namespace bulkhead {
namespace {

HttpResponse make_response(int status, const char* key, const nlohmann::json& value) {
  const nlohmann::json body = {{key, value}};
  return {.status = status,
          .headers = {{"Content-Type", "application/json"}},
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

int to_http_status(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return 400;
    case StatusCode::kFailedPrecondition:
      return 409;
    case StatusCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

template <typename Value>
HttpResponse to_response(const char* key, const Result<Value>& result) {
  if (result.ok()) return make_response(200, key, *result);
  return make_control_error(to_http_status(result.status().code()), get_message(result.status()));
}

void add_attachment(AttachmentTable& table, const std::string& json, HttpResponder respond) {
  auto on_done = [respond = std::move(respond)](const Result<ExportedVolume>& result) mutable {
    respond(to_response("attachment", result));
  };
  const auto attachment = parse_attachment_document(json);
  if (!attachment.ok()) return on_done(attachment.status());
  table.add(*attachment, std::move(on_done));
}

}  // namespace

HttpResponse make_control_error(int status, const std::string& cause) {
  return make_response(status, "error", cause);
}

HttpHandler make_control_handler(AttachmentTable& table, std::string host_name) {
  return [&table, host_name = std::move(host_name)](const HttpRequest& request,
                                                    HttpResponder respond) {
    constexpr std::string_view kAttachmentPrefix = "/v1/attachments/";
    if (request.method == "GET" && request.target == "/v1/host") {
      respond(make_response(200, "host", host_name));
    } else if (request.method == "GET" && request.target == "/v1/attachments") {
      respond(make_response(200, "attachments", table.list()));
    } else if (request.method == "POST" && request.target == "/v1/attachments") {
      add_attachment(table, request.body, std::move(respond));
    } else if (request.method == "DELETE" && request.target.starts_with(kAttachmentPrefix)) {
      table.remove(request.target.substr(kAttachmentPrefix.size()),
                   [respond = std::move(respond)](const Result<bool>& result) mutable {
                     respond(to_response("was_attached", result));
                   });
    } else {
      respond(make_control_error(
          404, fmt::format("there is no call {} {}", request.method, request.target)));
    }
  };
}

}  // namespace bulkhead
