#include "api/audit_log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/types.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxWaitingRecordCount = 16'384;
constexpr std::size_t kMaxFileSize = 256 * kMiB;
constexpr std::size_t kRotatedFileCount = 8;

Result<spdlog::sink_ptr> create_sink(const std::optional<std::filesystem::path>& path) {
  if (!path) return std::make_shared<spdlog::sinks::stdout_sink_st>();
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
  log.writer_ = std::make_shared<spdlog::details::thread_pool>(kMaxWaitingRecordCount, 1);
  log.logger_ = std::make_shared<spdlog::async_logger>(
      "audit", sink, log.writer_, spdlog::async_overflow_policy::overrun_oldest);
  log.logger_->set_pattern("%v");
  log.logger_->flush_on(spdlog::level::info);
  return log;
}

void AuditLog::write_record(const std::string& record) {
  logger_->info("{}", record);
  if (const std::uint64_t count = get_dropped_count(); count >= next_reported_dropped_count_) {
    spdlog::error("the audit log has dropped {} records because its output is too slow", count);
    next_reported_dropped_count_ = 2 * count;
  }
}

std::uint64_t AuditLog::get_dropped_count() const { return writer_->overrun_counter(); }

}  // namespace bulkhead
