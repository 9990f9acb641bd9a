#include "common/buffer.h"

#include <algorithm>
#include <cstdlib>

#include "common/check.h"
#include "common/types.h"

namespace bulkhead {

Buffer Buffer::allocate(std::size_t size) {
  if (size == 0) return {};
  void* memory = size % kBlockSize == 0 ? std::aligned_alloc(kBlockSize, size) : std::malloc(size);
  BULKHEAD_CHECK(memory != nullptr, "cannot allocate {} bytes", size);
  return {std::shared_ptr<std::uint8_t>(static_cast<std::uint8_t*>(memory), std::free), size};
}

Buffer Buffer::allocate_zeroed(std::size_t size) {
  Buffer buffer = allocate(size);
  std::fill_n(buffer.data(), size, 0);
  return buffer;
}

Buffer Buffer::copy_from(std::span<const std::uint8_t> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data());
  return buffer;
}

Buffer Buffer::copy_from(std::string_view text) {
  return copy_from({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
}

Buffer Buffer::slice(std::size_t offset, std::size_t size) const {
  BULKHEAD_CHECK(offset <= this->size() && size <= this->size() - offset,
                 "offset={} size={} buffer size={}", offset, size, this->size());
  return {std::shared_ptr<std::uint8_t>(data_, data() + offset), size};
}

}  // namespace bulkhead
