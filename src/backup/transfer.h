#pragma once

#include <functional>
#include <mutex>
#include <string_view>

#include "backup/series.h"

namespace bulkhead::backup {

// Sizes and rates count uncompressed bytes.
struct Progress {
  std::string_view phase;  // "uploading", "restoring" or "verifying".
  std::uint64_t done_bytes = 0;
  std::uint64_t total_bytes = 0;
};

using ProgressHandler = std::function<void(const Progress&)>;

struct TransferOptions {
  // Each thread holds up to three copies of one pack.
  std::size_t thread_count = 16;
  std::uint64_t bytes_per_second = 0;  // 0 means no limit.
  // Runs at the start of a phase and after each pack, on any thread but never concurrently.
  ProgressHandler on_progress;
};

// Calls `run_task` with each index below `task_count`. No task starts after the first error.
Status run_tasks(std::size_t task_count, std::size_t thread_count,
                 const std::function<Status(std::size_t)>& run_task);

// One pass over packs, with its rate limit and its progress.
class TransferPhase {
 public:
  using PackVisitor = std::function<Status(const std::string& key, const Pack& pack)>;

  TransferPhase(const TransferOptions& options, std::string_view name, std::uint64_t total_bytes);

  // Visits the packs that `manifest` uses in parallel: those of `owner`, or all if it is empty.
  Status visit_packs(const Series& series, const pb::BackupManifest& manifest,
                     const std::string& owner, const PackVisitor& visit_pack);
  // Blocks until the rate limit permits `size` more bytes.
  void wait_for_rate_limit(std::uint64_t size);

 private:
  void add_progress(std::uint64_t size);

  const TransferOptions& options_;
  std::mutex mutex_;
  Progress progress_;
  Time next_transfer_time_;
};

}  // namespace bulkhead::backup
