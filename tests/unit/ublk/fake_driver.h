#pragma once

#include <gtest/gtest.h>

#include <cstring>
#include <deque>
#include <map>
#include <optional>

#include "io/runtime.h"
#include "ublk/driver.h"

namespace bulkhead::ublk {

struct KernelRequest {
  std::uint8_t operation = UBLK_IO_OP_READ;
  ByteRange range;
  std::string data;
  std::optional<int> result;
};

// One device number of Linux 6.12's driver, which outlives the processes that serve it.
struct FakeKernel {
  // Like the kernel, it holds the unanswered requests for the next process.
  void release_process() {
    if (info && info->state == UBLK_S_DEV_LIVE) info->state = UBLK_S_DEV_QUIESCED;
    is_queue_open = false;
    for (const auto& [tag, request] : std::exchange(started_requests, {})) {
      waiting_requests.push_back(request);
    }
  }

  [[nodiscard]] bool is_live() const { return info && info->state == UBLK_S_DEV_LIVE; }

  bool is_loaded = true;
  std::uint64_t features = ~kUpdateSizeFeature;
  std::optional<ublksrv_ctrl_dev_info> info;
  ublk_params parameters{};
  bool is_queue_open = false;
  bool has_fetches = false;  // Until a recovery starts.
  int start_count = 0;
  std::map<Command, int> next_errors;
  std::deque<KernelRequest*> waiting_requests;
  std::map<Driver::Tag, KernelRequest*> started_requests;
};

// A command takes effect when it is sent, and completes after kCommandDuration.
class FakeDriver final : public Driver {
 public:
  static constexpr Duration kCommandDuration = std::chrono::milliseconds(1);

  FakeDriver(Runtime& runtime, FakeKernel& kernel)
      : kernel_(kernel), command_timer_(runtime), dispatch_timer_(runtime) {
    dispatch_requests();
  }

  Status open_control() override {
    return kernel_.is_loaded ? Status() : absl::FailedPreconditionError("no module");
  }

  void send_command(Command command, CommandArguments arguments, CommandCallback on_done) override {
    EXPECT_FALSE(command_timer_.is_pending());
    if (command == Command::kStop && !kernel_.started_requests.empty()) {
      return command_timer_.start(kCommandDuration,
                                  [=, this, on_done = std::move(on_done)]() mutable {
                                    send_command(command, arguments, std::move(on_done));
                                  });
    }
    const auto injected = kernel_.next_errors.extract(command);
    const int error_number = injected ? injected.mapped() : execute_command(command, arguments);
    command_timer_.start(kCommandDuration, [error_number, on_done = std::move(on_done)]() mutable {
      on_done(error_number);
    });
  }

  Status open_queue(RequestHandler handler) override {
    EXPECT_TRUE(handler_ || (!kernel_.is_queue_open && !kernel_.has_fetches));
    kernel_.is_queue_open = kernel_.has_fetches = true;
    handler_ = std::move(handler);
    return {};
  }

  void close_queue() override {
    EXPECT_FALSE(kernel_.is_live());
    if (handler_) kernel_.is_queue_open = false;
  }

  Status read_data(Tag tag, std::uint64_t offset, std::span<std::uint8_t> data) override {
    std::memcpy(data.data(), &kernel_.started_requests.at(tag)->data.at(offset), data.size());
    return {};
  }

  Status write_data(Tag tag, std::uint64_t offset, std::span<const std::uint8_t> data) override {
    std::memcpy(&kernel_.started_requests.at(tag)->data.at(offset), data.data(), data.size());
    return {};
  }

  void commit_request(Tag tag, int result) override {
    kernel_.started_requests.at(tag)->result = result;
    kernel_.started_requests.erase(tag);
  }

  // As if another program had stopped the device.
  void stop_device() {
    execute_command(Command::kStop, {});
    handler_(0, ENODEV, {});
  }

 private:
  int execute_command(Command command, CommandArguments arguments) {
    std::uint8_t* const buffer = arguments.buffer.data();
    if (command == Command::kAdd) {
      if (kernel_.info) return EEXIST;
      std::memcpy(&kernel_.info.emplace(), buffer, arguments.buffer.size());
      kernel_.info->flags &= kernel_.features;
      kernel_.has_fetches = false;
      command = Command::kGetInfo;
    }
    if (!kernel_.info) return ENODEV;
    ublksrv_ctrl_dev_info& info = *kernel_.info;
    switch (command) {
      case Command::kGetInfo:
        std::memcpy(buffer, &info, sizeof(info));
        return 0;
      case Command::kSetParameters:
        std::memcpy(&kernel_.parameters, buffer, sizeof(ublk_params));
        return 0;
      case Command::kGetParameters:
        std::memcpy(buffer, &kernel_.parameters, sizeof(ublk_params));
        return 0;
      case Command::kStartRecovery:
        if (!kernel_.has_fetches) return EINVAL;
        if (kernel_.is_queue_open || info.state != UBLK_S_DEV_QUIESCED) return EBUSY;
        kernel_.has_fetches = false;
        return 0;
      case Command::kStart:
      case Command::kEndRecovery:
        EXPECT_TRUE(kernel_.has_fetches && handler_);
        EXPECT_EQ(info.state, command == Command::kStart ? UBLK_S_DEV_DEAD : UBLK_S_DEV_QUIESCED);
        kernel_.start_count += command == Command::kStart ? 1 : 0;
        info.state = UBLK_S_DEV_LIVE;
        return 0;
      case Command::kUpdateSize:
        if ((info.flags & kUpdateSizeFeature) == 0) return EOPNOTSUPP;
        kernel_.parameters.basic.dev_sectors = arguments.value;
        return 0;
      case Command::kStop:
        info.state = UBLK_S_DEV_DEAD;
        for (KernelRequest* request : std::exchange(kernel_.waiting_requests, {})) {
          request->result = -EIO;
        }
        return 0;
      case Command::kDelete:
        EXPECT_EQ(info.state, UBLK_S_DEV_DEAD);
        kernel_.info.reset();
        return 0;
      default:
        return EOPNOTSUPP;
    }
  }

  void dispatch_requests() {
    dispatch_timer_.start(kCommandDuration / 2, [this] { dispatch_requests(); });
    for (Tag tag = 0; handler_ && kernel_.is_live() && !kernel_.waiting_requests.empty(); ++tag) {
      KernelRequest* request = kernel_.waiting_requests.front();
      if (!kernel_.started_requests.emplace(tag, request).second) continue;
      kernel_.waiting_requests.pop_front();
      ublksrv_io_desc description{};
      description.op_flags = request->operation | UBLK_IO_F_META;
      description.start_sector = request->range.offset / kKernelSectorSize;
      description.nr_sectors = request->range.length / kKernelSectorSize;
      handler_(tag, 0, description);
    }
  }

  FakeKernel& kernel_;
  RequestHandler handler_;
  Timer command_timer_;
  Timer dispatch_timer_;
};

}  // namespace bulkhead::ublk
