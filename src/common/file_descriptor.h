#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "common/status.h"

namespace bulkhead {

// Closes the descriptor on destruction.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) ::close(descriptor_);
  }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }

 private:
  int descriptor_;
};

// An error whose code and final clause come from the errno value `error_number`.
template <typename... Arguments>
Status make_system_error(int error_number, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
  return make_error(absl::ErrnoToStatusCode(error_number), "{}: {}",
                    fmt::format(format, std::forward<Arguments>(arguments)...),
                    std::generic_category().message(error_number));
}

}  // namespace bulkhead
