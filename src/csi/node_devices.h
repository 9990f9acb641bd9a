#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "agent/control_client.h"
#include "csi/config.h"
#include "csi/identifiers.h"
#include "csi/nbd_devices.h"

namespace bulkhead::csi {

// The block devices of this host's volumes, for one CSI call on that call's thread.
class NodeDevices {
 public:
  static Result<NodeDevices> create(const NodeConfig& config);

  [[nodiscard]] const NodeConfig& get_config() const { return config_; }
  Result<NodeIdentity> get_identity();
  // Fails if the agent is down, or the kernel lacks the configured protocol.
  Status check_support();

  // Passes the sealed attach reply to the agent, and returns the device's path. Idempotent.
  Result<std::filesystem::path> open_device(const std::string& volume_id,
                                            const std::string& attachment);
  // Fails with NOT_FOUND if the volume has no device, or its attachment has ended.
  Result<std::filesystem::path> find_device(const std::string& volume_id);
  Result<bool> query_data(const std::string& volume_id) { return agent_->query_data(volume_id); }
  Result<std::uint64_t> get_attachment_number(const std::string& volume_id);
  // Fails while the device is in use. Idempotent.
  Status close_device(const std::string& volume_id);

 private:
  Result<std::optional<ExportedVolume>> find_export(const std::string& volume_id);
  Status disconnect_nbd(const std::string& volume_id);

  NodeConfig config_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<AgentClient> agent_;
  std::unique_ptr<NbdConnector> connector_;  // Null with ublk, whose devices the agent makes.
};

}  // namespace bulkhead::csi
