#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace bulkhead {

// A reference-counted byte range. Copies and slices share the bytes, so nobody writes to a buffer
// after passing it on.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<std::uint8_t> data, std::size_t size)
      : data_(std::move(data)), size_(size) {}

  // The bytes are uninitialized. A multiple of kBlockSize is aligned for O_DIRECT.
  static Buffer allocate(std::size_t size);
  static Buffer allocate_zeroed(std::size_t size);
  static Buffer copy_from(std::span<const std::uint8_t> bytes);
  static Buffer copy_from(std::string_view text);

  [[nodiscard]] Buffer slice(std::size_t offset, std::size_t size) const;
  // Drops the first `size` bytes, and the allocation with the last byte.
  void remove_prefix(std::size_t size);

  // Each thread keeps freed allocations for reuse. This frees those that were not needed since the
  // previous call, and returns the count of bytes still kept.
  static std::size_t trim_pool();

  [[nodiscard]] std::uint8_t* data() const { return data_.get(); }
  [[nodiscard]] std::size_t size() const { return data_ ? size_ : 0; }
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] std::span<std::uint8_t> as_span() const { return {data(), size()}; }
  [[nodiscard]] std::string_view as_string_view() const {
    return {reinterpret_cast<const char*>(data()), size()};
  }
  // Whether no other buffer refers to the same allocation.
  [[nodiscard]] bool is_unique() const { return data_.use_count() == 1; }

 private:
  std::shared_ptr<std::uint8_t> data_;
  std::size_t size_ = 0;
};

}  // namespace bulkhead
