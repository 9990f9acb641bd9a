#include "cli/commands.h"
#include "cli/output.h"

namespace bulkhead {
namespace {

// The longest command name that the typed words start with selects the candidates. Without a
// candidate, as for the value of an option, the shell completes file names.
constexpr std::string_view kScriptTemplate = R"(_bulkhead() {{
  local words
  case "${{COMP_WORDS[*]:1:COMP_CWORD-1}} " in
{}  esac
  COMPREPLY=($(compgen -W "$words" -- "${{COMP_WORDS[COMP_CWORD]}}"))
}}
complete -o default -F _bulkhead bulkhead
)";

std::string join_subcommands(const CommandList& commands, const std::string& name) {
  std::string words;
  for (const Command* command : list_subcommands(commands, name))
    words += command->get_last_word() + " ";
  return words;
}

Status print_completion_script(const Arguments& arguments) {
  const CommandList commands = list_all_commands();
  std::string cases;
  // In reverse, a command comes before its group.
  for (auto command = commands.rbegin(); command != commands.rend(); ++command) {
    std::string words = join_subcommands(commands, command->name);
    for (const Parameter& parameter : command->parameters) {
      if (!parameter.is_positional()) words += parameter.name + " ";
    }
    cases += fmt::format("    '{} '*) words='{}--json --help' ;;\n", command->name, words);
  }
  cases += fmt::format("    *) words='{}--version --help' ;;\n", join_subcommands(commands, ""));
  const std::string script = fmt::format(kScriptTemplate, cases);
  return print_result(arguments, {{"script", script}}, script);
}

}  // namespace

CommandList list_completion_commands() {
  return {{"completion",
           "Print a completion script for bash",
           "completion > ~/.local/share/bash-completion/completions/bulkhead",
           {},
           print_completion_script}};
}

}  // namespace bulkhead
