#pragma once

#include <fmt/format.h>

#include <concepts>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

namespace bulkhead {

// A 64-bit value that cannot be passed as, or compared with, one of another `Tag`. It converts to
// an integer implicitly, because messages and disk records hold plain integers.
template <typename Tag>
class StrongInteger {
 public:
  constexpr StrongInteger() = default;
  constexpr explicit StrongInteger(std::uint64_t value) : value_(value) {}

  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr operator std::uint64_t() const { return value_; }

  constexpr StrongInteger& operator++() {
    ++value_;
    return *this;
  }
  template <std::integral Count>
  friend constexpr StrongInteger operator+(StrongInteger left, Count count) {
    return StrongInteger(left.value_ + count);
  }
  template <std::integral Count>
  friend constexpr StrongInteger operator-(StrongInteger left, Count count) {
    return StrongInteger(left.value_ - count);
  }

  template <typename State>
  friend State AbslHashValue(State state, StrongInteger integer) {
    return State::combine(std::move(state), integer.value_);
  }

 private:
  std::uint64_t value_ = 0;
};

template <typename LeftTag, typename RightTag>
requires(!std::same_as<LeftTag, RightTag>) bool operator==(StrongInteger<LeftTag>,
                                                           StrongInteger<RightTag>) = delete;
template <typename LeftTag, typename RightTag>
requires(!std::same_as<LeftTag, RightTag>) bool operator<=>(StrongInteger<LeftTag>,
                                                            StrongInteger<RightTag>) = delete;

// For a repeated field of a message.
template <typename Strong, typename Integers>
std::vector<Strong> convert_integers(const Integers& integers) {
  return std::vector<Strong>(integers.begin(), integers.end());
}

}  // namespace bulkhead

template <typename Tag>
struct std::hash<bulkhead::StrongInteger<Tag>> : std::hash<std::uint64_t> {};

template <typename Tag>
struct fmt::formatter<bulkhead::StrongInteger<Tag>> : fmt::formatter<std::uint64_t> {};
