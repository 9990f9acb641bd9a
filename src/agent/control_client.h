#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "http/client.h"
#include "io/event_loop.h"

namespace bulkhead {

struct ExportedVolume {
  std::string id;
  std::string name;
  std::string zone;
  std::string nbd_uri;
};

// Blocking calls to the agent's control socket (docs/attaching.md).
class AgentClient {
 public:
  // `loop` must not be running: each call runs it.
  AgentClient(EventLoop& loop, std::filesystem::path control_socket);

  // The `host` to give the API's attach and detach calls.
  Result<std::string> get_host_name();
  // `attachment_json` is the API's attach reply. Idempotent.
  Result<ExportedVolume> add_attachment(std::string attachment_json);
  // Waits a few seconds for requests in progress. Succeeds if the volume is not attached.
  Status remove_attachment(std::string_view volume_id);

 private:
  template <typename Value>
  Result<Value> call(HttpRequest request, const char* reply_key);

  EventLoop& loop_;
  std::filesystem::path control_socket_;
  HttpClient client_;
};

}  // namespace bulkhead
