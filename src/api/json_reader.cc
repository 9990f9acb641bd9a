#include "api/json_reader.h"

#include <map>
#include <set>
#include <tuple>

namespace bulkhead {
namespace {

using nlohmann::json;

// The parser would keep a repeated key's last value, and a reader of the audit log may keep its
// first. This pass discards every value, because keeping them takes quadratic time with a callback.
Status check_keys_are_unique(std::string_view text) {
  Status status;
  std::map<int, std::set<std::string>> keys_by_depth;
  const auto check_key = [&](int depth, json::parse_event_t event, const json& key) {
    if (event == json::parse_event_t::object_start) keys_by_depth.erase(depth + 1);
    if (event == json::parse_event_t::key && status.ok() &&
        !keys_by_depth[depth].insert(key).second) {
      status = make_error(StatusCode::kInvalidArgument, "field '{}' appears twice",
                          key.get<std::string>());
    }
    return false;
  };
  std::ignore = json::parse(text, check_key, false);
  return status;
}

}  // namespace

JsonReader JsonReader::parse(std::string_view text) {
  json value = text.empty() ? json::object() : json::parse(text, nullptr, false);
  const Status status = value.is_object()
                            ? check_keys_are_unique(text)
                            : absl::InvalidArgumentError("the request body is not a JSON object");
  JsonReader reader(status.ok() ? std::move(value) : json::object(), "");
  reader.record_error(status);
  return reader;
}

bool JsonReader::has_field(const std::string& key) const {
  const auto field = unread_fields_.find(key);
  return field != unread_fields_.end() && !field->is_null();
}

std::vector<std::string> JsonReader::list_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : unread_fields_.items()) {
    if (!value.is_null()) keys.push_back(key);
  }
  return keys;
}

template <typename Value>
Value JsonReader::take_field(const std::string& key, std::optional<Value> default_value,
                             bool (json::*has_type)() const, std::string_view type_name) {
  if (!has_field(key)) {
    if (default_value) return *std::move(default_value);
    record_error(make_error(StatusCode::kInvalidArgument, "field '{}{}' ({}) is required",
                            key_prefix_, key, type_name));
    return {};
  }
  json value = std::move(unread_fields_[key]);
  unread_fields_.erase(key);
  if (!(value.*has_type)()) {
    record_error(make_error(StatusCode::kInvalidArgument, "field '{}{}' must be {}", key_prefix_,
                            key, type_name));
    return {};
  }
  // A copy of an object would recurse as deep as the caller has nested it.
  if constexpr (std::is_same_v<Value, json::object_t> || std::is_same_v<Value, json::array_t>) {
    return std::move(value.get_ref<Value&>());
  } else {
    return value.get<Value>();
  }
}

std::string JsonReader::get_string(const std::string& key,
                                   std::optional<std::string> default_value) {
  return take_field(key, std::move(default_value), &json::is_string, "a string");
}

std::uint64_t JsonReader::get_count(const std::string& key,
                                    std::optional<std::uint64_t> default_value) {
  return take_field(key, default_value, &json::is_number_unsigned, "a non-negative integer");
}

bool JsonReader::get_bool(const std::string& key, std::optional<bool> default_value) {
  return take_field(key, default_value, &json::is_boolean, "true or false");
}

double JsonReader::get_number(const std::string& key) {
  return take_field<double>(key, std::nullopt, &json::is_number, "a number");
}

std::vector<std::string> JsonReader::get_strings(const std::string& key) {
  std::vector<std::string> strings;
  for (const json& element :
       take_field<json::array_t>(key, std::nullopt, &json::is_array, "an array of strings")) {
    if (!element.is_string()) {
      record_error(make_error(StatusCode::kInvalidArgument,
                              "field '{}{}' must be an array of strings", key_prefix_, key));
      return {};
    }
    strings.push_back(element.get<std::string>());
  }
  return strings;
}

JsonReader JsonReader::get_object(const std::string& key) {
  return {take_field<json::object_t>(key, std::nullopt, &json::is_object, "an object"),
          key_prefix_ + key + "."};
}

Status JsonReader::finish() const {
  for (const auto& [key, value] : unread_fields_.items()) {
    if (value.is_null()) continue;
    return make_error(StatusCode::kInvalidArgument, "field '{}{}' is unknown", key_prefix_, key);
  }
  return error_;
}

}  // namespace bulkhead
