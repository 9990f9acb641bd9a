#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/status.h"

namespace bulkhead {

struct Parameter {
  enum class Kind { kRequired, kOptional, kRepeated, kFlag };

  std::string name;  // "--zone", or "NAME" for a positional argument.
  Kind kind = Kind::kOptional;
  std::string value_name;
  std::string description;
  std::string alternative_name;  // An optional parameter is required unless this one is given.

  [[nodiscard]] bool is_positional() const { return !name.starts_with("--"); }
  [[nodiscard]] bool is_required() const {
    return kind == Kind::kRequired || (kind == Kind::kRepeated && is_positional());
  }
};

// Every command has it.
Parameter make_json_parameter();
// What may precede the command, besides --json.
std::vector<Parameter> list_program_parameters();

// The values on a command line, by the parameter's name.
class Arguments {
 public:
  using Values = std::map<std::string, std::vector<std::string>>;

  explicit Arguments(Values values) : values_(std::move(values)) {}

  [[nodiscard]] bool has(const std::string& name) const { return values_.contains(name); }
  // Without surrounding whitespace.
  [[nodiscard]] std::string get_text(const std::string& name, const char* default_text = "") const;
  [[nodiscard]] std::vector<std::string> get_list(const std::string& name) const;

  // Assigns parse(text) to `value` if the parameter is present.
  template <typename Value, typename Parser>
  Status parse_into(const std::string& name, Parser parse, Value& value) const {
    if (!has(name)) return {};
    auto parsed = parse(get_text(name));
    if (!parsed.ok()) {
      return make_error(StatusCode::kInvalidArgument, "{}: {}", name, get_message(parsed.status()));
    }
    value = *std::move(parsed);
    return {};
  }

 private:
  Values values_;
};

using IntegerParser = std::function<Result<int>(const std::string&)>;
IntegerParser make_integer_parser(int minimum, int maximum);

// Parsing, help and shell completion all derive from these descriptions.
struct Command {
  std::string name;  // "status", or a group and a verb: "volume create".
  std::string summary;
  std::string example;  // Without the program's name.
  std::vector<Parameter> parameters;
  // Null for a group. The message of an error has the cause, and the remedy on the next line.
  std::function<Status(const Arguments&)> run;
  std::string section;  // Its heading in the program's help.

  [[nodiscard]] std::string get_last_word() const { return name.substr(name.find(' ') + 1); }
};

using CommandList = std::vector<Command>;

// The commands directly below the group `name`, or the top level if `name` is empty.
std::vector<const Command*> list_subcommands(const CommandList& commands, const std::string& name);

}  // namespace bulkhead
