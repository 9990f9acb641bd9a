#include "vhost_user/descriptor_events.h"

#include <sys/uio.h>

#include <filesystem>

#include "io/ring.h"

namespace bulkhead::vhost_user {

void DescriptorWatch::start(const FileDescriptor& descriptor, unsigned events, Callback on_event) {
  stop();
  operation_id_ = loop_.get_ring().start_poll(
      descriptor.get(), events,
      scope_.wrap([this, on_event = std::move(on_event)](int, std::uint32_t) mutable {
        operation_id_ = 0;
        on_event();
      }));
}

void DescriptorWatch::stop() {
  if (operation_id_ == 0) return;
  scope_.cancel();
  loop_.get_ring().cancel_operation(std::exchange(operation_id_, 0));
}

EventSignaler::~EventSignaler() { loop_.get_ring().cancel_operation(operation_id_); }

// write() would block the thread if the client had raised the counter to its maximum.
void EventSignaler::send_signal() {
  needs_repetition_ = is_pending();
  if (is_pending() || event_ == nullptr) return;
  static constexpr std::uint64_t kIncrement = 1;
  operation_id_ = loop_.get_ring().start_operation(
      [&](io_uring_sqe* entry) {
        io_uring_prep_write(entry, event_->get(), &kIncrement, sizeof(kIncrement), 0);
      },
      scope_.wrap([this, event = event_](int, std::uint32_t) {
        operation_id_ = 0;
        if (needs_repetition_) send_signal();
        if (!is_pending()) on_sent_();
      }));
}

Status check_eventfd(const FileDescriptor& descriptor) {
  std::error_code error;
  const std::filesystem::path path = fmt::format("/proc/self/fd/{}", descriptor.get());
  if (std::filesystem::read_symlink(path, error) == "anon_inode:[eventfd]") return {};
  return absl::InvalidArgumentError("a queue's descriptor is not an eventfd");
}

void reset_eventfd(const FileDescriptor& event) {
  std::uint64_t count = 0;
  const iovec buffer{&count, sizeof(count)};
  std::ignore = ::preadv2(event.get(), &buffer, 1, -1, RWF_NOWAIT);
}

}  // namespace bulkhead::vhost_user
