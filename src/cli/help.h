#pragma once

#include <string>

#include "cli/command.h"

namespace bulkhead {

// The help of the command or group `name`, or of the program if `name` is empty.
std::string format_help(const CommandList& commands, const std::string& name);

}  // namespace bulkhead
