#pragma once

#include <spdlog/logger.h>

#include <memory>
#include <string>

#include "daemon/background_writer.h"

namespace bulkhead {

// Makes `sink` write the messages of create_logger() as logfmt lines, and returns it:
//
//   time=2027-01-07T23:55:38.123Z level=info process=a-server-1 message="listening"
spdlog::sink_ptr apply_log_format(spdlog::sink_ptr sink);

// The message is quoted and escaped, so no text can forge a field or a line. Past a burst, lines
// are limited to a fixed rate per level. The next line that passes counts the dropped ones,
// including those that `writer` had no room for.
std::shared_ptr<spdlog::logger> create_logger(const std::string& process_name,
                                              std::shared_ptr<BackgroundWriter> writer);

}  // namespace bulkhead
