#include "api_client/client_config.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/config_reader.h"
#include "io/config_values.h"

namespace bulkhead {

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(reader, ConfigReader::open(path));
  ClientConfig config{.api_addresses = read_addresses(reader, "api"),
                      .ca = reader.get_path("ca"),
                      .token = reader.get_string("token"),
                      .network_namespace = reader.get_string("network_namespace", "")};
  if (reader.has_key("agent_socket")) {
    config.agent_socket = reader.get_path("agent_socket").lexically_normal();
  }
  if (!std::ranges::all_of(config.token, absl::ascii_isgraph)) {
    reader.reject_value("token", "it contains a space or a line break; paste it as one word");
  }
  BULKHEAD_RETURN_IF_ERROR(reader.finish());
  return config;
}

}  // namespace bulkhead
