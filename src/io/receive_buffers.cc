#include "io/receive_buffers.h"

#include <sys/mman.h>
#include <unistd.h>

namespace bulkhead {
namespace {

// Occasional large reads would make every buffer resident in turn (journal/soak.md). So a buffer
// that is seldom used gives up its tail: the pages that a 4 KiB write and its header do not need.
constexpr std::size_t kHeadSize = 2 * kBlockSize;
// Limits the cost to 320 system calls a second, and spares a busy loop altogether.
constexpr Duration kMinReleaseInterval = std::chrono::milliseconds(100);

void release_tail(Buffer& buffer) {
  // The kernel rounds the length up to whole pages, and a larger page would include other data.
  if (::getpagesize() != kBlockSize) return;
  ::madvise(buffer.data() + kHeadSize, buffer.size() - kHeadSize, MADV_DONTNEED);
}

Buffer allocate_zeroed_page(std::size_t page_size) {
  const Buffer memory = Buffer::allocate_zeroed(2 * page_size);
  const auto address = reinterpret_cast<std::uintptr_t>(memory.data());
  return memory.slice(round_up(address, page_size) - address, page_size);
}

}  // namespace

ReceiveBuffers::ReceiveBuffers(std::size_t page_size) : entries_(allocate_zeroed_page(page_size)) {
  for (unsigned index = 0; index < kCount; ++index) {
    slots_[index].buffer = Buffer::allocate(kSize);
    provide_buffer(index);
  }
}

io_uring_buf* ReceiveBuffers::get_entries() {
  return reinterpret_cast<io_uring_buf*>(entries_.data());
}

Buffer ReceiveBuffers::take_bytes(unsigned index, std::size_t size, Time now) {
  Slot& slot = slots_.at(index);
  Buffer bytes = trim_receive_buffer(slot.buffer, size);
  if (!slot.buffer.is_unique()) slot.buffer = Buffer::allocate(kSize);
  slot.is_tail_resident |= size > kHeadSize;
  if (slot.is_tail_resident && now - slot.used_at >= kMinReleaseInterval) {
    release_tail(slot.buffer);
    slot.is_tail_resident = false;
  }
  slot.used_at = now;
  provide_buffer(index);
  return bytes;
}

void ReceiveBuffers::provide_buffer(unsigned index) {
  // The ring's tail overlays the reserved field of its first entry.
  std::uint16_t& tail = get_entries()[0].resv;
  io_uring_buf& entry = get_entries()[tail % kCount];
  entry.addr = reinterpret_cast<std::uintptr_t>(slots_[index].buffer.data());
  entry.len = kSize;
  entry.bid = index;
  __atomic_store_n(&tail, tail + 1, __ATOMIC_RELEASE);
}

Buffer trim_receive_buffer(const Buffer& buffer, std::size_t size) {
  if (size > buffer.size() / 4) return buffer.slice(0, size);
  return Buffer::copy_from(buffer.as_span().first(size));
}

}  // namespace bulkhead
