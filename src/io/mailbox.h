#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include "common/file_descriptor.h"
#include "common/types.h"

namespace bulkhead {

// The part of an EventLoop that other threads use. Each request makes get_event() readable.
class Mailbox {
 public:
  void post(Callback callback) {
    const std::lock_guard lock(mutex_);
    if (is_closed_) return;
    callbacks_.push_back(std::move(callback));
    if (callbacks_.size() == 1) ::eventfd_write(event_.get(), 1);
  }

  void request_stop() {
    const std::lock_guard lock(mutex_);
    is_stop_requested_ = true;
    ::eventfd_write(event_.get(), 1);
  }

  bool take_stop_request() { return is_stop_requested_ && is_stop_requested_.exchange(false); }

  std::vector<Callback> take_callbacks(bool is_final) {
    const std::lock_guard lock(mutex_);
    is_closed_ = is_final;
    eventfd_t count = 0;
    ::eventfd_read(event_.get(), &count);
    return std::exchange(callbacks_, {});
  }

  [[nodiscard]] const FileDescriptor& get_event() const { return event_; }

 private:
  FileDescriptor event_{::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::mutex mutex_;
  std::vector<Callback> callbacks_;
  bool is_closed_ = false;
  std::atomic<bool> is_stop_requested_ = false;
};

}  // namespace bulkhead
