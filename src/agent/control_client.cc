#include "agent/control_client.h"

#include "agent/exported_volume_json.h"

namespace bulkhead {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(30);

}  // namespace

AgentClient::AgentClient(EventLoop& loop, std::filesystem::path control_socket)
    : loop_(loop),
      control_socket_(std::move(control_socket)),
      client_(loop, {.connect = {.address = make_unix_address(control_socket_)}}) {}

template <typename Value>
Result<Value> AgentClient::call(HttpRequest request, const char* reply_key) {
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
    if (response->status == 200) return body.at(reply_key).get<Value>();
    return make_error(StatusCode::kFailedPrecondition, "the agent refused the request: {}",
                      body.at("error").get<std::string>());
  } catch (const nlohmann::json::exception& error) {
    return make_error(StatusCode::kInternal, "the agent's reply with status {} is malformed: {}",
                      response->status, error.what());
  }
}

Result<std::string> AgentClient::get_host_name() {
  return call<std::string>({.target = "/v1/host"}, "host");
}

Result<ExportedVolume> AgentClient::add_attachment(std::string attachment_json) {
  return call<ExportedVolume>(
      {.method = "POST", .target = "/v1/attachments", .body = std::move(attachment_json)},
      "attachment");
}

Status AgentClient::remove_attachment(std::string_view volume_id) {
  return call<bool>(
             {.method = "DELETE", .target = "/v1/attachments/" + encode_url_component(volume_id)},
             "was_attached")
      .status();
}

}  // namespace bulkhead
