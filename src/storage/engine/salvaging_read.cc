#include "storage/engine/salvaging_read.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

namespace bulkhead::storage {
namespace {

constexpr int kMaxAttemptCount = 3;
// A failed read can take seconds, so a disk that fails everywhere is given up.
constexpr std::size_t kMaxUnreadableBlockCount = 128;

struct SalvagingRead {
  Runtime& runtime;
  Disk& disk;
  std::uint64_t offset = 0;
  Buffer buffer;
  absl::AnyInvocable<void(Result<std::vector<std::uint64_t>>)> completion;
  std::vector<ByteRange> ranges;  // What remains to be read, in reverse order.
  std::vector<std::uint64_t> unreadable_offsets;
  int failure_count = 0;  // Of the last range.
};

// Bisects the last range until it is one block.
void handle_failure(SalvagingRead& read) {
  const ByteRange range = read.ranges.back();
  if (range.length > kBlockSize) {
    const std::uint64_t half = round_up(range.length / 2, kBlockSize);
    read.ranges.back() = {range.offset + half, range.length - half};
    return read.ranges.push_back({range.offset, half});
  }
  if (++read.failure_count < kMaxAttemptCount) return;
  spdlog::warn("the block at offset {} of the shard is unreadable", read.offset + range.offset);
  std::ranges::generate(read.buffer.as_span().subspan(range.offset, kBlockSize),
                        [&] { return static_cast<std::uint8_t>(read.runtime.get_random()); });
  read.unreadable_offsets.push_back(range.offset);
  read.ranges.pop_back();
  read.failure_count = 0;
}

void read_next_range(std::unique_ptr<SalvagingRead> read) {
  if (read->ranges.empty()) return read->completion(std::move(read->unreadable_offsets));
  const SalvagingRead& request = *read;
  const ByteRange range = request.ranges.back();
  Disk::Completion on_read = [read = std::move(read)](const Status& status) mutable {
    if (status.ok()) {
      read->ranges.pop_back();
      read->failure_count = 0;
    } else {
      handle_failure(*read);
    }
    if (read->unreadable_offsets.size() > kMaxUnreadableBlockCount) return read->completion(status);
    read_next_range(std::move(read));
  };
  request.disk.read(request.offset + range.offset, request.buffer.slice(range.offset, range.length),
                    std::move(on_read));
}

}  // namespace

void read_and_salvage(Runtime& runtime, Disk& disk, std::uint64_t offset, Buffer buffer,
                      absl::AnyInvocable<void(Result<std::vector<std::uint64_t>>)> completion) {
  const ByteRange range{0, buffer.size()};
  read_next_range(std::make_unique<SalvagingRead>(
      SalvagingRead{runtime, disk, offset, std::move(buffer), std::move(completion), {range}}));
}

}  // namespace bulkhead::storage
