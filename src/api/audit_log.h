#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "common/status.h"

namespace spdlog {
class logger;
namespace details {
class thread_pool;
}  // namespace details
}  // namespace spdlog

namespace bulkhead {

// Writes one record per line on its own thread, so that a slow disk delays no call. The destructor
// waits until the records are written.
class AuditLog {
 public:
  // Writes to standard output without `path`. A file is owner-only, and rotated by size.
  static Result<AuditLog> open(const std::optional<std::filesystem::path>& path);

  void write_record(const std::string& record);
  // Records that were dropped because too many were waiting for the disk.
  [[nodiscard]] std::uint64_t get_dropped_count() const;

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
  std::shared_ptr<spdlog::logger> logger_;
  std::uint64_t next_reported_dropped_count_ = 1;
};

}  // namespace bulkhead
