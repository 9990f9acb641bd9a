#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace bulkhead::backup {

// put_object() fails with kResourceExhausted if the store is full. To the API's callers, that code
// would mean that a zone is full.
inline Status convert_put_error(Status status) {
  return absl::IsResourceExhausted(status) ? absl::FailedPreconditionError(status.message())
                                           : status;
}

// Blocking and thread-safe. Keys are paths with '/' as the separator. A call sees the effect of
// every call that has returned, also in another process.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Atomic and durable.
  virtual Status put_object(const std::string& key, std::string_view content) = 0;
  // Returns at most the first `max_size` bytes. Fails with NOT_FOUND only if the object is missing.
  virtual Result<std::string> get_object(const std::string& key, std::size_t max_size) = 0;
  // Like get_object(), for the last `max_size` bytes.
  virtual Result<std::string> get_object_suffix(const std::string& key, std::size_t max_size) = 0;
  // Succeeds if the object is missing.
  virtual Status remove_object(const std::string& key) = 0;
  // The names of the objects and directories directly in `directory`, which is empty or ends with
  // '/'. A missing directory is empty.
  virtual Result<std::vector<std::string>> list_directory(const std::string& directory) = 0;

 protected:
  // Whether the listing of its directory has the object or directory `key`. A failed read is no
  // proof that it is missing: a file system caches failed lookups, and S3 may refuse them.
  Result<bool> is_listed(std::string_view key);
};

struct StoreLocation {
  std::string bucket;  // Empty for a directory.
  std::string path;    // An absolute path, or a key prefix that is empty or ends with '/'.

  bool operator==(const StoreLocation&) const = default;
};

// From file:///PATH or s3://BUCKET/PREFIX.
Result<StoreLocation> parse_store_url(std::string_view url);

struct S3Options {
  std::string endpoint;
  std::string region = "us-east-1";
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::string ca_bundle;  // Empty for the system's certificates.
};

// From the AWS_* environment variables, which are the only implicit source.
S3Options read_s3_environment();

enum class MissingDirectory { kCreate, kRefuse };

Result<std::unique_ptr<ObjectStore>> open_object_store(std::string_view url,
                                                       MissingDirectory missing_directory,
                                                       const S3Options& s3_options);

}  // namespace bulkhead::backup
