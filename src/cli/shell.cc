#include "cli/shell.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdlib>

namespace bulkhead {

std::string quote_for_shell(const std::string& text) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("/._-", character);
  };
  if (!text.empty() && std::ranges::all_of(text, is_plain)) return text;
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", R"('\'')"}}));
}

Status run_shell_command(const std::string& command,
                         const std::map<std::string, std::string>& variables) {
  std::string script = "exec >&2\n";
  for (const auto& [name, value] : variables) {
    script += fmt::format("export {}={}\n", name, quote_for_shell(value));
  }
  const int wait_status = std::system((script + command).c_str());
  if (wait_status == 0) return {};
  if (!WIFEXITED(wait_status)) return absl::CancelledError("the command was interrupted");
  return make_error(StatusCode::kUnknown, "the command exited with status {}",
                    WEXITSTATUS(wait_status));
}

}  // namespace bulkhead
