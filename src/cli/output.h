#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "cli/command.h"

namespace bulkhead {

using Row = std::vector<std::string>;

// Replaces control characters other than the line feed, so that text cannot drive a terminal.
std::string sanitize_text(std::string_view text);
// Aligns the columns. An empty cell shows as "-".
std::string format_table(const std::vector<Row>& rows);

// The field `key` of an API object for display. Each is empty if the field is null or absent.
std::string format_field(const nlohmann::json& object, const char* key);
std::string format_size_field(const nlohmann::json& object, const char* key);
std::string format_rate_field(const nlohmann::json& object, const char* key);
std::string format_seconds_field(const nlohmann::json& object, const char* key);
// "1 volume", "2 volumes".
std::string format_count(std::size_t count, std::string_view noun);

using TextFormatter = std::function<std::string(const nlohmann::json&)>;
// Prints `result` with --json, and otherwise what `format_text` makes of it.
Status print_result(const Arguments& arguments, const nlohmann::json& result,
                    const TextFormatter& format_text);
Status print_result(const Arguments& arguments, const nlohmann::json& result,
                    const std::string& text);
// Both write to standard error.
void print_note(std::string_view message);
void print_error(std::string_view message);

}  // namespace bulkhead
