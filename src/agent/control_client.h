#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "http/client.h"
#include "io/event_loop.h"
#include "security/pki.h"

namespace bulkhead {

struct ExportedVolume {
  std::string id;
  std::string name;
  std::string zone;
  // Only the protocol's own is not empty.
  std::string nbd_uri;
  std::string vhost_user_socket;
  std::string device_path;
  std::uint64_t attachment_number = 0;
};

// What the API's attach and detach calls take.
struct AgentIdentity {
  std::string host;
  std::string agent_id;
};

// Blocking calls to the agent's control socket (docs/using/attaching.md).
class AgentClient {
 public:
  // `loop` must not be running: each call runs it.
  AgentClient(EventLoop& loop, std::filesystem::path control_socket);

  Result<AgentIdentity> get_identity();
  // For the attach call of an encrypted volume. An agent of 0.4.0 answers with UNIMPLEMENTED.
  Result<std::string> get_public_key();
  // For a program on this host that does its own I/O.
  Result<TlsFiles> get_credential_paths();
  // Whether the host's kernel can resize a ublk device. Fails if the agent cannot serve one.
  Result<bool> query_ublk_support();
  Result<std::vector<ExportedVolume>> list_attachments();
  // `attachment_json` is the API's attach reply. Idempotent. Without `protocol`, an existing
  // attachment keeps its own, and a new one uses NBD.
  Result<ExportedVolume> add_attachment(std::string attachment_json,
                                        std::string_view protocol = {});
  // Waits a few seconds for the writes in progress, and changes nothing. Fails with
  // FAILED_PRECONDITION while the volume has a client.
  Status settle_attachment(const ExportedVolume& volume);
  // Whether the volume's servers store any data of it now.
  Result<bool> query_data(const std::string& volume_id);
  // Makes the agent fetch the attachment's present state from the zone.
  Status refresh_attachment(const ExportedVolume& volume);
  // Succeeds, without effect, if the agent no longer has this attachment of the volume.
  Status remove_attachment(const ExportedVolume& volume);

 private:
  // `reply_path` is a JSON pointer.
  template <typename Value>
  Result<Value> call(HttpRequest request, const char* reply_path);

  EventLoop& loop_;
  std::filesystem::path control_socket_;
  HttpClient client_;
};

}  // namespace bulkhead
