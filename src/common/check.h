#pragma once

#include <fmt/format.h>

#include <string_view>

namespace bulkhead {

[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             std::string_view details);

}  // namespace bulkhead

// Aborts, in every build, if an internal invariant is false. Never use it to validate input.
// The optional arguments are a format string and its values.
#define BULKHEAD_CHECK(condition, ...)               \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::bulkhead::fail_check(__FILE__, __LINE__, #condition, ::fmt::format("" __VA_ARGS__)))
