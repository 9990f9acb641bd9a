#include "backup/object_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <algorithm>
#include <cstdlib>

#include "backup/directory_store.h"
#include "backup/s3_store.h"
#include "common/check.h"
#include "common/names.h"

namespace bulkhead::backup {
namespace {

std::string decode_percent_escapes(const std::string& text) {
  int size = 0;
  const std::unique_ptr<char, decltype(&curl_free)> decoded(
      curl_easy_unescape(nullptr, text.c_str(), static_cast<int>(text.size()), &size), curl_free);
  BULKHEAD_CHECK(decoded != nullptr);
  return {decoded.get(), static_cast<std::size_t>(size)};
}

// Empty if the result is not valid.
StoreLocation split_store_url(const std::string& url) {
  if (absl::StartsWithIgnoreCase(url, "file:///")) {
    return {.path = decode_percent_escapes(url.substr(std::string_view("file://").size()))};
  }
  if (!absl::StartsWithIgnoreCase(url, "s3://")) return {};
  const std::vector<std::string> segments =
      absl::StrSplit(url.substr(std::string_view("s3://").size()), '/');
  if (!check_name("bucket", segments.front()).ok()) return {};
  StoreLocation location{.bucket = segments.front()};
  for (auto segment = segments.begin() + 1; segment != segments.end(); ++segment) {
    if (*segment == "." || *segment == "..") return {};
    if (!segment->empty()) location.path += *segment + '/';
  }
  return location;
}

// Assigns the first of `names` that is set.
void read_variable(std::initializer_list<const char*> names, std::string& value) {
  for (const char* name : names) {
    const char* variable = std::getenv(name);
    std::string text = variable != nullptr ? variable : "";
    absl::StripAsciiWhitespace(&text);
    if (text.empty()) continue;
    value = std::move(text);
    return;
  }
}

}  // namespace

Result<bool> ObjectStore::is_listed(std::string_view key) {
  if (key.ends_with('/')) key.remove_suffix(1);
  const std::size_t name_offset = key.rfind('/') + 1;
  BULKHEAD_ASSIGN_OR_RETURN(names, list_directory(std::string(key.substr(0, name_offset))));
  return std::ranges::find(names, key.substr(name_offset)) != names.end();
}

Result<StoreLocation> parse_store_url(std::string_view url) {
  StoreLocation location = split_store_url(std::string(url));
  if (location != StoreLocation() && std::ranges::none_of(location.path, absl::ascii_iscntrl)) {
    return location;
  }
  return make_error(StatusCode::kInvalidArgument,
                    "{:?} is not the URL of a backup store\nWrite file:///ABSOLUTE/PATH or "
                    "s3://BUCKET/PREFIX, or store://NAME for a store of the region.",
                    url);
}

S3Options read_s3_environment() {
  S3Options options;
  read_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, options.endpoint);
  read_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}, options.region);
  read_variable({"AWS_ACCESS_KEY_ID"}, options.access_key_id);
  read_variable({"AWS_SECRET_ACCESS_KEY"}, options.secret_access_key);
  read_variable({"AWS_SESSION_TOKEN"}, options.session_token);
  read_variable({"AWS_CA_BUNDLE"}, options.ca_bundle);
  return options;
}

Result<std::unique_ptr<ObjectStore>> open_object_store(std::string_view url,
                                                       MissingDirectory missing_directory,
                                                       const S3Options& s3_options) {
  BULKHEAD_ASSIGN_OR_RETURN(location, parse_store_url(url));
  return location.bucket.empty() ? open_directory_store(location.path, missing_directory)
                                 : open_s3_store(location, s3_options);
}

}  // namespace bulkhead::backup
