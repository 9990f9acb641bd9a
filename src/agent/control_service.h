#pragma once

#include <string>

#include "agent/agent_key.h"
#include "agent/attachment_table.h"
#include "http/server.h"

namespace bulkhead {

// Answers the calls of the control socket, which docs/using/attaching.md lists.
HttpHandler make_control_handler(AttachmentTable& table, AgentKey& key, AgentIdentity identity,
                                 const TlsFiles& credentials);

HttpResponse make_control_error(int status, const std::string& cause);

}  // namespace bulkhead
