#pragma once

#include <linux/ioctl.h>
#include <linux/ublk_cmd.h>

#include <cstdint>
#include <span>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead::ublk {

// Debian 12's header is that of Linux 6.1, which lacks these.
inline constexpr std::uint64_t kUserCopyFeature = 1U << 7;
inline constexpr std::uint64_t kUpdateSizeFeature = 1U << 10;

enum class Command : std::uint32_t {
  kGetInfo = _IOR('u', UBLK_CMD_GET_DEV_INFO, ublksrv_ctrl_cmd),
  kAdd = _IOWR('u', UBLK_CMD_ADD_DEV, ublksrv_ctrl_cmd),
  kStart = _IOWR('u', UBLK_CMD_START_DEV, ublksrv_ctrl_cmd),
  kStop = _IOWR('u', UBLK_CMD_STOP_DEV, ublksrv_ctrl_cmd),
  kSetParameters = _IOWR('u', UBLK_CMD_SET_PARAMS, ublksrv_ctrl_cmd),
  kGetParameters = _IOR('u', UBLK_CMD_GET_PARAMS, ublksrv_ctrl_cmd),
  kStartRecovery = _IOWR('u', UBLK_CMD_START_USER_RECOVERY, ublksrv_ctrl_cmd),
  kEndRecovery = _IOWR('u', UBLK_CMD_END_USER_RECOVERY, ublksrv_ctrl_cmd),
  kGetFeatures = _IOR('u', 0x13, ublksrv_ctrl_cmd),
  kDelete = _IOR('u', 0x14, ublksrv_ctrl_cmd),  // Does not wait for the device's last close.
  kUpdateSize = _IOWR('u', 0x15, ublksrv_ctrl_cmd),
};

struct CommandArguments {
  std::span<std::uint8_t> buffer{};  // It must stay valid until the command has completed.
  std::uint64_t value = 0;
};

// More than the 256 requests of the kernel's I/O schedulers. Linux 6.12 notices the agent's exit at
// once only if a tag is free, and otherwise when a request times out.
inline constexpr std::uint16_t kQueueDepth = 512;
inline constexpr std::uint64_t kKernelSectorSize = 512;

// The kernel's interface to one device number with one queue. Callbacks run from the event loop,
// and must not destroy the driver.
class Driver {
 public:
  using Tag = std::uint16_t;
  // `error_number` is 0 or an errno value.
  using CommandCallback = absl::AnyInvocable<void(int error_number)>;
  // Without an error, `tag` has `request` until commit_request().
  using RequestHandler =
      absl::AnyInvocable<void(Tag tag, int error_number, const ublksrv_io_desc& request)>;

  virtual ~Driver() = default;

  // The first call. It may be repeated after an error.
  virtual Status open_control() = 0;
  // One at a time.
  virtual void send_command(Command command, CommandArguments arguments,
                            CommandCallback on_done) = 0;

  // Fetches a request for each tag. It may be repeated after an error.
  virtual Status open_queue(RequestHandler handler) = 0;
  // Only once the device has stopped.
  virtual void close_queue() = 0;
  virtual Status read_data(Tag tag, std::uint64_t offset, std::span<std::uint8_t> data) = 0;
  virtual Status write_data(Tag tag, std::uint64_t offset, std::span<const std::uint8_t> data) = 0;
  // Also fetches the tag's next request. `result` is a byte count or a negated errno value.
  virtual void commit_request(Tag tag, int result) = 0;
};

}  // namespace bulkhead::ublk
