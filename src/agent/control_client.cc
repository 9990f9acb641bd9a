#include "agent/control_client.h"

#include "agent/exported_volume_json.h"

namespace bulkhead {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(30);

std::string get_target(const ExportedVolume& volume) {
  return "/v1/attachments/" + encode_url_component(volume.id);
}

}  // namespace

AgentClient::AgentClient(EventLoop& loop, std::filesystem::path control_socket)
    : loop_(loop),
      control_socket_(std::move(control_socket)),
      client_(loop, {.connect = {.address = make_unix_address(control_socket_)}}) {}

template <typename Value>
Result<Value> AgentClient::call(HttpRequest request, const char* reply_path) {
  const Result<HttpResponse> response =
      send_and_wait(loop_, client_, std::move(request), kCallTimeout);
  if (!response.ok()) {
    return make_error(StatusCode::kUnavailable,
                      "cannot reach the agent at {}: {}; start it with `bulkhead agent`, or "
                      "correct agent_socket",
                      control_socket_.string(), get_message(response.status()));
  }
  try {
    const auto body = nlohmann::json::parse(response->body);
    if (response->status == 200)
      return body.at(nlohmann::json::json_pointer(reply_path)).get<Value>();
    return make_error(
        response->status == 404 ? StatusCode::kUnimplemented : StatusCode::kFailedPrecondition,
        "the agent refused the request: {}", body.at("error").get<std::string>());
  } catch (const nlohmann::json::exception& error) {
    return make_error(StatusCode::kInternal, "the agent's reply with status {} is malformed: {}",
                      response->status, error.what());
  }
}

Result<AgentIdentity> AgentClient::get_identity() {
  return call<AgentIdentity>({.target = "/v1/host"}, "");
}

Result<std::string> AgentClient::get_public_key() {
  return call<std::string>({.target = "/v1/public-key"}, "/public_key");
}

Result<TlsFiles> AgentClient::get_credential_paths() {
  return call<TlsFiles>({.target = "/v1/credentials"}, "");
}

Result<bool> AgentClient::query_ublk_support() {
  return call<bool>({.target = "/v1/protocols/ublk"}, "/supports_resize");
}

Result<std::vector<ExportedVolume>> AgentClient::list_attachments() {
  return call<std::vector<ExportedVolume>>({.target = "/v1/attachments"}, "/attachments");
}

Result<ExportedVolume> AgentClient::add_attachment(std::string attachment_json,
                                                   std::string_view protocol) {
  std::string target = "/v1/attachments";
  if (!protocol.empty()) target += "?protocol=" + encode_url_component(protocol);
  return call<ExportedVolume>(
      {.method = "POST", .target = std::move(target), .body = std::move(attachment_json)},
      "/attachment");
}

Status AgentClient::settle_attachment(const ExportedVolume& volume) {
  return call<bool>({.method = "POST", .target = get_target(volume) + "/settle"}, "/is_settled")
      .status();
}

Result<bool> AgentClient::query_data(const std::string& volume_id) {
  return call<bool>({.target = get_target({.id = volume_id}) + "/allocation"}, "/has_data");
}

Status AgentClient::refresh_attachment(const ExportedVolume& volume) {
  return call<ExportedVolume>({.method = "POST", .target = get_target(volume) + "/refresh"},
                              "/attachment")
      .status();
}

Status AgentClient::remove_attachment(const ExportedVolume& volume) {
  std::string target = get_target(volume);
  if (volume.attachment_number != 0) {
    target += fmt::format("?attachment_number={}", volume.attachment_number);
  }
  return call<bool>({.method = "DELETE", .target = std::move(target)}, "/was_attached").status();
}

}  // namespace bulkhead
