#pragma once

#include "backup/object_store.h"

namespace bulkhead::backup {

// Uses path-style URLs and Signature Version 4. It contacts only the endpoint of `options`, through
// the proxy of libcurl's environment variables if there is one, and follows no redirect.
Result<std::unique_ptr<ObjectStore>> open_s3_store(const StoreLocation& location,
                                                   const S3Options& options);

}  // namespace bulkhead::backup
