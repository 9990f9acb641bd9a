#pragma once

#include <spdlog/spdlog.h>

namespace bulkhead {

// The program's default logger if it has installed a named one. spdlog's own default writes to
// standard output, which belongs to the program, so the library then writes to standard error.
spdlog::logger& get_client_logger();

}  // namespace bulkhead
