#pragma once

#include <memory>

#include "common/callback_scope.h"
#include "common/file_descriptor.h"
#include "io/event_loop.h"

// Operations on a client's descriptors. The client shares their flags and can change their state at
// any time, so none relies on O_NONBLOCK or on an earlier poll.
namespace bulkhead::vhost_user {

// A one-shot poll that its destructor cancels.
class DescriptorWatch {
 public:
  explicit DescriptorWatch(EventLoop& loop) : loop_(loop) {}
  DescriptorWatch(const DescriptorWatch&) = delete;
  DescriptorWatch& operator=(const DescriptorWatch&) = delete;
  ~DescriptorWatch() { stop(); }

  // Replaces the pending poll. `on_event` also runs after a hangup.
  void start(const FileDescriptor& descriptor, unsigned events, Callback on_event);
  void stop();

 private:
  EventLoop& loop_;
  std::uint64_t operation_id_ = 0;
  CallbackScope scope_;
};

// Signals an eventfd, with the event loop's next submission.
class EventSignaler {
 public:
  // `on_sent` runs whenever is_pending() becomes false.
  EventSignaler(EventLoop& loop, Callback on_sent) : loop_(loop), on_sent_(std::move(on_sent)) {}
  EventSignaler(const EventSignaler&) = delete;
  EventSignaler& operator=(const EventSignaler&) = delete;
  ~EventSignaler();

  // Without a descriptor, signals have no effect.
  void set_descriptor(std::shared_ptr<FileDescriptor> event) { event_ = std::move(event); }
  void send_signal();
  [[nodiscard]] bool is_pending() const { return operation_id_ != 0; }

 private:
  EventLoop& loop_;
  Callback on_sent_;
  std::shared_ptr<FileDescriptor> event_;
  std::uint64_t operation_id_ = 0;
  bool needs_repetition_ = false;
  CallbackScope scope_;
};

Status check_eventfd(const FileDescriptor& descriptor);
void reset_eventfd(const FileDescriptor& event);

}  // namespace bulkhead::vhost_user
