#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace bulkhead::backup {

struct S3ListPage {
  std::vector<std::string> names;  // Without the prefix, and without the '/' of a directory.
  std::string continuation_token;  // Empty on the last page.
};

// Parses the reply to a ListObjectsV2 with `prefix` and the delimiter '/'.
Result<S3ListPage> parse_s3_list_page(std::string_view xml, std::string_view prefix);

struct S3Error {
  std::string code;
  std::string message;
};

// Both fields are empty if `xml` is no error document.
S3Error parse_s3_error(std::string_view xml);

}  // namespace bulkhead::backup
