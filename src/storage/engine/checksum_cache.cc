#include "storage/engine/checksum_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace bulkhead::storage {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(10);
// The attempts alternate between the page's two copies.
constexpr int kMaxReadAttempts = 8;
// A reset of the disk's path fails all reads for a while.
constexpr Duration kUnreadablePageTimeout = std::chrono::seconds(5);
constexpr Duration kUnreadablePageRetryDelay = std::chrono::milliseconds(250);
// If reads fail for good, a timeout for each page would stop the checkpoints and so the writes.
constexpr Duration kRetrySuspension = std::chrono::seconds(30);

}  // namespace

ChecksumCache::ChecksumCache(Runtime& runtime, FailStopDisk& disk, PageDirectory& directory,
                             std::uint64_t size_limit)
    : runtime_(runtime),
      disk_(disk),
      directory_(directory),
      page_limit_(std::max<std::size_t>(size_limit / kBlockSize, 1)),
      idle_timer_(runtime) {}

const ChecksumPage* ChecksumCache::find_page(std::uint32_t page) {
  was_used_ = true;
  if (!directory_.contains(page)) insert_page(page, {}, false);
  const auto found = entries_.find(page);
  if (found == entries_.end()) return nullptr;
  const auto entry = found->second;
  if (!entry->is_pinned) evictable_.splice(evictable_.end(), evictable_, entry);
  return &entry->content;
}

void ChecksumCache::load_page(std::uint32_t page, Completion completion) {
  std::vector<Completion>& completions = loads_[page];
  completions.push_back(std::move(completion));
  if (completions.size() == 1) read_page(page, 1, false);
}

void ChecksumCache::load_page_for_update(std::uint32_t page, Completion completion) {
  retry_load(page, runtime_.get_time() + kUnreadablePageTimeout, std::move(completion));
}

void ChecksumCache::retry_load(std::uint32_t page, Time deadline, Completion completion) {
  if (const ChecksumPage* content = find_page(page)) return completion(*content);
  load_page(page, [this, page, deadline,
                   completion = std::move(completion)](const ChecksumPage& content) mutable {
    const Time now = runtime_.get_time();
    if (!is_load_unreadable_ || now < retries_resume_at_) return completion(content);
    if (now >= deadline) {
      retries_resume_at_ = now + kRetrySuspension;
      return completion(content);
    }
    runtime_.schedule(kUnreadablePageRetryDelay,
                      scope_.wrap([this, page, deadline, completion = std::move(completion),
                                   lifetime = disk_.get_lifetime()]() mutable {
                        if (!lifetime.expired()) retry_load(page, deadline, std::move(completion));
                      }));
  });
}

void ChecksumCache::read_page(std::uint32_t page, int attempt, bool has_io_error) {
  const Buffer content = Buffer::allocate(kBlockSize);
  const std::uint64_t offset = attempt % 2 == 1
                                   ? directory_.get_slot_offset(page, directory_.get_slot(page))
                                   : directory_.get_unused_slot_offset(page);
  disk_.read(offset, content, [this, page, attempt, has_io_error, content](const Status& status) {
    const bool is_intact = status.ok() && directory_.verify_page(page, content.as_string_view());
    const bool has_failed_read = has_io_error || !status.ok();
    if (!is_intact && attempt < kMaxReadAttempts)
      return read_page(page, attempt + 1, has_failed_read);
    is_load_unreadable_ = !is_intact && has_failed_read;
    finish_load(page, is_intact ? content : Buffer());
  });
}

void ChecksumCache::finish_load(std::uint32_t page, const Buffer& bytes) {
  static_assert(kErrorMarker == 0);
  ChecksumPage content{};
  if (!bytes.empty()) {
    std::memcpy(content.data(), bytes.data(), sizeof(content));
    insert_page(page, content, false);
  } else {
    spdlog::warn(
        "both copies of checksum page {} are corrupt or unreadable; its blocks need repair", page);
  }
  const auto lifetime = disk_.get_lifetime();
  auto load = loads_.extract(page);
  for (Completion& completion : load.mapped()) {
    if (!lifetime.expired()) completion(content);
  }
}

std::uint64_t ChecksumCache::replace_page(std::uint32_t page, const ChecksumPage& content) {
  const std::uint64_t offset = directory_.replace_page(page, view_bytes(content));
  insert_page(page, content, true);
  return offset;
}

void ChecksumCache::unpin_pages() {
  for (Entry& entry : pinned_) entry.is_pinned = false;
  evictable_.splice(evictable_.end(), pinned_);
  evict_pages(page_limit_);
}

void ChecksumCache::insert_page(std::uint32_t page, const ChecksumPage& content, bool is_pinned) {
  if (const auto found = entries_.find(page); found != entries_.end()) {
    (found->second->is_pinned ? pinned_ : evictable_).erase(found->second);
  }
  EntryList& list = is_pinned ? pinned_ : evictable_;
  entries_[page] = list.insert(list.end(), {page, is_pinned, content});
  evict_pages(page_limit_);
  if (!idle_timer_.is_pending()) start_idle_timer();
}

void ChecksumCache::evict_pages(std::size_t page_limit) {
  for (; evictable_.size() > page_limit; evictable_.pop_front()) {
    entries_.erase(evictable_.front().page);
  }
}

void ChecksumCache::start_idle_timer() {
  was_used_ = false;
  idle_timer_.start(kIdleTimeout, [this] {
    if (was_used_ || (!pinned_.empty() && !disk_.has_failed())) return start_idle_timer();
    evict_pages(0);
    entries_.rehash(0);
  });
}

}  // namespace bulkhead::storage
