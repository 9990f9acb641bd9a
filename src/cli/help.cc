#include "cli/help.h"

#include <algorithm>

namespace bulkhead {
namespace {

constexpr std::string_view kIntroduction =
    "Bulkhead keeps block volumes on two servers each, and serves them over NBD.\n\n"
    "Usage: bulkhead COMMAND [OPTIONS]\n";

constexpr std::string_view kFirstSteps =
    "\nExample:\n"
    "  bulkhead dev up --dir cluster\n"
    "  export BULKHEAD_CONFIG=$PWD/cluster/client.toml\n"
    "  bulkhead volume create db --zone a --size 1GiB\n"
    "  bulkhead volume attach db\n\n"
    "`bulkhead COMMAND --help` describes a command.\n";

struct HelpEntry {
  std::string section;
  std::string term;
  std::string description;
};

std::string format_entries(const std::vector<HelpEntry>& entries) {
  std::size_t width = 0;
  for (const HelpEntry& entry : entries) width = std::max(width, entry.term.size());
  std::string text;
  std::string_view section;
  for (const HelpEntry& entry : entries) {
    if (std::exchange(section, entry.section) != entry.section)
      text += fmt::format("\n{}:\n", section);
    text += fmt::format("  {:{}}  {}\n", entry.term, width, entry.description);
  }
  return text;
}

std::string format_parameter(const Parameter& parameter) {
  if (!parameter.is_positional()) {
    return parameter.name + (parameter.value_name.empty() ? "" : " " + parameter.value_name);
  }
  return parameter.name + (parameter.kind == Parameter::Kind::kRepeated ? "..." : "");
}

void add_parameter_entries(const std::vector<Parameter>& parameters,
                           std::vector<HelpEntry>& entries) {
  for (const bool is_required : {true, false}) {
    for (const Parameter& parameter : parameters) {
      if (parameter.is_required() != is_required) continue;
      entries.push_back({is_required ? "Arguments" : "Options", format_parameter(parameter),
                         parameter.description});
    }
  }
  entries.push_back({"Options", make_json_parameter().name, make_json_parameter().description});
}

std::string format_program_help(const CommandList& commands) {
  std::vector<HelpEntry> entries;
  for (const Command* command : list_subcommands(commands, "")) {
    entries.push_back({command->section, command->name, command->summary});
  }
  add_parameter_entries(list_program_parameters(), entries);
  return fmt::format("{}{}{}", kIntroduction, format_entries(entries), kFirstSteps);
}

}  // namespace

std::string format_help(const CommandList& commands, const std::string& name) {
  const auto command = std::ranges::find(commands, name, &Command::name);
  if (command == commands.end()) return format_program_help(commands);
  std::vector<HelpEntry> entries;
  for (const Command* subcommand : list_subcommands(commands, name)) {
    entries.push_back({"Commands", subcommand->get_last_word(), subcommand->summary});
  }
  std::vector<std::string> usages;
  if (!entries.empty()) usages.push_back(fmt::format("bulkhead {} COMMAND [OPTIONS]", name));
  if (command->run) {
    std::string& usage = usages.emplace_back("bulkhead " + name);
    for (const Parameter& parameter : command->parameters) {
      if (parameter.is_required()) usage += " " + format_parameter(parameter);
    }
    usage += " [OPTIONS]";
  }
  add_parameter_entries(command->parameters, entries);
  return fmt::format("{}.\n\nUsage: {}\n{}\nExample:\n  bulkhead {}\n", command->summary,
                     fmt::join(usages, "\n       "), format_entries(entries), command->example);
}

}  // namespace bulkhead
