#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/status.h"
#include "common/types.h"
#include "security/identity.h"

namespace bulkhead {

// The client and the server set Host, Connection and Content-Length themselves.
using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // The path and the query, percent-encoded.
  HttpHeaders headers;
  std::string body;
  // Set by the server.
  std::string peer_address;
  std::optional<Role> peer_role;    // Empty without a client certificate.
  std::optional<Time> received_at;  // By the kernel.
  bool is_abandoned = false;  // The client had closed the connection before the request was read.
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  std::string body;
};

// Ignores the letter case of `name`.
std::optional<std::string_view> find_header(const HttpHeaders& headers, std::string_view name);

// A request target, decoded.
struct HttpTarget {
  std::vector<std::string> segments;
  std::map<std::string, std::string, std::less<>> query;
};
Result<HttpTarget> parse_target(std::string_view target);

// Encodes any text as one path segment or query value.
std::string encode_url_component(std::string_view text);

}  // namespace bulkhead
