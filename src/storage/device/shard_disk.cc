#include "storage/device/shard_disk.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "storage/device/blocking_io.h"
#include "storage/split_buffers.h"

namespace bulkhead {
namespace {

class ConcatenatedDisk final : public Disk {
 public:
  ConcatenatedDisk(std::unique_ptr<Disk> disk, std::vector<ByteRange> ranges)
      : disk_(std::move(disk)), ranges_(std::move(ranges)) {
    for (const ByteRange& range : ranges_) ends_.push_back(get_size() + range.length);
  }

  [[nodiscard]] std::uint64_t get_size() const override { return ends_.empty() ? 0 : ends_.back(); }
  [[nodiscard]] bool is_in_memory() const override { return disk_->is_in_memory(); }

  void read(std::uint64_t offset, Buffer buffer, Completion completion) override {
    const ByteRange range = map_offset(offset);
    if (buffer.size() <= range.length) {
      return disk_->read(range.offset, std::move(buffer), std::move(completion));
    }
    const auto split = std::make_shared<SplitRequest>(SplitRequest{std::move(completion)});
    disk_->read(range.offset, buffer.slice(0, range.length), complete_half(split));
    buffer.remove_prefix(range.length);
    read(offset + range.length, std::move(buffer), complete_half(split));
  }

  void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
             Completion completion) override {
    const ByteRange range = map_offset(offset);
    std::vector<Buffer> rest = split_buffers(buffers, range.length);
    if (rest.empty()) {
      return disk_->write(range.offset, std::move(buffers), durability, std::move(completion));
    }
    const auto split = std::make_shared<SplitRequest>(SplitRequest{std::move(completion)});
    disk_->write(range.offset, std::move(buffers), durability, complete_half(split));
    write(offset + range.length, std::move(rest), durability, complete_half(split));
  }

  void flush(Completion completion) override { disk_->flush(std::move(completion)); }

  [[nodiscard]] bool can_discard() const override { return disk_->can_discard(); }

  // Only the data area is discarded, and its parts are in the order of the underlying disk.
  void discard(std::vector<ByteRange> ranges, DiscardCompletion completion) override {
    const std::uint64_t end = ranges.back().get_end();
    std::vector<ByteRange> mapped_ranges;
    for (ByteRange rest : ranges) {
      while (rest.length > 0) {
        ByteRange& range = mapped_ranges.emplace_back(map_offset(rest.offset));
        range.length = std::min(range.length, rest.length);
        rest = {rest.offset + range.length, rest.length - range.length};
      }
    }
    const ByteRange after{mapped_ranges.back().get_end(), map_offset(end - 1).length - 1};
    disk_->discard(std::move(mapped_ranges), [end, after, completion = std::move(completion)](
                                                 Result<std::uint64_t> offset) mutable {
      if (offset.ok()) *offset = end + std::min(*offset - after.offset, after.length);
      completion(std::move(offset));
    });
  }

  void enable_waiting_for_space() override { disk_->enable_waiting_for_space(); }
  [[nodiscard]] bool is_full() const override { return disk_->is_full(); }
  void read_free_bytes(FreeBytesCompletion completion) override {
    disk_->read_free_bytes(std::move(completion));
  }

 private:
  struct SplitRequest {
    Completion completion;
    Status status = {};
    int pending_count = 2;
  };

  static Completion complete_half(const std::shared_ptr<SplitRequest>& split) {
    return [split](const Status& status) {
      split->status.Update(status);
      if (--split->pending_count == 0) split->completion(split->status);
    };
  }

  // From `offset` to the end of its range, on the underlying disk.
  [[nodiscard]] ByteRange map_offset(std::uint64_t offset) const {
    const auto end = std::ranges::upper_bound(ends_, offset);
    BULKHEAD_CHECK(end != ends_.end(), "offset={} disk size={}", offset, get_size());
    return {ranges_[end - ends_.begin()].get_end() - (*end - offset), *end - offset};
  }

  std::unique_ptr<Disk> disk_;
  std::vector<ByteRange> ranges_;
  std::vector<std::uint64_t> ends_;  // Of the ranges, in this disk.
};

}  // namespace

Result<storage::Superblock> read_superblock(const DiskFile& file, std::uint64_t region_offset) {
  Result<Buffer> area = read_disk_range(file, {region_offset, storage::kSuperblockAreaSize});
  for (std::uint64_t offset = 0; !area.ok() && offset < storage::kSuperblockAreaSize;
       offset += kBlockSize) {
    area = read_disk_range(file, {region_offset + offset, kBlockSize});
  }
  BULKHEAD_RETURN_IF_ERROR(area.status());
  return storage::decode_superblock(area->as_string_view());
}

std::uint64_t compute_pooled_region_size(const storage::Geometry& geometry,
                                         std::uint64_t shard_count) {
  return geometry.get_extent_offset(round_up(geometry.get_extent_count(), shard_count) /
                                    shard_count);
}

std::vector<ByteRange> list_pooled_ranges(const storage::Geometry& geometry,
                                          const std::vector<ByteRange>& regions,
                                          std::size_t index) {
  const std::uint64_t metadata_size = geometry.get_extent_offset(0);
  const std::uint64_t region_size = compute_pooled_region_size(geometry, regions.size());
  if (regions[index].length < region_size) return {regions[index]};  // The store refuses that.
  std::vector<ByteRange> ranges = {{regions[index].offset, metadata_size}};
  for (const ByteRange& region : regions) {
    ranges.push_back({region.offset + metadata_size, region_size - metadata_size});
  }
  return ranges;
}

std::vector<ByteRange> read_shard_ranges(const DiskFile& file,
                                         const std::vector<ByteRange>& regions, std::size_t index) {
  const Result<storage::Superblock> superblock = read_superblock(file, regions[index].offset);
  if (!superblock.ok() || superblock->pool_shard_count != regions.size()) return {regions[index]};
  return list_pooled_ranges(superblock->geometry, regions, index);
}

std::unique_ptr<Disk> concatenate_ranges(std::unique_ptr<Disk> disk,
                                         std::vector<ByteRange> ranges) {
  return std::make_unique<ConcatenatedDisk>(std::move(disk), std::move(ranges));
}

std::unique_ptr<Disk> create_shard_disk(EventLoop& loop, std::shared_ptr<const DiskFile> file,
                                        std::vector<ByteRange> ranges) {
  if (ranges.size() == 1) return create_file_disk(loop, std::move(file), ranges.front());
  const ByteRange whole_file{0, file->size};
  return concatenate_ranges(create_file_disk(loop, std::move(file), whole_file), std::move(ranges));
}

}  // namespace bulkhead
