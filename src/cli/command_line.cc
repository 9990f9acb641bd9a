#include "cli/command_line.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/help.h"
#include "cli/output.h"
#include "common/version.h"

namespace bulkhead {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;

void add_parameter(CLI::App& parser, const Parameter& parameter) {
  if (parameter.kind == Parameter::Kind::kFlag) {
    parser.add_flag(parameter.name)->disable_flag_override();
    return;
  }
  CLI::Option* option = parser.add_option(parameter.name, CLI::callback_t());
  if (parameter.kind != Parameter::Kind::kRepeated) return;
  option->take_all();
  if (parameter.is_positional()) option->expected(1, -1)->allow_extra_args();
}

void add_commands(CLI::App& parser, const CommandList& commands, const std::string& name) {
  parser.require_subcommand(0, 1);
  add_parameter(parser, make_json_parameter());
  for (const Command* command : list_subcommands(commands, name)) {
    CLI::App& subparser = *parser.add_subcommand(command->get_last_word());
    for (const Parameter& parameter : command->parameters) add_parameter(subparser, parameter);
    add_commands(subparser, commands, command->name);
  }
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

int report_result(const Status& status) {
  if (status.ok()) return 0;
  print_error(get_message(status));
  return kFailureExitStatus;
}

std::string describe_parse_error(const CLI::App& root, const CommandList& commands,
                                 const CLI::ParseError& error) {
  const std::vector<std::string> extra_words = root.remaining(/*recurse=*/true);
  if (extra_words.empty()) return error.what();
  const std::string& word = extra_words.front();
  if (word.starts_with('-')) return fmt::format("unknown option {}", word);
  std::vector<std::string> names;
  for (const Command* command : list_subcommands(commands, get_command_name(root))) {
    names.push_back(command->get_last_word());
  }
  if (names.empty())
    return fmt::format("unexpected argument {:?}; quote a value that has a space", word);
  return fmt::format("unknown command {:?}; the commands are {}", word, fmt::join(names, ", "));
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
  if (arguments.has("--version")) {
    return report_result(print_result(arguments, {{"version", get_program_version()}},
                                      fmt::format("bulkhead {}", get_program_version())));
  }
  if (command == commands.end() || !command->run) {
    print_note(format_help(commands, name));
    print_error("a subcommand is required");
    return kUsageExitStatus;
  }
  // CLI11 would demand the options of `bulkhead server` from `bulkhead server list` too.
  for (const Parameter& parameter : command->parameters) {
    const bool lacks_alternative =
        !parameter.alternative_name.empty() && !arguments.has(parameter.alternative_name);
    if ((parameter.is_required() || lacks_alternative) &&
        arguments.get_text(parameter.name).empty()) {
      return report_usage_error(name, parameter.name + " is required");
    }
  }
  return report_result(run_command(*command, arguments));
}

}  // namespace

int run_command_line(int argument_count, const char* const* arguments) {
  // spdlog's default is standard output, which is for the command's result.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("bulkhead"));
  const CommandList commands = list_all_commands();
  CLI::App root;
  for (const Parameter& parameter : list_program_parameters()) add_parameter(root, parameter);
  add_commands(root, commands, "");
  std::vector<const char*> words(arguments, arguments + argument_count);
  if (words.size() > 1 && words[1] == std::string_view("help")) {
    words.erase(words.begin() + 1);
    words.push_back("--help");
  }
  try {
    root.parse(argument_count, words.data());
  } catch (const CLI::CallForHelp&) {
    return report_result(print_result(Arguments(Arguments::Values()), {},
                                      format_help(commands, get_command_name(root))));
  } catch (const CLI::ParseError& error) {
    return report_usage_error(get_command_name(root), describe_parse_error(root, commands, error));
  }
  return dispatch(root, commands);
}

}  // namespace bulkhead
