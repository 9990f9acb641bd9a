#include "api/audit_log.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/types.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxPendingAuditBytes = 16 * kMiB;
constexpr std::size_t kMaxFileSize = 256 * kMiB;
constexpr std::size_t kRotatedFileCount = 8;

Result<spdlog::sink_ptr> create_sink(const std::optional<std::filesystem::path>& path) {
  if (!path) return create_descriptor_sink(STDOUT_FILENO);
  spdlog::file_event_handlers handlers;
  handlers.after_open = [](const spdlog::filename_t&, std::FILE* file) {
    fchmod(fileno(file), S_IRUSR | S_IWUSR);
  };
  try {
    return std::make_shared<spdlog::sinks::rotating_file_sink_st>(
        *path, kMaxFileSize, kRotatedFileCount, false, handlers);
  } catch (const spdlog::spdlog_ex& error) {
    return make_error(StatusCode::kInvalidArgument, "cannot open audit_log: {}", error.what());
  }
}

}  // namespace

Result<AuditLog> AuditLog::open(const std::optional<std::filesystem::path>& path) {
  BULKHEAD_ASSIGN_OR_RETURN(sink, create_sink(path));
  AuditLog log;
  sink->set_pattern("%v");
  log.writer_ = std::make_unique<BackgroundWriter>(sink, kMaxPendingAuditBytes);
  return log;
}

void AuditLog::write_record(const std::string& record) {
  writer_->try_write({"audit", spdlog::level::info, record});
  if (const std::uint64_t count = get_dropped_count(); count >= next_reported_dropped_count_) {
    spdlog::error("the audit log has dropped {} records because its output is slow or failing",
                  count);
    next_reported_dropped_count_ = 2 * count;
  }
}

std::uint64_t AuditLog::get_dropped_count() const { return writer_->get_dropped_count(); }

}  // namespace bulkhead
