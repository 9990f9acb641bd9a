#include "common/config_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <set>
#include <sstream>

#include "common/files.h"
#include "common/units.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxFileSize = 16 * kMiB;

std::string strip_whitespace(std::string text) {
  absl::StripAsciiWhitespace(&text);
  return text;
}

// Keys with the same normalized form differ only by a typing mistake.
std::string normalize_key(std::string_view key) {
  std::string result = absl::AsciiStrToLower(std::string(key));
  std::erase_if(result, [](char character) { return !absl::ascii_isalnum(character); });
  return result;
}

}  // namespace

struct ConfigReader::State {
  std::filesystem::path path;
  toml::table root;
  std::set<std::string, std::less<>> known_keys;
  Status first_error;
  bool is_first_error_missing_key = false;

  [[nodiscard]] Status make_key_error(std::string_view key, std::string_view reason) const {
    const toml::node* node = root.at_path(key).node();
    const std::string line = node != nullptr ? fmt::format(":{}", node->source().begin.line) : "";
    return make_error(StatusCode::kInvalidArgument, "{}{}: key {:?}: {}", path.string(), line, key,
                      reason);
  }

  void reject(std::string_view key, std::string_view reason) {
    first_error.Update(make_key_error(key, reason));
  }

  // Returns null if the key is absent.
  const toml::node* find_node(std::string_view key, bool is_required) {
    known_keys.emplace(key);
    const toml::node* node = root.at_path(key).node();
    if (node == nullptr && is_required && first_error.ok()) {
      reject(key, "it is required but missing; add it to the file");
      is_first_error_missing_key = true;
    }
    return node;
  }

  // Accepts a string with a unit, or an integer in the parser's base unit.
  template <typename Value>
  Value get_quantity(std::string_view key, const std::optional<Value>& default_value,
                     Result<Value> (*parse)(std::string_view)) {
    const toml::node* node = find_node(key, !default_value);
    if (node == nullptr) return default_value.value_or(Value{});
    if (!node->is_string() && !node->is_integer()) {
      reject(key, "expected a quoted value with a unit");
      return {};
    }
    const Result<Value> value = parse(
        node->is_string() ? node->as_string()->get() : std::to_string(node->as_integer()->get()));
    if (!value.ok()) reject(key, get_message(value.status()));
    return value.value_or(Value{});
  }

  [[nodiscard]] bool has_known_child(const std::string& prefix) const {
    const auto next = known_keys.lower_bound(prefix);
    return next != known_keys.end() && next->starts_with(prefix);
  }

  [[nodiscard]] std::string suggest_key(std::string_view unknown_key) const {
    for (const std::string& key : known_keys) {
      if (normalize_key(key) == normalize_key(unknown_key)) {
        return fmt::format("write it as {:?}", key);
      }
    }
    return fmt::format("the known keys are {}", fmt::join(known_keys, ", "));
  }

  [[nodiscard]] Status check_keys(const toml::table& table, const std::string& prefix) const {
    for (const auto& [name, node] : table) {
      const std::string key = prefix + std::string(name.str());
      // A quoted key with a dot in it is not the dotted path that the getters look up.
      const bool is_reachable = root.at_path(key).node() == &node;
      if (is_reachable && node.is_table() && has_known_child(key + ".")) {
        BULKHEAD_RETURN_IF_ERROR(check_keys(*node.as_table(), key + "."));
      } else if (!is_reachable || !known_keys.contains(key)) {
        return make_key_error(key, "it is unknown; " + suggest_key(key));
      }
    }
    return {};
  }
};

Result<ConfigReader> ConfigReader::open(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(text, read_file(path, kMaxFileSize));
  return parse(text, path);
}

Result<ConfigReader> ConfigReader::parse(const std::string& text,
                                         const std::filesystem::path& path) {
  if (text.find('\0') != std::string::npos) {
    return make_error(StatusCode::kInvalidArgument,
                      "{}: the file contains NUL bytes, as UTF-16 does; save it as UTF-8",
                      path.string());
  }
  auto state = std::make_shared<State>();
  state->path = path;
  try {
    state->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(StatusCode::kInvalidArgument,
                      "{}:{}:{}: invalid TOML: {}; text and values with units need double quotes",
                      path.string(), error.source().begin.line, error.source().begin.column,
                      error.description());
  }
  return ConfigReader(std::move(state));
}

std::string ConfigReader::get_string(std::string_view key,
                                     std::optional<std::string> default_value) {
  const toml::node* node = state_->find_node(key, !default_value);
  if (node == nullptr) return std::move(default_value).value_or("");
  if (!node->is_string()) reject_value(key, "expected a quoted string");
  std::string value = strip_whitespace(node->value_or(std::string()));
  if (value.empty() && !default_value) reject_value(key, "it must not be empty");
  return value;
}

std::vector<std::string> ConfigReader::get_strings(std::string_view key) {
  const toml::node* node = state_->find_node(key, true);
  if (node == nullptr) return {};
  if (node->is_string()) return {get_string(key)};
  const toml::array* array = node->as_array();
  if (array == nullptr || (!array->empty() && !array->is_homogeneous<std::string>())) {
    reject_value(key, R"(expected a list of strings, such as ["first", "second"])");
    return {};
  }
  std::vector<std::string> values;
  for (const toml::node& element : *array) {
    values.push_back(strip_whitespace(element.as_string()->get()));
  }
  return values;
}

std::filesystem::path ConfigReader::get_path(std::string_view key) {
  const std::string value = get_string(key);
  if (value.empty()) return {};
  return resolve_path(value);
}

std::filesystem::path ConfigReader::resolve_path(const std::string& path) const {
  return std::filesystem::absolute(state_->path).parent_path() / path;
}

bool ConfigReader::get_bool(std::string_view key, bool default_value) {
  const toml::node* node = state_->find_node(key, false);
  if (node == nullptr) return default_value;
  if (!node->is_boolean()) reject_value(key, "expected true or false, without quotes");
  return node->value_exact<bool>().value_or(false);
}

std::int64_t ConfigReader::get_integer(std::string_view key, std::int64_t minimum,
                                       std::int64_t maximum,
                                       std::optional<std::int64_t> default_value) {
  const toml::node* node = state_->find_node(key, !default_value);
  if (node == nullptr) return default_value.value_or(0);
  const auto value = node->value_exact<std::int64_t>();
  if (value && *value >= minimum && *value <= maximum) return *value;
  reject_value(key, fmt::format("expected an unquoted integer from {} to {}", minimum, maximum));
  return 0;
}

std::uint64_t ConfigReader::get_size(std::string_view key,
                                     std::optional<std::uint64_t> default_value) {
  return state_->get_quantity(key, default_value, parse_size);
}

std::uint64_t ConfigReader::get_rate(std::string_view key,
                                     std::optional<std::uint64_t> default_value) {
  return state_->get_quantity(key, default_value, parse_rate);
}

Duration ConfigReader::get_duration(std::string_view key, std::optional<Duration> default_value) {
  return state_->get_quantity(key, default_value, parse_duration);
}

bool ConfigReader::has_key(std::string_view key) const {
  return state_->find_node(key, false) != nullptr;
}

std::vector<std::string> ConfigReader::list_keys(std::string_view key) {
  const toml::node* node = state_->find_node(key, true);
  if (node == nullptr) return {};
  if (!node->is_table()) {
    reject_value(key, fmt::format("expected a table, such as [{}.NAME]", key));
    return {};
  }
  std::vector<std::string> names;
  for (const auto& [name, child] : *node->as_table()) {
    // A dot would be read as part of the path.
    if (name.str().find_first_of(".[]") != std::string_view::npos) {
      reject_value(key, fmt::format("the name {:?} must not contain '.' or brackets", name.str()));
    }
    names.emplace_back(name.str());
  }
  return names;
}

std::map<std::string, std::string> ConfigReader::get_raw_values(std::string_view key) {
  std::map<std::string, std::string> values;
  for (const std::string& name : list_keys(key)) {
    const std::string child_key = fmt::format("{}.{}", key, name);
    const toml::node* child = state_->find_node(child_key, false);
    if (child == nullptr) continue;  // list_keys() has rejected its name.
    if (child->is_table()) {
      for (const auto& [path, value] : get_raw_values(child_key))
        values[fmt::format("{}.{}", name, path)] = value;
    } else {
      std::ostringstream text;
      text << toml::toml_formatter(*child);
      values[name] = text.str();
    }
  }
  return values;
}

void ConfigReader::reject_value(std::string_view key, std::string_view reason) {
  state_->reject(key, reason);
}

void ConfigReader::check_value(std::string_view key, const Status& status) {
  if (!status.ok()) reject_value(key, get_message(status));
}

Status ConfigReader::finish() const {
  Status key_status = state_->check_keys(state_->root, "");
  if (state_->first_error.ok()) return key_status;
  // A misspelled key is both missing and unknown, and the second error locates it.
  if (state_->is_first_error_missing_key && !key_status.ok()) {
    return make_error(StatusCode::kInvalidArgument, "{}\n{}", get_message(state_->first_error),
                      get_message(key_status));
  }
  return state_->first_error;
}

}  // namespace bulkhead
