#include "client/client_log.h"

#include <spdlog/sinks/stdout_sinks.h>

namespace bulkhead {

spdlog::logger& get_client_logger() {
  spdlog::logger& installed = *spdlog::default_logger_raw();
  if (!installed.name().empty()) return installed;
  static spdlog::logger fallback("bulkhead", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  fallback.set_level(installed.level());
  return fallback;
}

}  // namespace bulkhead
