#include "cli/output.h"

#include <absl/strings/ascii.h>

#include <cstdio>

#include "common/file_descriptor.h"
#include "common/units.h"

namespace bulkhead {

using nlohmann::json;

std::string sanitize_text(std::string_view text) {
  std::string result(text);
  std::ranges::replace_if(
      result, [](char character) { return character != '\n' && absl::ascii_iscntrl(character); },
      '?');
  return result;
}

std::string format_table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()), 1);
    for (std::size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      std::string cell = row[index].empty() ? "-" : row[index];
      std::ranges::replace(cell, '\n', ' ');
      if (index + 1 < row.size()) cell.resize(widths[index] + 2, ' ');
      text += cell;
    }
    text += '\n';
  }
  return text;
}

std::string format_field(const json& object, const char* key) {
  const json value = object.value(key, json());
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_null()) return "";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_size_field(const json& object, const char* key) {
  return object.value(key, json()).is_null() ? "" : format_size(object.at(key));
}

std::string format_rate_field(const json& object, const char* key) {
  return object.value(key, json()).is_null() ? "" : format_size(object.at(key)) + "/s";
}

std::string format_seconds_field(const json& object, const char* key) {
  return object.value(key, json()).is_null() ? "" : format_duration(from_seconds(object.at(key)));
}

std::string format_count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

Status print_result(const Arguments& arguments, const json& result,
                    const TextFormatter& format_text) {
  std::string text = arguments.has("--json")
                         ? result.dump(2, ' ', false, json::error_handler_t::replace)
                         : sanitize_text(format_text(result));
  if (!text.ends_with('\n')) text += '\n';
  if (std::fputs(text.c_str(), stdout) >= 0 && std::fflush(stdout) == 0) return {};
  return make_system_error(errno, "cannot write to standard output");
}

Status print_result(const Arguments& arguments, const json& result, const std::string& text) {
  return print_result(arguments, result, [&](const json&) { return text; });
}

void print_note(std::string_view message) {
  std::fprintf(stderr, "%s\n", sanitize_text(message).c_str());
}

void print_error(std::string_view message) { print_note(fmt::format("error: {}", message)); }

}  // namespace bulkhead
