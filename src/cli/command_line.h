#pragma once

namespace bulkhead {

// Returns the exit status: 0, 1 if the command failed, or 2 if the command line is malformed.
int run_command_line(int argument_count, const char* const* arguments);

}  // namespace bulkhead
