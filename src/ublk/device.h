#pragma once

#include <bitset>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/runtime.h"
#include "ublk/driver.h"

namespace bulkhead::ublk {

// The kernel keeps both ids with the device.
struct DeviceIdentity {
  std::uint32_t number = 0;
  std::uint32_t agent_id = 0;
  // Without it, any device of the agent matches.
  std::optional<std::uint32_t> attachment_id;
};

std::string get_device_path(std::uint32_t device_number);

// One block device of the kernel, which outlives the agent's process. An object recovers the device
// from whatever state its predecessor left, or creates it, and repeats every step that fails.
class Device {
 public:
  using Tag = Driver::Tag;
  using StatusCallback = absl::AnyInvocable<void(const Status&)>;

  class Handler {
   public:
    // A recovered device has `size`. It precedes the requests.
    virtual void handle_recovery(std::uint64_t size) = 0;
    // The next process gets a request that stays unanswered.
    virtual void handle_request(Tag tag, const ublksrv_io_desc& request) = 0;

   protected:
    ~Handler() = default;
  };

  Device(Runtime& runtime, std::unique_ptr<Driver> driver, DeviceIdentity identity);

  // Null leaves the requests unanswered.
  void set_handler(Handler* handler) { handler_ = handler; }
  // A device is created only after the first call. An existing one grows if the kernel can do that.
  void set_volume(std::uint64_t size, bool is_read_only);
  // `on_done` runs once the device serves requests, or with the next error.
  void wait_until_live(StatusCallback on_done);
  // Fails the unanswered requests and all later ones, and deletes the device. Do not destroy the
  // object before `on_removed` runs, which may not destroy it either.
  void remove(Callback on_removed);

  Status read_data(Tag tag, std::uint64_t offset, std::span<std::uint8_t> data);
  Status write_data(Tag tag, std::uint64_t offset, std::span<const std::uint8_t> data);
  // `result` is a byte count or a negated errno value.
  void answer_request(Tag tag, int result);

 private:
  enum class Step {
    kOpenControl,
    kLookUp,
    // For a new device:
    kAdd,
    kSetParameters,
    kStart,
    // For an existing one:
    kStartRecovery,
    kGetParameters,
    kEndRecovery,
    kServe,
    kStop,
    kDelete,
    kFinished,
  };

  void run_step(Step step);
  void continue_if_idle();
  void send_command(Command command, CommandArguments arguments, Step next_step);
  void handle_command_result(Command command, int error_number, Step next_step);
  void handle_lookup();
  void open_queue_and_send(Command command);
  void update_size();
  void retry_step(Step step, const Status& error);
  void report_status(const Status& status);
  void handle_fetch(Tag tag, int error_number, const ublksrv_io_desc& request);
  [[nodiscard]] Status check_request(Tag tag) const;

  const DeviceIdentity identity_;
  const std::string path_;
  Step step_ = Step::kOpenControl;
  bool is_command_pending_ = false;
  bool is_removing_ = false;
  Status status_;  // Why the device has stopped by itself.
  std::string logged_error_;
  Duration retry_delay_{};
  std::uint64_t volume_size_ = 0;
  std::uint64_t announced_sector_count_ = 0;  // To the kernel, or else in the log.
  bool is_read_only_ = false;
  ublksrv_ctrl_dev_info info_{};
  ublk_params parameters_{};
  std::bitset<kQueueDepth> unanswered_tags_;
  Handler* handler_ = nullptr;
  std::vector<StatusCallback> waiters_;
  Callback on_removed_;
  Timer timer_;
  std::unique_ptr<Driver> driver_;  // Its commands use `info_` and `parameters_`.
};

}  // namespace bulkhead::ublk
