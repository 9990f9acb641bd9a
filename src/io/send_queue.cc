#include "io/send_queue.h"

#include <algorithm>

#include "common/check.h"
#include "common/types.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMinChunkSize = 512;
constexpr std::size_t kMaxChunkSize = 128 * kKiB;

}  // namespace

void SendQueue::append(Buffer bytes) {
  if (bytes.empty()) return;
  size_ += bytes.size();
  slices_.push_back(std::move(bytes));
  is_last_slice_in_chunk_ = false;
}

void SendQueue::append_copy(std::span<const std::uint8_t> bytes) {
  std::copy_n(bytes.data(), bytes.size(), append_uninitialized(bytes.size()).data());
}

std::span<std::uint8_t> SendQueue::append_uninitialized(std::size_t size) {
  if (size == 0) return {};
  if (size > chunk_.size() - chunk_used_) {
    // Chunks grow with the backlog, so a heartbeat takes little memory and a burst few slices.
    chunk_ = Buffer::allocate(
        std::max(size, std::clamp(4 * chunk_.size(), kMinChunkSize, kMaxChunkSize)));
    chunk_used_ = 0;
    is_last_slice_in_chunk_ = false;
  }
  if (is_last_slice_in_chunk_) {
    const std::size_t last_size = slices_.back().size();
    slices_.back() = chunk_.slice(chunk_used_ - last_size, last_size + size);
  } else {
    slices_.push_back(chunk_.slice(chunk_used_, size));
  }
  is_last_slice_in_chunk_ = true;
  size_ += size;
  chunk_used_ += size;
  return chunk_.as_span().subspan(chunk_used_ - size, size);
}

void SendQueue::remove_prefix(std::size_t size) {
  BULKHEAD_CHECK(size <= size_, "size={} queue size={}", size, size_);
  size_ -= size;
  while (size > 0) {
    Buffer& slice = slices_[first_index_];
    const std::size_t removed_size = std::min(size, slice.size());
    slice.remove_prefix(removed_size);
    size -= removed_size;
    if (slice.empty()) ++first_index_;
  }
  if (2 * first_index_ >= slices_.size()) {
    slices_.erase(slices_.begin(), slices_.begin() + static_cast<std::ptrdiff_t>(first_index_));
    first_index_ = 0;
  }
  if (empty()) {
    chunk_ = {};
    chunk_used_ = 0;
    is_last_slice_in_chunk_ = false;
  }
}

}  // namespace bulkhead
