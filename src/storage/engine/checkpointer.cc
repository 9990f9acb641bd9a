#include "storage/engine/checkpointer.h"

#include <algorithm>
#include <utility>

#include "common/injected_bug.h"

namespace bulkhead::storage {
namespace {

constexpr std::size_t kMinQueueDepth = 2;
constexpr std::size_t kMaxQueueDepth = 32;
// A generation with fewer blocks in each batch comes from tenants that wait for single writes.
constexpr std::uint64_t kMinDeepBatchBlockCount = 8;
// For them, a checkpoint makes one small request at a time until it lags this far.
constexpr double kMaxYieldingLag = 0.25;
constexpr std::uint64_t kYieldingRequestSize = 64 * kKiB;
// The blocks of metadata that one step queues.
constexpr std::size_t kMaxStepBlockCount = kBlocksPerChunk;

}  // namespace

Checkpointer::Checkpointer(Runtime& runtime, FailStopDisk& disk, StoreState& state,
                           ChecksumCache& checksums, OverlayOptions options, Callback on_progress,
                           Callback on_finished)
    : disk_(disk),
      state_(state),
      checksums_(checksums),
      on_progress_(std::move(on_progress)),
      on_finished_(std::move(on_finished)),
      queue_(disk, [this] { advance(); }),
      planner_(state, queue_, options.entry_limit),
      merger_(runtime, state, checksums, queue_, [this] { advance(); }),
      probe_(runtime, disk, state, options.request_cost),
      planning_timer_(runtime) {}

void Checkpointer::try_start(std::uint64_t durable_batch) {
  durable_batch_ = durable_batch;
  ChunkTable& table = state_.table;
  if (generation_ != nullptr || is_writing_second_copies_ || !state_.overlay.try_release_extents())
    return;
  table.reclaim_lent_extents(state_.overlay.get_extent_count());
  if (table.get_sealed_generation_count() == 0) return;
  Generation& oldest = table.get_oldest_generation();
  if (oldest.last_batch > durable_batch || oldest.active_read_count > 0) return;

  generation_ = &oldest;
  table.release_extents();
  table.assign_extents();
  const std::uint64_t batch_count = oldest.last_batch - state_.superblock.last_batch;
  is_yielding_ =
      oldest.is_light || oldest.stored_block_count < kMinDeepBatchBlockCount * batch_count;
  // Such tenants would notice the probe's bursts, and checkpoints do not limit their rate.
  if (is_yielding_ || !probe_.try_start(oldest, [this] { start_planning(); })) start_planning();
}

void Checkpointer::start_planning() {
  queue_.reset_progress();
  planner_.start_planning(*generation_, get_end_batch(), probe_.get_request_cost());
  if (generation_->changed_row_count <= CheckpointPlanner::kMaxStepRowCount)
    return continue_planning();
  planning_timer_.start(Duration(1), [this] { continue_planning(); });
}

// The delay is not zero, so that the event loop reads its sockets between the steps.
void Checkpointer::continue_planning() {
  const std::optional<CheckpointPlan> plan = planner_.continue_planning();
  if (!plan) return planning_timer_.start(Duration(1), [this] { continue_planning(); });
  if (plan->is_urgent) is_yielding_ = false;
  total_cost_ = plan->write_cost + merger_.start_merges(*generation_, *plan);
  advance();
}

void Checkpointer::advance() {
  if (is_writing_second_copies_) return write_second_copies();
  do {
    start_operations();
  } while (
      !queue_.has_queued_operations() &&
      (merger_.is_finished() ? queue_array_blocks() : merger_.queue_operations(get_end_batch())));
  state_.checkpoint_progress = std::min(
      static_cast<double>(queue_.get_progress()) / static_cast<double>(total_cost_ + 1), 1.0);
  if (queue_.is_idle() && merger_.is_finished()) write_manifest();
  on_progress_();
}

// Recovery is certain to replay the batches before the last durable one, which it drops if it is
// damaged.
std::uint64_t Checkpointer::get_end_batch() const {
  return is_bug_injected("skip_block_early") ? ~0ULL : durable_batch_;
}

// Tenant I/O queues behind checkpoint writes, so the depth rises only as the log gets ahead.
void Checkpointer::start_operations() {
  const double lag = compute_lag();
  if (is_yielding_ && lag < kMaxYieldingLag && !is_bug_injected("merge_without_yielding"))
    return queue_.start_operations(kMinQueueDepth, kYieldingRequestSize);
  queue_.start_operations(
      kMinQueueDepth + static_cast<std::size_t>(lag * (kMaxQueueDepth - kMinQueueDepth)),
      kChunkSize);
}

double Checkpointer::compute_lag() const {
  ChunkTable& table = state_.table;
  const double open_share =
      std::max(static_cast<double>(state_.log_end.log_area_offset) /
                   static_cast<double>(state_.get_geometry().log_area_size),
               static_cast<double>(table.get_open_generation().direct_extent_count) /
                   static_cast<double>(table.get_direct_extent_limit()));
  const double logged_generation_count =
      static_cast<double>(table.get_sealed_generation_count() - (generation_ == nullptr ? 0 : 1)) +
      open_share;
  return std::clamp(logged_generation_count - state_.checkpoint_progress, 0.0, 1.0);
}

bool Checkpointer::queue_array_blocks() {
  const Geometry& geometry = state_.get_geometry();
  std::size_t block_count = 0;
  for (ManifestArray* array : state_.list_manifest_arrays()) {
    for (; array->has_changed_block() && block_count < kMaxStepBlockCount; ++block_count) {
      const auto [offset, data] = array->take_changed_block();
      queue_.add_write(geometry.get_manifest_offset(generation_->number) + offset, data, 0);
      state_.second_copies[geometry.get_manifest_offset(generation_->number + 1) + offset] = data;
    }
  }
  return block_count > 0;
}

void Checkpointer::write_manifest() {
  std::string manifest = std::move(generation_->catalog.head);
  state_.table_directory.get_array().encode(manifest);
  state_.checksum_directory.get_array().encode(manifest);
  manifest += generation_->catalog.tail;
  state_.overlay.encode(manifest);
  manifest += generation_->catalog.lineages;
  const Geometry& geometry = state_.get_geometry();
  const std::uint64_t size_limit = geometry.get_manifest_layout().table_directory_offset;
  if (manifest.size() > size_limit) {
    // The failure handler must run from the event loop, which a flush returns to.
    return disk_.flush([this, size = manifest.size(), size_limit] {
      disk_.fail(make_error(StatusCode::kResourceExhausted,
                            "the replicas' metadata needs {} bytes, and its area has {}", size,
                            size_limit));
    });
  }
  Superblock superblock = state_.superblock;
  superblock.generation = generation_->number;
  superblock.last_batch = generation_->last_batch;
  superblock.manifest_size = static_cast<std::uint32_t>(manifest.size());
  superblock.manifest_checksum = compute_checksum(manifest);
  const Buffer blocks = pad_to_blocks(manifest);
  state_.second_copies[geometry.get_manifest_offset(superblock.generation + 1)] = blocks;
  disk_.write(geometry.get_manifest_offset(superblock.generation), {blocks},
              Disk::Durability::kCached, [this, superblock] {
                if (is_bug_injected("skip_checkpoint_flush")) return write_superblock(superblock);
                disk_.flush([this, superblock] { write_superblock(superblock); });
              });
}

void Checkpointer::rewrite_superblock(Callback on_durable) {
  queue_superblock(std::nullopt, std::move(on_durable));
}

void Checkpointer::queue_superblock(std::optional<Superblock> superblock, Callback on_durable) {
  superblock_writes_.emplace_back(superblock, std::move(on_durable));
  if (superblock_writes_.size() == 1) write_next_superblock();
}

void Checkpointer::write_next_superblock() {
  Superblock superblock = superblock_writes_.front().first.value_or(state_.superblock);
  superblock.abandoned_lineage_ids = {};
  std::ranges::copy(state_.abandoned_lineage_ids, superblock.abandoned_lineage_ids.begin());
  disk_.write(0, {encode_superblock(superblock)}, Disk::Durability::kDurable, [this, superblock] {
    state_.superblock = superblock;
    Callback on_durable = std::move(superblock_writes_.front().second);
    superblock_writes_.pop_front();
    if (!superblock_writes_.empty()) write_next_superblock();
    on_durable();
  });
}

void Checkpointer::write_superblock(const Superblock& superblock) {
  queue_superblock(superblock, [this] {
    // On a busy store, the next checkpoint's flush follows soon.
    flushes_second_copies_ = generation_->is_light;
    state_.table.drop_oldest_generation();
    state_.overlay.finish_checkpoint();
    checksums_.unpin_pages();
    state_.checkpoint_progress = 0;
    generation_ = nullptr;
    is_writing_second_copies_ = true;
    write_second_copies();
    on_progress_();
  });
}

bool Checkpointer::queue_second_copies() {
  auto& copies = state_.second_copies;
  for (std::size_t count = 0; count < kMaxStepBlockCount && !copies.empty(); ++count) {
    auto copy = copies.extract(copies.begin());
    queue_.add_write(copy.key(), std::move(copy.mapped()), 0);
  }
  return queue_.has_queued_operations();
}

// The next checkpoint writes to the same slots, so it waits for these writes.
void Checkpointer::write_second_copies() {
  do {
    start_operations();
  } while (!queue_.has_queued_operations() && queue_second_copies());
  if (!queue_.is_idle()) return;
  flushes_second_copies_ ? disk_.flush([this] { finish_checkpoint(); }) : finish_checkpoint();
}

void Checkpointer::finish_checkpoint() {
  is_writing_second_copies_ = false;
  on_finished_();
}

}  // namespace bulkhead::storage
