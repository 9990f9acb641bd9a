#include "storage/engine/discarder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace bulkhead::storage {
namespace {

// At most 320 MiB/s, in at most 1,280 requests a second.
constexpr std::uint64_t kMaxDiscardedExtentCount = 64;
constexpr Duration kDiscardStepInterval = std::chrono::milliseconds(50);
// A busy store reuses its free extents sooner, and discarding those would only slow its writes.
constexpr Duration kDiscardPassInterval = std::chrono::seconds(2);

bool is_abandoned(const Superblock& superblock, LineageId id) {
  return id != 0 && std::ranges::count(superblock.abandoned_lineage_ids, id) > 0;
}

}  // namespace

Discarder::Discarder(Runtime& runtime, Disk& disk, StoreState& state, Checkpointer& checkpointer,
                     Callback resume_work)
    : disk_(disk),
      state_(state),
      checkpointer_(checkpointer),
      geometry_(state.get_geometry()),
      table_(state.table),
      lineages_(state.catalog.get_lineages()),
      resume_work_(std::move(resume_work)),
      timer_(runtime) {}

void Discarder::start() {
  if (!disk_.can_discard()) return;
  disk_.enable_waiting_for_space();
  table_.get_extents().start_tracking();
  table_.get_extents().start_pass();
  schedule_step(kDiscardStepInterval);
}

Abandonment Discarder::decide_abandonment(const Record& record) const {
  if (record.type != RecordType::kCollectRows) return Abandonment::kNever;
  const Lineage& lineage = *lineages_.find_lineage(record.pair_id);
  const auto has_lineage = [&](const std::vector<LineageId>& ids) {
    return std::ranges::count(ids, lineage.get_id()) > 0;
  };
  // The deleted snapshots that clones keep read none of the freed rows.
  if (!lineage.get_live_slots().empty() || std::ranges::any_of(protected_ids_, has_lineage))
    return Abandonment::kNever;
  return has_lineage(evicted_ids_) ? Abandonment::kOnceRecorded : Abandonment::kImmediately;
}

void Discarder::protect_lineage(const Lineage* lineage) {
  std::vector<LineageId>& ids = protected_ids_.emplace_back();
  for (const Lineage* next = lineage; next != nullptr; next = next->get_origin().lineage) {
    ids.push_back(next->get_id());
  }
}

bool Discarder::begin_eviction(const Lineage& lineage) {
  if (evicted_ids_.size() == std::tuple_size_v<Superblock::LineageIds>) return false;
  evicted_ids_.push_back(lineage.get_id());
  if (is_abandoned(state_.superblock, lineage.get_id()))
    state_.abandoned_lineage_ids.push_back(lineage.get_id());
  return true;
}

void Discarder::end_eviction(LineageId id) {
  std::erase(evicted_ids_, id);
  std::erase(state_.abandoned_lineage_ids, id);
}

std::vector<PairId> Discarder::list_abandoned_replicas() const {
  std::vector<PairId> ids;
  for (const auto& [id, replica] : state_.catalog.get_replicas()) {
    if (is_abandoned(state_.superblock, replica.lineage->get_id())) ids.push_back(id);
  }
  return ids;
}

// On a file system that copies on write, this write waits for space too, so nothing waits for it.
bool Discarder::record_evictions() {
  const auto is_recorded = [this](LineageId id) { return is_abandoned(state_.superblock, id); };
  if (std::ranges::all_of(evicted_ids_, is_recorded)) return true;
  if (std::exchange(is_recording_evictions_, true)) return false;
  state_.abandoned_lineage_ids = evicted_ids_;
  checkpointer_.rewrite_superblock([this] { is_recording_evictions_ = false; });
  return false;
}

void Discarder::schedule_step(Duration delay) {
  timer_.start(delay, [this] { run_step(); });
}

void Discarder::run_step() {
  const bool is_full = disk_.is_full();
  if (is_full) resume_work_();
  if (discard_idle_extents() || (is_full && discard_abandoned_extents())) return;
  if (table_.get_extents().find_idle_extent()) return schedule_step(kDiscardStepInterval);
  table_.get_extents().start_pass();
  schedule_step(is_full ? kDiscardStepInterval : kDiscardPassInterval);
}

// Discarding a free extent is as safe as reusing it. It is reserved meanwhile, so that no write
// overtakes the discard. On a full disk, waiting writes may hold all of the spare extents.
bool Discarder::discard_idle_extents() {
  const std::uint64_t limit =
      std::clamp<std::uint64_t>(table_.get_spare_extent_count() / 4, 1, kMaxDiscardedExtentCount);
  std::vector<ExtentIndex> extents;
  while (extents.size() < limit) {
    const ExtentIndex extent = table_.reserve_idle_extent();
    if (extent == kNoExtent) break;
    extents.push_back(extent);
  }
  if (extents.empty()) return false;
  discard_extents(extents, [this, extents](std::uint64_t next_data_offset) {
    for (const ExtentIndex extent : extents) table_.release_discarded_extent(extent);
    table_.get_extents().skip_idle_extents((next_data_offset - geometry_.get_extent_offset(0)) /
                                           kChunkSize);
  });
  return true;
}

// The log and the checkpoint that would release these extents may themselves wait for space. The
// rows are visited again and again, because waiting writes may fill their extents once more.
bool Discarder::discard_abandoned_extents() {
  std::vector<ExtentIndex> extents = table_.list_abandoned_extents(
      next_abandoned_row_, kMaxDiscardedExtentCount,
      record_evictions() ? Abandonment::kOnceRecorded : Abandonment::kImmediately);
  if (extents.empty()) return false;
  delays_checkpoints_ = true;
  discard_extents(std::move(extents), [this](std::uint64_t) {
    delays_checkpoints_ = false;
    resume_work_();
  });
  return true;
}

void Discarder::discard_extents(std::vector<ExtentIndex> extents,
                                absl::AnyInvocable<void(std::uint64_t)> completion) {
  std::ranges::sort(extents);
  std::vector<ByteRange> ranges;
  for (const ExtentIndex extent : extents) {
    const std::uint64_t offset = geometry_.get_extent_offset(extent);
    if (ranges.empty() || ranges.back().get_end() != offset) ranges.push_back({offset, 0});
    ranges.back().length += kChunkSize;
  }
  const std::uint64_t end = ranges.back().get_end();
  disk_.discard(std::move(ranges),
                callbacks_.wrap([this, end, completion = std::move(completion)](
                                    const Result<std::uint64_t>& next_data_offset) mutable {
                  if (next_data_offset.status().code() == StatusCode::kUnimplemented) {
                    spdlog::info("freed space is not returned: {}",
                                 get_message(next_data_offset.status()));
                  } else if (!next_data_offset.ok()) {
                    spdlog::warn("{}", get_message(next_data_offset.status()));
                    schedule_step(kDiscardPassInterval);
                  } else {
                    schedule_step(kDiscardStepInterval);
                  }
                  completion(next_data_offset.value_or(end));
                }));
}

}  // namespace bulkhead::storage
