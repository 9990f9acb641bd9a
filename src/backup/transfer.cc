#include "backup/transfer.h"

#include <atomic>
#include <thread>

#include "common/parallel.h"

namespace bulkhead::backup {
namespace {

// Bounds the memory for indexes, which take up to 30 MiB each and usually 30 KiB.
constexpr std::size_t kRegionBatchSize = 32;

}  // namespace

Status run_tasks(std::size_t task_count, std::size_t thread_count,
                 const std::function<Status(std::size_t)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  const std::vector<int> workers(std::min(task_count, std::max<std::size_t>(thread_count, 1)));
  return visit_in_parallel(workers, workers.size(), [&](int) -> Status {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      if (Status status = run_task(index); !status.ok()) {
        next_index = task_count;
        return status;
      }
    }
    return {};
  });
}

TransferPhase::TransferPhase(const TransferOptions& options, std::string_view name,
                             std::uint64_t total_bytes)
    : options_(options), progress_{name, 0, total_bytes} {
  add_progress(0);
}

Status TransferPhase::visit_packs(const Series& series, const pb::BackupManifest& manifest,
                                  const std::string& owner, const PackVisitor& visit_pack) {
  std::vector<const pb::BackupManifest::Region*> regions;
  for (const pb::BackupManifest::Region& region : manifest.regions()) {
    if (owner.empty() || region.owner() == owner) regions.push_back(&region);
  }
  for (std::size_t first = 0; first < regions.size(); first += kRegionBatchSize) {
    std::vector<RegionIndex> indexes(std::min(kRegionBatchSize, regions.size() - first));
    BULKHEAD_RETURN_IF_ERROR(
        run_tasks(indexes.size(), options_.thread_count, [&](std::size_t position) -> Status {
          const pb::BackupManifest::Region& region = *regions[first + position];
          BULKHEAD_ASSIGN_OR_RETURN(
              index, series.read_index(region, get_region_range(manifest, region.number())));
          indexes[position] = std::move(index);
          return {};
        }));
    std::vector<std::pair<std::uint32_t, const Pack*>> packs;
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      for (const Pack& pack : indexes[position]) {
        if (owner.empty() || pack.owner == owner)
          packs.emplace_back(regions[first + position]->number(), &pack);
      }
    }
    BULKHEAD_RETURN_IF_ERROR(
        run_tasks(packs.size(), options_.thread_count, [&](std::size_t position) -> Status {
          const auto [region_number, pack] = packs[position];
          BULKHEAD_RETURN_IF_ERROR(visit_pack(series.get_pack_key(region_number, *pack), *pack));
          add_progress(pack->count_used_bytes());
          return {};
        }));
  }
  return {};
}

// The wait comes before the transfer and idle time earns no credit, so there is no burst.
void TransferPhase::wait_for_rate_limit(std::uint64_t size) {
  if (options_.bytes_per_second == 0) return;
  std::unique_lock lock(mutex_);
  next_transfer_time_ =
      std::max<Time>(next_transfer_time_, std::chrono::steady_clock::now()) +
      from_seconds(static_cast<double>(size) / static_cast<double>(options_.bytes_per_second));
  const Time start_time = next_transfer_time_;
  lock.unlock();
  std::this_thread::sleep_until(start_time);
}

void TransferPhase::add_progress(std::uint64_t size) {
  const std::lock_guard lock(mutex_);
  progress_.done_bytes += size;
  if (options_.on_progress) options_.on_progress(progress_);
}

}  // namespace bulkhead::backup
