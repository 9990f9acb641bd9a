#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <list>
#include <vector>

#include "common/callback_scope.h"
#include "io/runtime.h"
#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/page_directory.h"

namespace bulkhead::storage {

// Indexed by the row modulo kRowsPerChecksumPage, and by the block.
using ChecksumPage = std::array<std::array<Checksum, kBlocksPerChunk>, kRowsPerChecksumPage>;

// A least-recently-used cache of checksum pages, which releases its memory when the store is idle.
class ChecksumCache {
 public:
  using Completion = absl::AnyInvocable<void(const ChecksumPage& page)>;

  ChecksumCache(Runtime& runtime, FailStopDisk& disk, PageDirectory& directory,
                std::uint64_t size_limit);

  // Returns null on a miss. The pointer is valid until the next call.
  const ChecksumPage* find_page(std::uint32_t page);
  // Call it after a miss. A page that is unreadable or corrupt yields only error markers.
  void load_page(std::uint32_t page, Completion completion);

  // For checkpoints, which would store those markers. It waits for an unreadable page to return.
  void load_page_for_update(std::uint32_t page, Completion completion);
  // For checkpoints. Returns the disk offset to write `content` to, and keeps the page in memory
  // until unpin_pages. Call it with what find_page or load_page has just provided, modified.
  std::uint64_t replace_page(std::uint32_t page, const ChecksumPage& content);
  void unpin_pages();

 private:
  struct Entry {
    std::uint32_t page = 0;
    bool is_pinned = false;
    ChecksumPage content{};
  };
  using EntryList = std::list<Entry>;

  void retry_load(std::uint32_t page, Time deadline, Completion completion);
  void read_page(std::uint32_t page, int attempt, bool has_io_error);
  // `bytes` is empty if the page is lost.
  void finish_load(std::uint32_t page, const Buffer& bytes);
  void insert_page(std::uint32_t page, const ChecksumPage& content, bool is_pinned);
  void evict_pages(std::size_t page_limit);
  void start_idle_timer();

  Runtime& runtime_;
  FailStopDisk& disk_;
  PageDirectory& directory_;
  std::size_t page_limit_;
  EntryList evictable_;  // The most recently used is last.
  EntryList pinned_;
  absl::flat_hash_map<std::uint32_t, EntryList::iterator> entries_;
  absl::flat_hash_map<std::uint32_t, std::vector<Completion>> loads_;
  bool was_used_ = false;
  bool is_load_unreadable_ = false;  // While the completions of a load run.
  Time retries_resume_at_ = Time::min();
  Timer idle_timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead::storage
