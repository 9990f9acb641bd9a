#include "storage/engine/disk_cost_probe.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <numeric>
#include <utility>

namespace bulkhead::storage {
namespace {

// The two bursts take equally long if a request costs 7 blocks.
constexpr std::size_t kSmallWriteCount = kBlocksPerChunk;
constexpr std::size_t kMaxLargeWriteCount = 8;
// A measurement then takes less than 1% of a disk's time.
constexpr Duration kProbeInterval = std::chrono::milliseconds(500);
constexpr std::size_t kMinSampleCount = 4;
constexpr std::size_t kRequestSampleCount = 32;
constexpr std::size_t kBlockSampleCount = 128;

void add_sample(std::deque<double>& samples, std::size_t limit, Duration time, std::size_t count) {
  samples.push_back(to_seconds(std::max(time, Duration(1))) / static_cast<double>(count));
  if (samples.size() > limit) samples.pop_front();
}

double compute_recent_mean(const std::deque<double>& samples, std::size_t count) {
  return std::reduce(samples.end() - static_cast<std::ptrdiff_t>(count), samples.end()) /
         static_cast<double>(count);
}

}  // namespace

DiskCostProbe::DiskCostProbe(Runtime& runtime, FailStopDisk& disk, StoreState& state,
                             std::optional<Cost> fixed_request_cost)
    : runtime_(runtime),
      disk_(disk),
      state_(state),
      is_fixed_(fixed_request_cost.has_value()),
      request_cost_(fixed_request_cost.value_or(kDefaultRequestCost)) {}

bool DiskCostProbe::try_start(const Generation& generation, Callback completion) {
  if (is_fixed_ || runtime_.get_time() < next_start_time_) return false;
  std::vector<Write> small_writes = select_blocks(generation);
  if (small_writes.size() < kSmallWriteCount) return false;
  std::vector<Buffer> blocks;
  blocks.reserve(small_writes.size());
  for (const Write& write : small_writes) blocks.push_back(write.buffers.front());
  std::vector<ExtentIndex> extents;
  std::vector<Write> large_writes;
  while (extents.size() <
         std::min(kMaxLargeWriteCount, state_.table.get_spare_extent_count() / 4)) {
    const ExtentIndex extent = state_.table.reserve_extent();
    if (extent == kNoExtent) break;
    extents.push_back(extent);
    large_writes.push_back({state_.get_geometry().get_extent_offset(extent), blocks});
  }
  if (extents.empty()) return false;

  next_start_time_ = runtime_.get_time() + kProbeInterval;
  time_writes(
      std::move(large_writes), [this, extents, small_writes = std::move(small_writes),
                                completion = std::move(completion)](Duration large_time) mutable {
        for (const ExtentIndex extent : extents) state_.table.release_reserved_extent(extent);
        add_sample(block_times_, kBlockSampleCount, large_time, extents.size() * kBlocksPerChunk);
        time_writes(std::move(small_writes),
                    [this, completion = std::move(completion)](Duration small_time) mutable {
                      add_sample(request_times_, kRequestSampleCount, small_time, kSmallWriteCount);
                      update_request_cost();
                      completion();
                    });
      });
  return true;
}

// One block each of rows that are far apart. The checkpoint may write any of these
// in place, so writing them early changes nothing that recovery needs.
std::vector<DiskCostProbe::Write> DiskCostProbe::select_blocks(const Generation& generation) const {
  std::vector<Write> writes;
  const std::uint64_t stride =
      std::max<std::uint64_t>(generation.changed_row_count / (2 * kSmallWriteCount), 1);
  std::uint64_t row_count = 0;
  for (const auto& [page, changed] : generation.table_pages) {
    const TablePage& content = *changed.content;
    changed.visit_rows(page, [&](RowIndex index) {
      if (row_count++ % stride != 0 || writes.size() == kSmallWriteCount) return;
      const auto chunk = generation.chunks.find(index);
      if (chunk == generation.chunks.end() || chunk->second.blocks.empty()) return;
      const DirtyBlock& block = chunk->second.blocks.front();
      const Row row = state_.table.get_checkpoint_row(content, index);
      if (block.data.empty() || (row.written_mask >> block.index & 1U) == 0) return;
      writes.push_back(
          {state_.get_geometry().get_extent_offset(row.extent) + block.index * kBlockSize,
           {block.data}});
    });
  }
  return writes;
}

void DiskCostProbe::time_writes(std::vector<Write> writes,
                                absl::AnyInvocable<void(Duration)> completion) {
  struct Burst {
    Time start_time;
    std::size_t pending_count = 0;
    absl::AnyInvocable<void(Duration)> completion;
  };
  const auto burst =
      std::make_shared<Burst>(Burst{runtime_.get_time(), writes.size(), std::move(completion)});
  for (Write& write : writes) {
    disk_.write(write.offset, std::move(write.buffers), Disk::Durability::kCached, [this, burst] {
      if (--burst->pending_count == 0) burst->completion(runtime_.get_time() - burst->start_time);
    });
  }
}

void DiskCostProbe::update_request_cost() {
  if (request_times_.size() < kMinSampleCount) return;
  std::vector<double> block_times(block_times_.begin(), block_times_.end());
  std::ranges::sort(block_times);
  const double max_block_time = 2 * block_times[block_times.size() / 2];
  double block_time = 0;
  for (const double time : block_times)
    block_time += std::min(time, max_block_time) / static_cast<double>(block_times.size());
  const double request_time = std::max(compute_recent_mean(request_times_, kMinSampleCount) / 2,
                                       compute_recent_mean(request_times_, request_times_.size()));
  request_cost_ = std::clamp<Cost>(std::lround(request_time / block_time) - 1, 0, kMaxRequestCost);
}

}  // namespace bulkhead::storage
