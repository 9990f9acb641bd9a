#include "common/check.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace bulkhead {

void fail_check(const char* file, int line, const char* condition, std::string_view details) {
  spdlog::critical("{}:{}: check failed: {} {}", file, line, condition, details);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace bulkhead
