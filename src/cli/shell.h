#pragma once

#include <map>
#include <string>

#include "common/status.h"

namespace bulkhead {

// Returns `text` as one word of a POSIX shell.
std::string quote_for_shell(const std::string& text);

// Runs an operator's command in this directory and terminal, so that relative paths, password
// prompts and Ctrl-C work. Its output goes to standard error.
Status run_shell_command(const std::string& command,
                         const std::map<std::string, std::string>& variables = {});

}  // namespace bulkhead
