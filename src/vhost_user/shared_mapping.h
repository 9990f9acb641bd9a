#pragma once

#include <atomic>
#include <csignal>
#include <memory>
#include <span>

#include "common/file_descriptor.h"
#include "vhost_user/protocol.h"

namespace bulkhead::vhost_user {

// A range of a memory file that a client shares. The client can truncate the file, or leave no huge
// page for it. An access then reaches a private page of zeros and sets `has_failed`, where it would
// otherwise end the process with SIGBUS. Only the thread that has created it may use it.
class SharedMapping {
 public:
  // `has_failed` must outlive the result.
  static Result<std::unique_ptr<SharedMapping>> map_file(const FileDescriptor& file,
                                                         FileRange range,
                                                         std::atomic<bool>& has_failed);
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  [[nodiscard]] std::span<std::uint8_t> get_bytes() const { return bytes_; }
  // Does so on the cleanup thread. The content stays, and a later access maps its page again.
  void release_page_tables() const;

 private:
  SharedMapping(std::span<std::uint8_t> pages, std::span<std::uint8_t> bytes, std::size_t page_size,
                std::atomic<bool>& has_failed);

  static void handle_bus_error(int signal_number, siginfo_t* details, void* context);

  const std::span<std::uint8_t> pages_;
  const std::span<std::uint8_t> bytes_;  // Within `pages_`.
  const std::size_t page_size_;
  std::atomic<bool>& has_failed_;
  SharedMapping* next_;  // Among the thread's mappings.
};

}  // namespace bulkhead::vhost_user
