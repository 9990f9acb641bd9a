// A prototype of the copy-on-write layout, for journal/storage-layout.md. It does the layout's
// disk I/O and verifies its reads, but has no recovery and keeps its whole block map in memory.

#include <algorithm>
#include <cstring>
#include <set>
#include <utility>
#include <vector>

#include "common/check.h"
#include "engine.h"
#include "storage/format.h"

namespace bulkhead {
namespace {

constexpr std::uint32_t kZoneBlockCount = 256;
constexpr std::uint32_t kEntriesPerMapPage = 512;
constexpr std::uint64_t kLogBlockCount = 1024;
constexpr std::uint64_t kCheckpointBlockCount = 16'384;
constexpr std::size_t kMaxBatchBlockCount = 2048;
constexpr std::uint32_t kUnmapped = ~0U;

// Runs a callback when its last copy is destroyed.
std::shared_ptr<void> create_barrier(Callback callback) {
  return {nullptr,
          [callback = std::make_shared<Callback>(std::move(callback))](void*) { (*callback)(); }};
}

// Every block goes to a free block of the emptiest zone. A batch writes its data and a log block
// in parallel and flushes once. Checkpoints write only the block map.
class CopyOnWriteEngine final : public Engine {
 public:
  CopyOnWriteEngine(EventLoop& loop, Disk& disk, std::uint64_t capacity, std::uint64_t size)
      : disk_(disk), timer_(loop), map_(size / kBlockSize) {
    const auto geometry = storage::Geometry::compute(capacity);
    data_offset_ = geometry.get_extent_offset(0);
    free_counts_.resize(geometry.get_extent_count() * kChunkSize / kMiB, kZoneBlockCount);
    is_used_.resize(free_counts_.size() * kZoneBlockCount);
  }

  void write_durably(std::uint64_t offset, Buffer data, Callback completion) override {
    writes_.push_back({offset, std::move(data), std::move(completion)});
    schedule_batch();
  }

  void read(ByteRange range, absl::AnyInvocable<void(ReadResult)> completion) override {
    const Buffer data = Buffer::allocate(range.length);
    const Entry* first = &map_[range.offset / kBlockSize];
    const std::vector<Entry> entries(first, first + range.length / kBlockSize);
    const auto barrier =
        create_barrier([data, entries, completion = std::move(completion)]() mutable {
          ReadResult result{.data = data};
          for (std::size_t i = 0; i < entries.size(); ++i) {
            const auto block = data.as_string_view().substr(i * kBlockSize, kBlockSize);
            if (storage::compute_checksum(block) != entries[i].checksum) {
              result.bad_blocks.push_back(i);
            }
          }
          completion(std::move(result));
        });
    for (std::size_t start = 0, end = 1; start < entries.size(); start = end++) {
      while (end < entries.size() && entries[end].block == entries[end - 1].block + 1) ++end;
      disk_.read(data_offset_ + entries[start].block * kBlockSize,
                 data.slice(start * kBlockSize, (end - start) * kBlockSize),
                 [barrier](const Status& status) { BULKHEAD_CHECK(status.ok()); });
    }
  }

 private:
  struct Entry {
    std::uint32_t block = kUnmapped;
    storage::Checksum checksum = 0;
  };
  struct Write {
    std::uint64_t offset = 0;
    Buffer data;
    Callback completion;
  };
  using Blocks = std::vector<std::pair<std::uint64_t, Buffer>>;

  void schedule_batch() {
    if (is_writing_ || writes_.empty() || timer_.is_pending()) return;
    timer_.start(Duration::zero(), [this] { write_batch(); });
  }

  std::uint32_t allocate_block() {
    if (free_counts_[zone_] == 0) {
      zone_ =
          static_cast<std::uint32_t>(std::ranges::max_element(free_counts_) - free_counts_.begin());
    }
    BULKHEAD_CHECK(free_counts_[zone_]-- > 0);
    do {
      cursor_ = (cursor_ + 1) % kZoneBlockCount;
    } while (is_used_[zone_ * kZoneBlockCount + cursor_]);
    is_used_[zone_ * kZoneBlockCount + cursor_] = true;
    return zone_ * kZoneBlockCount + cursor_;
  }

  void write_runs(const Blocks& blocks, const std::shared_ptr<void>& barrier) {
    for (std::size_t i = 0; i < blocks.size();) {
      const std::uint64_t offset = blocks[i].first;
      std::vector<Buffer> buffers;
      while (i < blocks.size() && buffers.size() < kZoneBlockCount &&
             blocks[i].first == offset + buffers.size() * kBlockSize) {
        buffers.push_back(blocks[i++].second);
      }
      disk_.write(offset, std::move(buffers), Disk::Durability::kCached,
                  [barrier](const Status& status) { BULKHEAD_CHECK(status.ok()); });
    }
  }

  void write_batch() {
    is_writing_ = true;
    Blocks blocks;
    while (!writes_.empty() && blocks.size() < kMaxBatchBlockCount) {
      const Write& write = batch_.emplace_back(std::move(writes_.front()));
      writes_.pop_front();
      for (std::uint64_t offset = 0; offset < write.data.size(); offset += kBlockSize) {
        const Buffer block = write.data.slice(offset, kBlockSize);
        const Entry entry{allocate_block(), storage::compute_checksum(block.as_string_view())};
        updates_.emplace_back((write.offset + offset) / kBlockSize, entry);
        blocks.emplace_back(data_offset_ + entry.block * kBlockSize, block);
      }
    }
    const std::size_t block_count = blocks.size();
    blocks.emplace_back(batch_count_++ % kLogBlockCount * kBlockSize, page_);
    write_runs(blocks,
               create_barrier([this] { disk_.flush([this](const Status&) { finish_batch(); }); }));
    if ((block_count_since_checkpoint_ += block_count) >= kCheckpointBlockCount) write_map();
  }

  void finish_batch() {
    // A freed block waits one more batch, for the reads in flight.
    for (const std::uint32_t block : std::exchange(freed_blocks_, {})) {
      is_used_[block] = false;
      ++free_counts_[block / kZoneBlockCount];
    }
    for (const auto& [index, entry] : std::exchange(updates_, {})) {
      if (map_[index].block != kUnmapped) freed_blocks_.push_back(map_[index].block);
      map_[index] = entry;
      dirty_pages_.insert(index / kEntriesPerMapPage);
    }
    is_writing_ = false;
    for (Write& write : std::exchange(batch_, {})) write.completion();
    schedule_batch();
  }

  void write_map() {
    block_count_since_checkpoint_ = 0;
    Blocks pages;
    for (const std::uint64_t page : std::exchange(dirty_pages_, {})) {
      pages.emplace_back((kLogBlockCount + page) * kBlockSize, page_);
    }
    write_runs(pages, nullptr);
  }

  Disk& disk_;
  Timer timer_;
  std::vector<Entry> map_;
  std::uint64_t data_offset_ = 0;
  std::vector<bool> is_used_;
  std::vector<std::uint32_t> free_counts_;
  std::vector<std::uint32_t> freed_blocks_;
  std::uint32_t zone_ = 0;
  std::uint32_t cursor_ = kZoneBlockCount - 1;
  std::deque<Write> writes_;
  std::vector<Write> batch_;
  std::vector<std::pair<std::uint64_t, Entry>> updates_;
  std::set<std::uint64_t> dirty_pages_;
  const Buffer page_ = Buffer::allocate_zeroed(kBlockSize);
  std::uint64_t batch_count_ = 0;
  std::uint64_t block_count_since_checkpoint_ = 0;
  bool is_writing_ = false;
};

}  // namespace

std::unique_ptr<Engine> create_copy_on_write_engine(EventLoop& loop, Disk& disk,
                                                    std::uint64_t capacity, std::uint64_t size) {
  return std::make_unique<CopyOnWriteEngine>(loop, disk, capacity, size);
}

}  // namespace bulkhead
