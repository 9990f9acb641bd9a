#include "agent/control_service.h"

#include <absl/strings/numbers.h>

#include "agent/exported_volume_json.h"
#include "client/attachment_document.h"
#include "ublk/kernel_driver.h"

namespace bulkhead {
namespace {

HttpResponse make_response(int status, const nlohmann::json& body) {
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

// Returns a completion that replies with its result under `key`.
template <typename Value>
absl::AnyInvocable<void(Result<Value>)> make_replier(const char* key, HttpResponder respond) {
  return [key, respond = std::move(respond)](const Result<Value>& result) mutable {
    if (result.ok()) return respond(make_response(200, {{key, *result}}));
    respond(
        make_control_error(to_http_status(result.status().code()), get_message(result.status())));
  };
}

Result<pb::AttachmentDocument> parse_own_attachment(const std::string& json,
                                                    const AgentIdentity& identity,
                                                    const SealingKey& sealing_key) {
  BULKHEAD_ASSIGN_OR_RETURN(attachment, parse_attachment_document(json, &sealing_key));
  BULKHEAD_RETURN_IF_ERROR(check_data_key(attachment, sealing_key));
  if (attachment.snapshot_id() != 0) return attachment;  // Any host may read it.
  if (attachment.agent_id().empty() ? attachment.host() == identity.host
                                    : attachment.agent_id() == identity.agent_id) {
    return attachment;
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the attachment is for host {:?} with agent_id {:?}, but this agent is host "
                    "{:?} with agent_id {:?}; attach with the values of GET /v1/host",
                    attachment.host(), attachment.agent_id(), identity.host, identity.agent_id);
}

Result<std::optional<std::uint64_t>> parse_attachment_number(const HttpTarget& target) {
  if (target.query.empty()) return std::nullopt;
  const auto& [key, value] = *target.query.begin();
  std::uint64_t number = 0;
  if (target.query.size() == 1 && key == "attachment_number" && absl::SimpleAtoi(value, &number)) {
    return number;
  }
  return absl::InvalidArgumentError("the only parameter is attachment_number, an integer");
}

Result<std::optional<FrontEndProtocol>> parse_protocol(const HttpTarget& target) {
  if (target.query.empty()) return std::nullopt;
  const auto& [key, value] = *target.query.begin();
  if (target.query.size() == 1 && key == "protocol") return parse_front_end_protocol(value);
  return absl::InvalidArgumentError("the only parameter is protocol");
}

Result<bool> can_resize_ublk_device() {
  BULKHEAD_ASSIGN_OR_RETURN(features, ublk::query_kernel_features());
  return (features & ublk::kUpdateSizeFeature) != 0;
}

void handle_request(AttachmentTable& table, AgentKey& key, const AgentIdentity& identity,
                    const nlohmann::json& credential_paths, const HttpRequest& request,
                    HttpResponder respond) {
  const Result<HttpTarget> target = parse_target(request.target);
  if (!target.ok()) return respond(make_control_error(400, get_message(target.status())));
  const auto is_call = [&](std::string_view method, std::initializer_list<std::string_view> path) {
    return request.method == method &&
           std::ranges::equal(target->segments, path, [](const std::string& segment, auto pattern) {
             return pattern == "*" || segment == pattern;
           });
  };
  if (is_call("GET", {"v1", "host"})) return respond(make_response(200, identity));
  if (is_call("GET", {"v1", "public-key"})) {
    return make_replier<std::string>("public_key", std::move(respond))(key.publish_public_key());
  }
  if (is_call("GET", {"v1", "credentials"})) return respond(make_response(200, credential_paths));
  if (is_call("GET", {"v1", "protocols", "ublk"})) {
    return make_replier<bool>("supports_resize", std::move(respond))(can_resize_ublk_device());
  }
  if (is_call("GET", {"v1", "attachments"})) {
    return respond(make_response(200, {{"attachments", table.list()}}));
  }
  if (is_call("POST", {"v1", "attachments"})) {
    auto reply = make_replier<ExportedVolume>("attachment", std::move(respond));
    const auto protocol = parse_protocol(*target);
    if (!protocol.ok()) return reply(protocol.status());
    const auto attachment = parse_own_attachment(request.body, identity, key.get_sealing_key());
    return attachment.ok() ? table.add(*attachment, *protocol, std::move(reply))
                           : reply(attachment.status());
  }
  if (is_call("POST", {"v1", "attachments", "*", "settle"})) {
    return table.settle(target->segments[2], make_replier<bool>("is_settled", std::move(respond)));
  }
  if (is_call("GET", {"v1", "attachments", "*", "allocation"})) {
    return table.query_data(target->segments[2],
                            make_replier<bool>("has_data", std::move(respond)));
  }
  if (is_call("POST", {"v1", "attachments", "*", "refresh"})) {
    return table.refresh(target->segments[2],
                         make_replier<ExportedVolume>("attachment", std::move(respond)));
  }
  if (is_call("DELETE", {"v1", "attachments", "*"})) {
    auto reply = make_replier<bool>("was_attached", std::move(respond));
    const auto number = parse_attachment_number(*target);
    return number.ok() ? table.remove(target->segments[2], *number, std::move(reply))
                       : reply(number.status());
  }
  respond(make_control_error(
      404, fmt::format("there is no call {} {}", request.method, request.target)));
}

}  // namespace

HttpResponse make_control_error(int status, const std::string& cause) {
  return make_response(status, {{"error", cause}});
}

HttpHandler make_control_handler(AttachmentTable& table, AgentKey& key, AgentIdentity identity,
                                 const TlsFiles& credentials) {
  const nlohmann::json paths = TlsFiles{absolute(credentials.ca), absolute(credentials.certificate),
                                        absolute(credentials.key)};
  return [&table, &key, identity = std::move(identity), paths](const HttpRequest& request,
                                                               HttpResponder respond) {
    handle_request(table, key, identity, paths, request, std::move(respond));
  };
}

}  // namespace bulkhead
