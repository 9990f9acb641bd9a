#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// Reads a TOML file. A key is a dotted path ("tls.ca"), and is required unless it has a default.
// A getter that fails returns a zero value and records the error, which finish() returns.
class ConfigReader {
 public:
  static Result<ConfigReader> open(const std::filesystem::path& path);
  // Reads `text` as if it were the content of the file `path`.
  static Result<ConfigReader> parse(const std::string& text, const std::filesystem::path& path);

  std::string get_string(std::string_view key, std::optional<std::string> default_value = {});
  std::vector<std::string> get_strings(std::string_view key);
  // A relative path is resolved against the file's directory.
  std::filesystem::path get_path(std::string_view key);
  [[nodiscard]] std::filesystem::path resolve_path(const std::string& path) const;
  bool get_bool(std::string_view key, bool default_value);
  std::int64_t get_integer(std::string_view key, std::int64_t minimum, std::int64_t maximum,
                           std::optional<std::int64_t> default_value = {});
  std::uint64_t get_size(std::string_view key, std::optional<std::uint64_t> default_value = {});
  std::uint64_t get_rate(std::string_view key, std::optional<std::uint64_t> default_value = {});
  Duration get_duration(std::string_view key, std::optional<Duration> default_value = {});

  [[nodiscard]] bool has_key(std::string_view key) const;
  // The names of the entries of the table `key`, such as the zones of "zones".
  std::vector<std::string> list_keys(std::string_view key);
  // Every value in the table `key` and in its subtables, as TOML text, by its dotted path below
  // `key`. They all count as known, so the caller must check them.
  std::map<std::string, std::string> get_raw_values(std::string_view key);
  // Records an error that the caller found in the value of `key`.
  void reject_value(std::string_view key, std::string_view reason);
  void check_value(std::string_view key, const Status& status);

  // Returns the first error, or an error naming a key that no getter asked for.
  [[nodiscard]] Status finish() const;

 private:
  struct State;
  explicit ConfigReader(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace bulkhead
