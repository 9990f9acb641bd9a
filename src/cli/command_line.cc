#include "cli/command_line.h"

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/output.h"

namespace bulkhead {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;

void add_parameter(CLI::App& parser, const Parameter& parameter) {
  if (parameter.kind == Parameter::Kind::kFlag) {
    parser.add_flag(parameter.name, parameter.description)->disable_flag_override();
    return;
  }
  CLI::Option* option = parser.add_option(parameter.name, CLI::callback_t(), parameter.description)
                            ->type_name(parameter.value_name);
  if (parameter.kind != Parameter::Kind::kRepeated) return;
  option->take_all();
  if (parameter.is_positional()) option->expected(1, -1)->allow_extra_args();
}

void add_json_flag(CLI::App& parser) {
  add_parameter(parser, {"--json", Parameter::Kind::kFlag, "", "Print the result as JSON"});
}

void add_command(CLI::App& root, const Command& command) {
  const std::size_t space = command.name.find(' ');
  CLI::App& parent =
      space == std::string::npos ? root : *root.get_subcommand(command.name.substr(0, space));
  CLI::App& parser = *parent.add_subcommand(command.name.substr(space + 1), command.summary);
  parser.footer("Example:\n  bulkhead " + command.example);
  parser.require_subcommand(0, 1);
  add_json_flag(parser);
  for (const Parameter& parameter : command.parameters) add_parameter(parser, parameter);
}

// An option before the command, as in `bulkhead --json volume list`, counts as the command's.
void collect_values(const CLI::App& parser, Arguments::Values& values) {
  for (const CLI::Option* option : parser.get_options()) {
    if (option->count() > 0) values[option->get_name()] = option->results();
  }
}

std::string get_command_name(const CLI::App& root) {
  std::string name;
  for (const CLI::App* parser = &root; !parser->get_subcommands().empty();) {
    parser = parser->get_subcommands().front();
    name += (name.empty() ? "" : " ") + parser->get_name();
  }
  return name;
}

int report_usage_error(const std::string& command_name, std::string_view cause) {
  print_error(fmt::format("{}\nRun `bulkhead {}{}--help` for the usage.", cause, command_name,
                          command_name.empty() ? "" : " "));
  return kUsageExitStatus;
}

Status run_command(const Command& command, const Arguments& arguments) {
  try {
    return command.run(arguments);
  } catch (const nlohmann::json::exception& error) {
    return make_error(StatusCode::kInternal,
                      "a reply has an unexpected form: {}\nUse the same version of bulkhead as the "
                      "daemons.",
                      error.what());
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(StatusCode::kUnknown, "{}", error.what());
  }
}

int dispatch(const CLI::App& root, const CommandList& commands) {
  const std::string name = get_command_name(root);
  Arguments::Values values;
  const CLI::App* parser = &root;
  for (; !parser->get_subcommands().empty(); parser = parser->get_subcommands().front()) {
    collect_values(*parser, values);
  }
  collect_values(*parser, values);
  const Arguments arguments(std::move(values));

  const auto command = std::ranges::find(commands, name, &Command::name);
  if (command == commands.end() || !command->run) {
    std::cerr << root.help();
    return report_usage_error(name, "a subcommand is required");
  }
  // CLI11 would demand the options of `bulkhead server` from `bulkhead server list` too.
  for (const Parameter& parameter : command->parameters) {
    const bool is_required =
        parameter.kind == Parameter::Kind::kRequired ||
        (parameter.kind == Parameter::Kind::kRepeated && parameter.is_positional());
    if (is_required && arguments.get_text(parameter.name).empty()) {
      return report_usage_error(name, parameter.name + " is required");
    }
  }
  const Status status = run_command(*command, arguments);
  if (status.ok()) return 0;
  print_error(get_message(status));
  return kFailureExitStatus;
}

}  // namespace

int run_command_line(int argument_count, const char* const* arguments) {
  CLI::App root("Bulkhead: replicated block volumes", "bulkhead");
  root.set_version_flag("--version", "bulkhead " BULKHEAD_VERSION);
  root.require_subcommand(0, 1);
  root.footer("Example:\n  bulkhead dev up --dir cluster");
  add_json_flag(root);
  add_parameter(root, {"--config", Parameter::Kind::kOptional, "FILE", "Configuration file"});
  const CommandList commands = list_all_commands();
  for (const Command& command : commands) add_command(root, command);
  try {
    root.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return root.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_usage_error(get_command_name(root), error.what());
  }
  return dispatch(root, commands);
}

}  // namespace bulkhead
