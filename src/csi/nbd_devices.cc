#include "csi/nbd_devices.h"

#include <absl/strings/numbers.h>
#include <libnbd.h>
#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>

#include <functional>

#include "common/files.h"
#include "csi/block_device.h"
#include "csi/file_system.h"
#include "csi/identifiers.h"
#include "csi/mounts.h"
#include "csi/polling.h"

namespace bulkhead::csi {
namespace {

namespace fs = std::filesystem;

Status send_nbd_command(int command, const std::function<void(nl_msg*)>& add_attributes) {
  const std::unique_ptr<nl_sock, decltype(&nl_socket_free)> socket(nl_socket_alloc(),
                                                                   nl_socket_free);
  int result = genl_connect(socket.get());
  if (result >= 0) result = genl_ctrl_resolve(socket.get(), NBD_GENL_FAMILY_NAME);
  if (result >= 0) {
    nl_msg* message = nlmsg_alloc();  // nl_send_sync() frees it.
    genlmsg_put(message, NL_AUTO_PORT, NL_AUTO_SEQ, result, 0, 0, command, 0);
    add_attributes(message);
    result = nl_send_sync(socket.get(), message);
  }
  if (result >= 0) return {};
  return make_error(StatusCode::kInternal, "the kernel's NBD client refused command {}: {}",
                    command, nl_geterror(result));
}

// Debian 12's nbd-client cannot give a device an identifier.
class KernelConnector final : public NbdConnector {
 public:
  Status check_support() override {
    if (fs::exists("/sys/module/nbd")) return {};
    return absl::FailedPreconditionError("the kernel has no NBD client; run `modprobe nbd`");
  }

  std::optional<fs::path> find_device(const std::string& volume_id) override {
    return find_device_by_attribute("backend", volume_id);
  }

  Status connect(const std::string& volume_id, const std::string& nbd_uri) override {
    const std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle(nbd_create(), nbd_close);
    if (!handle || nbd_set_request_structured_replies(handle.get(), false) != 0 ||
        nbd_connect_uri(handle.get(), nbd_uri.c_str()) != 0) {
      return make_error(StatusCode::kUnavailable, "cannot connect to the agent: {}",
                        nbd_get_error());
    }
    // With one connection and no timeout, a request waits through a stall of any length.
    return send_nbd_command(NBD_CMD_CONNECT, [&](nl_msg* message) {
      nla_put_u64(message, NBD_ATTR_SIZE_BYTES, nbd_get_size(handle.get()));
      nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, 512);  // As with ublk.
      nla_put_u64(message, NBD_ATTR_TIMEOUT, 0);
      nla_put_u64(message, NBD_ATTR_SERVER_FLAGS, NBD_FLAG_HAS_FLAGS | NBD_FLAG_SEND_TRIM);
      nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, volume_id.c_str());
      nlattr* sockets = nla_nest_start(message, NBD_ATTR_SOCKETS);
      nlattr* item = nla_nest_start(message, NBD_SOCK_ITEM);
      nla_put_u32(message, NBD_SOCK_FD, nbd_aio_get_fd(handle.get()));
      nla_nest_end(message, item);
      nla_nest_end(message, sockets);
    });
  }

  Status disconnect(const std::string& volume_id) override {
    const std::optional<fs::path> device = find_device(volume_id);
    std::uint32_t index = 0;
    if (!device || !absl::SimpleAtoi(device->filename().string().substr(3), &index)) return {};
    return send_nbd_command(NBD_CMD_DISCONNECT,
                            [&](nl_msg* message) { nla_put_u32(message, NBD_ATTR_INDEX, index); });
  }
};

class FuseConnector final : public NbdConnector {
 public:
  explicit FuseConnector(fs::path directory) : directory_(std::move(directory)) {}

  Status check_support() override {
    if (fs::exists("/dev/fuse") && fs::exists("/dev/loop-control")) return {};
    return absl::FailedPreconditionError("nbdfuse needs /dev/fuse and /dev/loop-control");
  }

  std::optional<fs::path> find_device(const std::string& volume_id) override {
    return find_device_by_attribute("loop/backing_file", get_file(volume_id).filename());
  }

  Status connect(const std::string& volume_id, const std::string& nbd_uri) override {
    const fs::path file = get_file(volume_id);
    BULKHEAD_RETURN_IF_ERROR(create_private_directory(file.parent_path()));
    BULKHEAD_RETURN_IF_ERROR(
        run_tool({"setsid", "--fork", "nbdfuse", "--connections", "1", file, nbd_uri}));
    if (!poll_until(std::chrono::seconds(20), [&] { return fs::exists(file); })) {
      return make_error(StatusCode::kUnavailable,
                        "nbdfuse has not mounted {}; check that it is installed", file.string());
    }
    return run_tool({"losetup", "--find", "--direct-io=on", "--sector-size=512", file});
  }

  Status disconnect(const std::string& volume_id) override {
    if (const std::optional<fs::path> device = find_device(volume_id))
      BULKHEAD_RETURN_IF_ERROR(run_tool({"losetup", "--detach", *device}));
    // The kernel releases the file in the background.
    return retry_while_busy([&] { return remove_mount_point(get_file(volume_id).parent_path()); });
  }

 private:
  // After a restart of the plugin's container, sysfs shows only the file's name, so it is unique.
  [[nodiscard]] fs::path get_file(const std::string& volume_id) const {
    const fs::path mount_path = directory_ / volume_id;
    return mount_path / compute_digest(mount_path.string());
  }

  fs::path directory_;
};

}  // namespace

std::unique_ptr<NbdConnector> create_kernel_connector() {
  return std::make_unique<KernelConnector>();
}

std::unique_ptr<NbdConnector> create_fuse_connector(const fs::path& directory) {
  return std::make_unique<FuseConnector>(directory);
}

}  // namespace bulkhead::csi
