#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>

#include "common/buffer.h"

namespace bulkhead {

// Cuts received bytes into units of the sizes that a reader asks for.
class ReadAssembler {
 public:
  // Takes the next `size` bytes (everything, for 0) from the front of `input`. If there are too
  // few, keeps them and returns an empty buffer; `size` is then ignored until the unit is complete.
  Buffer take_unit(Buffer& input, std::size_t size) {
    if (unit_.empty()) {
      if (size == 0 || input.empty() || size == input.size()) return std::exchange(input, {});
      if (size < input.size()) {
        Buffer unit = input.slice(0, size);
        input.remove_prefix(size);
        return unit;
      }
      start_unit(size);
    }
    const std::span<std::uint8_t> missing = get_missing_bytes();
    const std::size_t copy_size = std::min(missing.size(), input.size());
    std::copy_n(input.data(), copy_size, missing.data());
    input.remove_prefix(copy_size);
    filled_size_ += copy_size;
    if (filled_size_ < unit_.size()) return {};
    filled_size_ = 0;
    return std::exchange(unit_, {});
  }

  // Allocates the next unit, unless one is under way.
  void start_unit(std::size_t size) {
    if (unit_.empty()) unit_ = Buffer::allocate(size);
  }
  // The unfilled end of the current unit, for receiving into directly.
  [[nodiscard]] std::span<std::uint8_t> get_missing_bytes() const {
    return unit_.as_span().subspan(filled_size_);
  }
  [[nodiscard]] std::string_view get_filled_bytes() const {
    return unit_.as_string_view().substr(0, filled_size_);
  }
  void mark_filled(std::size_t size) { filled_size_ += size; }

 private:
  Buffer unit_;
  std::size_t filled_size_ = 0;
};

}  // namespace bulkhead
