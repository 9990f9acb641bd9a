#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"

namespace bulkhead {

// Reads the fields of a JSON object in a request. A getter that fails returns a zero value and
// records the error, which finish() returns. A null field counts as absent.
class JsonReader {
 public:
  // Empty text is an empty object.
  static JsonReader parse(std::string_view text);

  [[nodiscard]] bool has_field(const std::string& key) const;
  // Of the unread fields, sorted.
  [[nodiscard]] std::vector<std::string> list_keys() const;
  // A field is required unless it has a default.
  std::string get_string(const std::string& key, std::optional<std::string> default_value = {});
  std::uint64_t get_count(const std::string& key, std::optional<std::uint64_t> default_value = {});
  bool get_bool(const std::string& key, std::optional<bool> default_value = {});
  double get_number(const std::string& key);
  std::vector<std::string> get_strings(const std::string& key);
  // Pass the result's finish() to record_error().
  JsonReader get_object(const std::string& key);

  void record_error(const Status& status) { error_.Update(status); }
  // Returns an error naming a field that no getter asked for, or else the first error.
  [[nodiscard]] Status finish() const;

 private:
  JsonReader(nlohmann::json object, std::string key_prefix)
      : unread_fields_(std::move(object)), key_prefix_(std::move(key_prefix)) {}

  template <typename Value>
  Value take_field(const std::string& key, std::optional<Value> default_value,
                   bool (nlohmann::json::*has_type)() const, std::string_view type_name);

  nlohmann::json unread_fields_;
  std::string key_prefix_;
  Status error_;
};

}  // namespace bulkhead
