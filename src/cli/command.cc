#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

namespace bulkhead {

Parameter make_json_parameter() {
  return {"--json", Parameter::Kind::kFlag, "", "Print the result as JSON"};
}

std::vector<Parameter> list_program_parameters() {
  return {{"--config", Parameter::Kind::kOptional, "FILE",
           "Client configuration (default: $BULKHEAD_CONFIG)"},
          {"--version", Parameter::Kind::kFlag, "", "Print the version"}};
}

std::vector<const Command*> list_subcommands(const CommandList& commands, const std::string& name) {
  const std::string prefix = name.empty() ? "" : name + " ";
  std::vector<const Command*> subcommands;
  for (const Command& command : commands) {
    if (command.name == prefix + command.get_last_word()) subcommands.push_back(&command);
  }
  return subcommands;
}

std::string Arguments::get_text(const std::string& name, const char* default_text) const {
  return has(name) ? std::string(absl::StripAsciiWhitespace(values_.at(name).back()))
                   : default_text;
}

std::vector<std::string> Arguments::get_list(const std::string& name) const {
  return has(name) ? values_.at(name) : std::vector<std::string>();
}

IntegerParser make_integer_parser(int minimum, int maximum) {
  return [=](const std::string& text) -> Result<int> {
    int value = 0;
    if (absl::SimpleAtoi(text, &value) && value >= minimum && value <= maximum) return value;
    return make_error(StatusCode::kInvalidArgument, "expected an integer from {} to {}, not {:?}",
                      minimum, maximum, text);
  };
}

}  // namespace bulkhead
