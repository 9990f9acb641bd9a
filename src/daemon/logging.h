#pragma once

#include <spdlog/logger.h>

#include <memory>
#include <string>

namespace bulkhead {

// A logger that passes `sink` one logfmt line per event:
//
//   time=2027-01-07T23:55:38.123Z level=info process=a-server-1 message="listening"
//
// The message is quoted and escaped, so no text can forge a field or a line. Past a burst, lines
// are limited to a fixed rate per level, and the next line that passes counts the dropped ones.
std::shared_ptr<spdlog::logger> create_logger(const std::string& process_name,
                                              spdlog::sink_ptr sink);

}  // namespace bulkhead
