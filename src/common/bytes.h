#pragma once

#include <cstdint>
#include <span>
#include <type_traits>

namespace bulkhead {

template <typename Value>
std::span<std::uint8_t> view_as_bytes(Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  return {reinterpret_cast<std::uint8_t*>(&value), sizeof(value)};
}

}  // namespace bulkhead
