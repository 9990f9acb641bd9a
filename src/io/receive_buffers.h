#pragma once

#include <liburing.h>
#include <unistd.h>

#include <array>

#include "common/buffer.h"
#include "common/types.h"

namespace bulkhead {

// The buffers that all sockets of an io_uring instance share. The kernel takes them in turn, and
// only once data arrives.
class ReceiveBuffers {
 public:
  static constexpr unsigned kCount = 32;
  static constexpr std::size_t kSize = 64 * kKiB;

  // The kernel refuses a ring that does not start at a page boundary.
  explicit ReceiveBuffers(std::size_t page_size = ::getpagesize());

  // The kCount entries to register with the kernel.
  [[nodiscard]] io_uring_buf* get_entries();
  // Returns the `size` bytes that the kernel put in buffer `index`, and provides the buffer again.
  Buffer take_bytes(unsigned index, std::size_t size, Time now);

 private:
  struct Slot {
    Buffer buffer;
    Time used_at;
    bool is_tail_resident = false;
  };

  void provide_buffer(unsigned index);

  Buffer entries_;
  std::array<Slot, kCount> slots_;
};

// Trims the receive buffer `buffer` to `size`. A few bytes are copied, so that whoever keeps them
// does not keep the whole buffer.
Buffer trim_receive_buffer(const Buffer& buffer, std::size_t size);

}  // namespace bulkhead
