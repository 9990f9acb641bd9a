#pragma once

#include <string>
#include <vector>

#include "support.h"

namespace bulkhead::api_load {

struct OpenLoopOptions {
  std::vector<std::string> zones;
  double calls_per_second = 1000;
  double duration_seconds = 10;
  std::uint64_t size_bytes = kMiB;
  std::size_t connection_count = 256;
};
// Takes volumes through create, attach, show, detach and delete. Calls are sent on a fixed
// schedule whatever the replies do, and latency counts from the scheduled time.
Result<Json> run_open_loop(const Target& target, const OpenLoopOptions& options);

struct RetryStormOptions {
  std::string zone;
  std::size_t caller_count = 10'000;
  double duration_seconds = 10;
  bool ignores_retry_after = false;
  std::size_t thread_count = 4;
};
// Each caller has its own connection, and repeats the create and the attach of one 4 KiB volume.
Result<Json> run_retry_storm(const Target& target, const RetryStormOptions& options);

struct BulkOptions {
  std::string zone;
  std::size_t volume_count = 0;
  std::uint64_t size_bytes = 64 * kMiB;
  std::string name_prefix = "volume-";
  std::string host = "load";
  std::string output_path;  // If empty, volumes are not attached.
  std::size_t concurrency = 256;
};
// Creates volumes, attaches them, and writes one attachment per line.
Result<Json> run_bulk(const Target& target, const BulkOptions& options);

}  // namespace bulkhead::api_load
