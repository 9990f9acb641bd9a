#include "ublk/device.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "common/bytes.h"
#include "common/file_descriptor.h"

namespace bulkhead::ublk {
namespace {

// The first retries wait for the kernel to release the previous process, while requests are paused.
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(200);
constexpr int kAgentIdShift = 32;

ublksrv_ctrl_dev_info make_info(const DeviceIdentity& identity) {
  ublksrv_ctrl_dev_info info{};
  info.dev_id = identity.number;
  info.nr_hw_queues = 1;
  info.queue_depth = kQueueDepth;
  info.max_io_buf_bytes = kMaxIoSize;
  // The kernel clears the flags that it does not know.
  info.flags =
      UBLK_F_USER_RECOVERY | UBLK_F_USER_RECOVERY_REISSUE | kUserCopyFeature | kUpdateSizeFeature;
  info.ublksrv_flags =
      std::uint64_t{identity.agent_id} << kAgentIdShift | identity.attachment_id.value_or(0);
  return info;
}

// The agent's id changes if its state directory is moved.
bool has_identity(const ublksrv_ctrl_dev_info& info, const DeviceIdentity& identity) {
  return identity.attachment_id
             ? static_cast<std::uint32_t>(info.ublksrv_flags) == identity.attachment_id
             : info.ublksrv_flags >> kAgentIdShift == identity.agent_id;
}

// Without a volatile cache, the kernel takes each answered write for durable, and sends no flush.
ublk_params make_parameters(std::uint64_t size, bool is_read_only) {
  ublk_params parameters{};
  parameters.len = sizeof(parameters);
  parameters.types = UBLK_PARAM_TYPE_BASIC | (is_read_only ? 0 : UBLK_PARAM_TYPE_DISCARD);
  ublk_param_basic& basic = parameters.basic;
  basic.attrs = is_read_only ? UBLK_ATTR_READ_ONLY : 0;
  basic.logical_bs_shift = std::countr_zero(kKernelSectorSize);
  basic.physical_bs_shift = basic.io_min_shift = basic.io_opt_shift = std::countr_zero(kBlockSize);
  basic.max_sectors = kMaxIoSize / kKernelSectorSize;
  basic.dev_sectors = size / kKernelSectorSize;
  ublk_param_discard& discard = parameters.discard;
  discard.discard_granularity = kBlockSize;
  discard.max_discard_sectors = discard.max_write_zeroes_sectors = kGiB / kKernelSectorSize;
  discard.max_discard_segments = 1;
  return parameters;
}

}  // namespace

std::string get_device_path(std::uint32_t device_number) {
  return fmt::format("/dev/ublkb{}", device_number);
}

Device::Device(Runtime& runtime, std::unique_ptr<Driver> driver, DeviceIdentity identity)
    : identity_(identity),
      path_(get_device_path(identity.number)),
      timer_(runtime),
      driver_(std::move(driver)) {
  continue_if_idle();
}

void Device::set_volume(std::uint64_t size, bool is_read_only) {
  volume_size_ = size;
  is_read_only_ = is_read_only;
  continue_if_idle();
}

void Device::wait_until_live(StatusCallback on_done) {
  if (step_ == Step::kServe) return on_done(status_);
  waiters_.push_back(std::move(on_done));
}

void Device::remove(Callback on_removed) {
  is_removing_ = true;
  on_removed_ = std::move(on_removed);
  for (Tag tag = 0; tag < kQueueDepth; ++tag) answer_request(tag, -EIO);
  continue_if_idle();
}

void Device::continue_if_idle() {
  if (is_command_pending_ || timer_.is_pending()) return;
  timer_.start(Duration::zero(), [this] { run_step(step_); });
}

void Device::run_step(Step step) {
  if (is_removing_ && step == Step::kAdd) step = Step::kFinished;
  if (is_removing_ && step > Step::kAdd && step < Step::kStop) step = Step::kStop;
  step_ = step;
  switch (step) {
    case Step::kOpenControl:
      if (const Status status = driver_->open_control(); !status.ok()) {
        return retry_step(step, status);
      }
      return run_step(Step::kLookUp);
    case Step::kLookUp:
      return send_command(Command::kGetInfo, {view_as_bytes(info_)}, Step::kStartRecovery);
    case Step::kAdd:
      if (volume_size_ == 0) return;
      info_ = make_info(identity_);
      return send_command(Command::kAdd, {view_as_bytes(info_)}, Step::kSetParameters);
    case Step::kSetParameters:
      parameters_ = make_parameters(volume_size_, is_read_only_);
      return send_command(Command::kSetParameters, {view_as_bytes(parameters_)}, Step::kStart);
    case Step::kStart:
      return open_queue_and_send(Command::kStart);
    case Step::kStartRecovery:
      return send_command(Command::kStartRecovery, {}, Step::kGetParameters);
    case Step::kGetParameters:
      parameters_.len = sizeof(parameters_);
      return send_command(Command::kGetParameters, {view_as_bytes(parameters_)},
                          Step::kEndRecovery);
    case Step::kEndRecovery:
      if (handler_ != nullptr) {
        handler_->handle_recovery(parameters_.basic.dev_sectors * kKernelSectorSize);
      }
      return open_queue_and_send(Command::kEndRecovery);
    case Step::kServe:
      report_status(status_);
      return update_size();
    // kDelete would also stop the device, but under a lock that every device of the host needs.
    case Step::kStop:
      return send_command(Command::kStop, {}, Step::kDelete);
    case Step::kDelete:
      driver_->close_queue();
      return send_command(Command::kDelete, {}, is_removing_ ? Step::kFinished : Step::kLookUp);
    case Step::kFinished:
      report_status(make_error(StatusCode::kUnavailable, "{} has been removed", path_));
      if (on_removed_) std::exchange(on_removed_, nullptr)();
  }
}

void Device::send_command(Command command, CommandArguments arguments, Step next_step) {
  is_command_pending_ = true;
  driver_->send_command(command, arguments, [this, command, next_step](int error_number) {
    is_command_pending_ = false;
    handle_command_result(command, error_number, next_step);
  });
}

void Device::handle_command_result(Command command, int error_number, Step next_step) {
  if (command == Command::kGetInfo && error_number == ENODEV) return run_step(Step::kAdd);
  if (command == Command::kGetInfo && error_number == 0) return handle_lookup();
  if (command == Command::kStartRecovery) {
    // The kernel has yet to release the previous process.
    if (error_number == EBUSY) return retry_step(step_, {});
    // That process died after it had started a recovery.
    if (error_number == EINVAL) error_number = 0;
  }
  // The number is free once the kernel has released the deleted device.
  if (error_number == 0 && next_step == Step::kLookUp) return retry_step(next_step, {});
  if (error_number == 0) {
    if (command == Command::kUpdateSize) parameters_.basic.dev_sectors = announced_sector_count_;
    retry_delay_ = {};
    return run_step(next_step);
  }
  const bool is_device_unknown = command == Command::kAdd || error_number == ENODEV;
  retry_step(is_device_unknown && step_ != Step::kServe ? Step::kLookUp : step_,
             make_system_error(error_number, "ublk command {:#x} failed for {}",
                               _IOC_NR(static_cast<std::uint32_t>(command)), path_));
}

void Device::handle_lookup() {
  if (has_identity(info_, identity_)) {
    return run_step(info_.state == UBLK_S_DEV_DEAD ? Step::kDelete : Step::kStartRecovery);
  }
  if (is_removing_) return run_step(Step::kFinished);
  retry_step(
      Step::kLookUp,
      make_error(StatusCode::kFailedPrecondition,
                 "{} belongs to something else; detach the volume, and attach it again", path_));
}

void Device::open_queue_and_send(Command command) {
  const Status status = driver_->open_queue(std::bind_front(&Device::handle_fetch, this));
  if (!status.ok()) return retry_step(step_, status);
  send_command(command, {.value = static_cast<std::uint64_t>(::getpid())}, Step::kServe);
}

void Device::update_size() {
  const std::uint64_t sector_count = volume_size_ / kKernelSectorSize;
  if (sector_count <= parameters_.basic.dev_sectors || !status_.ok()) return;
  const bool is_new_size = std::exchange(announced_sector_count_, sector_count) != sector_count;
  if ((info_.flags & kUpdateSizeFeature) != 0) {
    return send_command(Command::kUpdateSize, {.value = sector_count}, Step::kServe);
  }
  if (!is_new_size) return;
  spdlog::warn(
      "{} gets its volume's size of {} bytes at the next attach, because only Linux 6.16 "
      "and later can resize a ublk device",
      path_, volume_size_);
}

// A removal that fails is given up, because the next agent process repeats it.
void Device::retry_step(Step step, const Status& error) {
  step_ = step;
  if (!error.ok()) {
    if (std::string text = get_message(error); std::exchange(logged_error_, text) != text) {
      spdlog::error("cannot {} {}: {}", is_removing_ ? "remove" : "serve", path_, text);
    }
    if (is_removing_) step_ = Step::kFinished;
  }
  retry_delay_ = std::clamp(retry_delay_ + retry_delay_ / 4, kMinRetryDelay, kMaxRetryDelay);
  timer_.start(retry_delay_, [this] { run_step(step_); });
  if (!error.ok()) report_status(error);
}

void Device::report_status(const Status& status) {
  for (StatusCallback& waiter : std::exchange(waiters_, {})) waiter(status);
}

void Device::handle_fetch(Tag tag, int error_number, const ublksrv_io_desc& request) {
  if (error_number == 0) {
    unanswered_tags_.set(tag);
    if (is_removing_) return answer_request(tag, -EIO);
    if (handler_ != nullptr) handler_->handle_request(tag, request);
    return;
  }
  if (is_removing_ || !status_.ok()) return;
  status_ = make_system_error(error_number,
                              "{} has stopped, so detach the volume and attach it again", path_);
  spdlog::error("{}", get_message(status_));
  // Another program has stopped the device, and its deletion waits for this.
  if (error_number == ENODEV) {
    unanswered_tags_.reset();
    driver_->close_queue();
  }
}

Status Device::check_request(Tag tag) const {
  if (unanswered_tags_.test(tag)) return {};
  return make_error(StatusCode::kAborted, "{} has been removed", path_);
}

Status Device::read_data(Tag tag, std::uint64_t offset, std::span<std::uint8_t> data) {
  BULKHEAD_RETURN_IF_ERROR(check_request(tag));
  return driver_->read_data(tag, offset, data);
}

Status Device::write_data(Tag tag, std::uint64_t offset, std::span<const std::uint8_t> data) {
  BULKHEAD_RETURN_IF_ERROR(check_request(tag));
  return driver_->write_data(tag, offset, data);
}

// During a removal no tag stays unanswered, so a late answer cannot reach the tag's next request.
void Device::answer_request(Tag tag, int result) {
  if (!unanswered_tags_.test(tag)) return;
  unanswered_tags_.reset(tag);
  driver_->commit_request(tag, result);
}

}  // namespace bulkhead::ublk
