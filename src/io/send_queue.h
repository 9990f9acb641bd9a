#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/buffer.h"

namespace bulkhead {

// Bytes that wait to be sent, as a list of slices. Bytes never move once they are queued, so the
// kernel may read them while more are appended. An empty queue holds no buffer.
class SendQueue {
 public:
  // Shares `bytes`.
  void append(Buffer bytes);
  // Consecutive copies form one slice while they fit in a chunk.
  void append_copy(std::span<const std::uint8_t> bytes);
  // Appends `size` contiguous bytes, for the caller to fill.
  std::span<std::uint8_t> append_uninitialized(std::size_t size);
  void remove_prefix(std::size_t size);

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::span<const Buffer> get_slices() const {
    return std::span(slices_).subspan(first_index_);
  }

 private:
  std::vector<Buffer> slices_;
  std::size_t first_index_ = 0;
  std::size_t size_ = 0;
  Buffer chunk_;  // Copies go here.
  std::size_t chunk_used_ = 0;
  bool is_last_slice_in_chunk_ = false;
};

}  // namespace bulkhead
