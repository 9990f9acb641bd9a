#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "common/status.h"
#include "daemon/background_writer.h"

namespace bulkhead {

// Writes one record per line on its own thread, so that a slow disk delays no call. The destructor
// waits until the records are written, unless the output is blocked.
class AuditLog {
 public:
  // Writes to standard output without `path`. A file is owner-only, and rotated by size.
  static Result<AuditLog> open(const std::optional<std::filesystem::path>& path);

  void write_record(const std::string& record);
  // Records that were dropped because too many were waiting for the disk, or that it refused.
  [[nodiscard]] std::uint64_t get_dropped_count() const;

 private:
  std::unique_ptr<BackgroundWriter> writer_;
  std::uint64_t next_reported_dropped_count_ = 1;
};

}  // namespace bulkhead
