#include "csi/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "common/names.h"

namespace bulkhead::csi {
namespace {

DeviceProtocol read_protocol(ConfigReader& reader) {
  const std::string name =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(reader.get_string("node.protocol", "ublk")));
  if (name == "nbd") return DeviceProtocol::kNbd;
  if (name == "nbdfuse") return DeviceProtocol::kNbdfuse;
  if (name != "ublk") reader.reject_value("node.protocol", R"(must be "ublk", "nbd" or "nbdfuse")");
  return DeviceProtocol::kUblk;
}

std::filesystem::path read_absolute_path(ConfigReader& reader, std::string_view key,
                                         const std::string& default_value) {
  const std::string text = reader.get_string(key, default_value);
  return text.empty() ? ""
                      : std::filesystem::absolute(reader.resolve_path(text)).lexically_normal();
}

NodeConfig read_node_config(ConfigReader& reader) {
  NodeConfig config{
      .zone = reader.get_string("node.zone"),
      .agent_socket = read_absolute_path(reader, "node.agent_socket", "/run/bulkhead/control.sock"),
      .protocol = read_protocol(reader),
      .registration_socket = read_absolute_path(reader, "node.registration_socket", "")};
  reader.check_value("node.zone", check_name("zone", config.zone));
  return config;
}

}  // namespace

Result<PluginConfig> read_plugin_config(ConfigReader reader, std::string_view default_endpoint) {
  const std::string endpoint = reader.get_string("endpoint", std::string(default_endpoint));
  PluginConfig config{.socket = std::string(absl::StripPrefix(endpoint, "unix://"))};
  if (!config.socket.is_absolute()) {
    reader.reject_value("endpoint", "it or CSI_ENDPOINT must be unix:// and an absolute path");
  }
  if (reader.has_key("controller"))
    config.client_config = reader.get_path("controller.client_config");
  if (reader.has_key("node")) {
    config.node = read_node_config(reader);
    config.node->nbdfuse_directory = config.socket.parent_path() / "nbdfuse";
  }
  BULKHEAD_RETURN_IF_ERROR(reader.finish());
  if (config.client_config || config.node) return config;
  return absl::InvalidArgumentError("the configuration needs [controller], [node] or both");
}

}  // namespace bulkhead::csi
