#include "csi/node_devices.h"

#include <algorithm>

#include "csi/block_device.h"
#include "csi/device_pins.h"
#include "csi/polling.h"

namespace bulkhead::csi {

Result<NodeDevices> NodeDevices::create(const NodeConfig& config) {
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create({.busy_poll_limit = Duration::zero()}));
  NodeDevices devices;
  devices.config_ = config;
  devices.loop_ = std::move(loop);
  devices.agent_ = std::make_unique<AgentClient>(*devices.loop_, config.agent_socket);
  if (config.protocol == DeviceProtocol::kNbd) devices.connector_ = create_kernel_connector();
  if (config.protocol == DeviceProtocol::kNbdfuse)
    devices.connector_ = create_fuse_connector(config.nbdfuse_directory);
  return devices;
}

Result<NodeIdentity> NodeDevices::get_identity() {
  BULKHEAD_ASSIGN_OR_RETURN(identity, agent_->get_identity());
  BULKHEAD_ASSIGN_OR_RETURN(public_key, agent_->get_public_key());
  return NodeIdentity{identity.host, identity.agent_id, public_key};
}

Status NodeDevices::check_support() {
  BULKHEAD_RETURN_IF_ERROR(agent_->get_identity().status());
  if (connector_) return connector_->check_support();
  Status status = agent_->query_ublk_support().status();
  if (status.ok() || absl::IsUnavailable(status)) return status;
  return make_error(
      StatusCode::kFailedPrecondition,
      "this host cannot use ublk: {}. Prepare it as docs/using/ublk.md describes, or set "
      "node.protocol to \"nbd\", with which pods do not survive a crash of the agent",
      get_message(status));
}

Result<std::filesystem::path> NodeDevices::open_device(const std::string& volume_id,
                                                       const std::string& attachment) {
  BULKHEAD_RETURN_IF_ERROR(check_support());
  BULKHEAD_ASSIGN_OR_RETURN(exported,
                            agent_->add_attachment(attachment, connector_ ? "nbd" : "ublk"));
  if (exported.id != volume_id) {
    return make_error(StatusCode::kInvalidArgument, "publish_context is for volume {}, not {}",
                      exported.id, volume_id);
  }
  if (!connector_) return exported.device_path;
  if (const auto device = connector_->find_device(volume_id);
      device && check_readable(*device).ok())
    return *device;
  // A crash of the agent, or the end of an earlier attachment, leaves a device that fails.
  BULKHEAD_RETURN_IF_ERROR(disconnect_nbd(volume_id));
  BULKHEAD_RETURN_IF_ERROR(connector_->connect(volume_id, exported.nbd_uri));
  return find_device(volume_id);
}

Result<std::filesystem::path> NodeDevices::find_device(const std::string& volume_id) {
  BULKHEAD_ASSIGN_OR_RETURN(exported, find_export(volume_id));
  if (exported && !exported->device_path.empty()) return exported->device_path;
  if (exported && connector_) {
    if (const auto device = connector_->find_device(volume_id)) return *device;
  }
  return make_error(StatusCode::kNotFound,
                    "volume {} is not staged on this node, or was detached by force", volume_id);
}

Result<std::uint64_t> NodeDevices::get_attachment_number(const std::string& volume_id) {
  BULKHEAD_ASSIGN_OR_RETURN(exported, find_export(volume_id));
  if (exported) return exported->attachment_number;
  return make_error(StatusCode::kNotFound, "volume {} was detached by force", volume_id);
}

Status NodeDevices::close_device(const std::string& volume_id) {
  if (connector_) BULKHEAD_RETURN_IF_ERROR(disconnect_nbd(volume_id));
  BULKHEAD_ASSIGN_OR_RETURN(exported, find_export(volume_id));
  if (!exported) return {};
  BULKHEAD_RETURN_IF_ERROR(retry_while_busy([&] { return agent_->settle_attachment(*exported); }));
  return agent_->remove_attachment(*exported);
}

Result<std::optional<ExportedVolume>> NodeDevices::find_export(const std::string& volume_id) {
  BULKHEAD_ASSIGN_OR_RETURN(exports, agent_->list_attachments());
  const auto found = std::ranges::find(exports, volume_id, &ExportedVolume::id);
  return found != exports.end() ? std::optional(*found) : std::nullopt;
}

Status NodeDevices::disconnect_nbd(const std::string& volume_id) {
  if (const auto device = connector_->find_device(volume_id)) {
    BULKHEAD_RETURN_IF_ERROR(check_unpinned(*device));
    BULKHEAD_RETURN_IF_ERROR(retry_while_busy([&] { return check_unclaimed(*device); }));
  }
  BULKHEAD_RETURN_IF_ERROR(connector_->disconnect(volume_id));
  return retry_while_busy([&] {
    const auto device = connector_->find_device(volume_id);
    if (!device) return Status();
    return make_error(StatusCode::kFailedPrecondition, "{} is still open", device->string());
  });
}

}  // namespace bulkhead::csi
