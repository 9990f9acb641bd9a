#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace bulkhead::storage {

static_assert(std::endian::native == std::endian::little, "the disk format is little-endian");

// A type without padding, whose bytes in memory are its encoding on disk.
template <typename Value>
concept Encodable = std::has_unique_object_representations_v<Value>;

template <Encodable Value>
std::string_view view_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

template <Encodable Value>
void append_value(std::string& output, const Value& value) {
  output.append(view_bytes(value));
}

// Appends a 32-bit count and the elements of a contiguous container.
template <typename Container>
void append_array(std::string& output, const Container& values) {
  append_value(output, static_cast<std::uint32_t>(values.size()));
  if (values.empty()) return;
  output.append(reinterpret_cast<const char*>(values.data()),
                values.size() * sizeof(typename Container::value_type));
}

// Appends the low `byte_count` bytes of `value`.
inline void append_integer(std::string& output, std::uint64_t value, std::size_t byte_count) {
  output.append(view_bytes(value).substr(0, byte_count));
}

// Reads what the functions above wrote. The methods return false on truncated input.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : input_(input) {}

  template <Encodable Value>
  [[nodiscard]] bool read_value(Value& value) {
    return read_bytes(&value, sizeof(value));
  }

  // Returns false, and reads nothing, unless `value` comes next.
  template <Encodable Value>
  [[nodiscard]] bool skip_value(Value value) {
    return input_.starts_with(view_bytes(value)) && read_value(value);
  }

  [[nodiscard]] bool read_integer(std::uint64_t& value, std::size_t byte_count) {
    value = 0;
    return read_bytes(&value, byte_count);
  }

  template <typename Container>
  [[nodiscard]] bool read_array(Container& values) {
    constexpr std::size_t kElementSize = sizeof(typename Container::value_type);
    std::uint32_t count = 0;
    if (!read_value(count) || count > input_.size() / kElementSize) return false;
    values.resize(count);
    return count == 0 || read_bytes(values.data(), count * kElementSize);
  }

  [[nodiscard]] bool is_at_end() const { return input_.empty(); }

 private:
  bool read_bytes(void* output, std::size_t size) {
    if (size > input_.size()) return false;
    std::memcpy(output, input_.data(), size);
    input_.remove_prefix(size);
    return true;
  }

  std::string_view input_;
};

}  // namespace bulkhead::storage
