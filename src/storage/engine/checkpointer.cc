#include "storage/engine/checkpointer.h"

#include <algorithm>
#include <utility>

#include "common/injected_bug.h"

namespace bulkhead::storage {
namespace {

constexpr std::size_t kMaxBlocksPerWrite = 64;
constexpr std::size_t kMaxCollectedPages = 64;
constexpr std::size_t kMinQueueDepth = 2;
constexpr std::size_t kMaxQueueDepth = 32;

}  // namespace

Checkpointer::Checkpointer(FailStopDisk& disk, StoreState& state, ChecksumCache& checksums,
                           Callback on_progress)
    : disk_(disk), state_(state), checksums_(checksums), on_progress_(std::move(on_progress)) {}

void Checkpointer::try_start(std::uint64_t durable_batch) {
  durable_batch_ = durable_batch;
  ChunkTable& table = state_.table;
  if (generation_ != nullptr || table.get_sealed_generation_count() == 0) return;
  Generation& oldest = table.get_oldest_generation();
  if (oldest.last_batch > durable_batch || oldest.active_read_count > 0) return;

  generation_ = &oldest;
  table.release_extents();
  table.assign_extents();
  dirty_rows_.reserve(oldest.chunks.size());
  for (const auto& [row, chunk] : oldest.chunks) dirty_rows_.push_back(row);
  std::ranges::sort(dirty_rows_);
  remaining_rows_ = dirty_rows_;
  advance();
}

void Checkpointer::advance() {
  while (in_flight_count_ < compute_queue_depth()) {
    const bool has_all_pages = remaining_rows_.empty() && generation_->table_pages.empty();
    if (!queue_.empty()) {
      submit_queued_run();
    } else if (page_writes_.size() >= (has_all_pages ? 1 : kMaxCollectedPages)) {
      std::ranges::sort(page_writes_, {}, &BlockWrite::offset);
      std::ranges::move(std::exchange(page_writes_, {}), std::back_inserter(queue_));
    } else if (!remaining_rows_.empty()) {
      start_next_checksum_page();
    } else if (!generation_->table_pages.empty()) {
      // queue_rows reads the table pages, so they wait for the loads in flight.
      if (in_flight_count_ > 0) return;
      while (!generation_->table_pages.empty() && page_writes_.size() < kMaxCollectedPages) {
        queue_next_table_page();
      }
    } else {
      if (in_flight_count_ == 0) write_manifest();
      return;
    }
  }
}

// Tenant I/O queues behind checkpoint writes, so the depth rises only as the log gets ahead.
std::size_t Checkpointer::compute_queue_depth() const {
  const double logged_generation_count =
      static_cast<double>(state_.table.get_sealed_generation_count() - 1) +
      static_cast<double>(state_.log_end.log_area_offset) /
          static_cast<double>(state_.get_geometry().log_area_size);
  const double lag = std::clamp(logged_generation_count - state_.checkpoint_progress, 0.0, 1.0);
  return kMinQueueDepth + static_cast<std::size_t>(lag * (kMaxQueueDepth - kMinQueueDepth));
}

void Checkpointer::start_next_checksum_page() {
  const std::uint32_t page = remaining_rows_.front() / kRowsPerChecksumPage;
  const auto end = std::ranges::lower_bound(remaining_rows_, (page + 1) * kRowsPerChecksumPage);
  const std::span rows(remaining_rows_.begin(), end);
  remaining_rows_ = remaining_rows_.subspan(rows.size());
  if (const ChecksumPage* content = checksums_.find_page(page)) return queue_rows(rows, *content);
  ++in_flight_count_;
  checksums_.load_page(page, [this, rows](const ChecksumPage& content) {
    --in_flight_count_;
    queue_rows(rows, content);
    advance();
  });
}

void Checkpointer::queue_rows(std::span<const RowIndex> rows, ChecksumPage page) {
  // Recovery is certain to replay the batches before the last durable one, which it drops if it is
  // damaged.
  const std::uint64_t end_batch = is_bug_injected("skip_block_early") ? ~0ULL : durable_batch_;
  static_assert(kRowsPerTablePage % kRowsPerChecksumPage == 0);
  const ChangedPage& table_page = generation_->table_pages.at(rows[0] / kRowsPerTablePage);
  for (const RowIndex index : rows) {
    const Row row = state_.table.get_checkpoint_row(table_page, index);
    const std::uint64_t extent_offset = state_.get_geometry().get_extent_offset(row.extent);
    for (const DirtyBlock& block : generation_->chunks.at(index).blocks) {
      if ((row.written_mask >> block.index & 1U) == 0) continue;
      page[index % kRowsPerChecksumPage][block.index] = block.checksum;
      if (block.data.empty()) continue;
      if (state_.table.is_block_superseded(index, block.index, end_batch)) continue;
      queue_.push_back({extent_offset + block.index * kBlockSize, block.data});
    }
  }
  page_writes_.push_back({checksums_.replace_page(rows[0] / kRowsPerChecksumPage, page),
                          Buffer::copy_from(view_bytes(page))});
}

void Checkpointer::queue_next_table_page() {
  const auto entry = generation_->table_pages.begin();
  TablePage rows;
  for (std::uint32_t i = 0; i < kRowsPerTablePage; ++i) {
    rows[i] = state_.table.get_checkpoint_row(entry->second, entry->first * kRowsPerTablePage + i);
  }
  const Buffer page = Buffer::copy_from(view_bytes(rows));
  page_writes_.push_back(
      {state_.table_directory.replace_page(entry->first, page.as_string_view()), page});
  generation_->table_pages.erase(entry);
}

void Checkpointer::submit_queued_run() {
  const std::uint64_t offset = queue_.front().offset;
  std::vector<Buffer> blocks;
  while (!queue_.empty() && blocks.size() < kMaxBlocksPerWrite &&
         queue_.front().offset == offset + blocks.size() * kBlockSize) {
    blocks.push_back(std::move(queue_.front().data));
    queue_.pop_front();
  }
  ++in_flight_count_;
  disk_.write(offset, std::move(blocks), Disk::Durability::kCached, [this] {
    --in_flight_count_;
    advance();
    state_.checkpoint_progress = 1 - static_cast<double>(remaining_rows_.size()) /
                                         static_cast<double>(dirty_rows_.size() + 1);
    on_progress_();
  });
}

void Checkpointer::write_manifest() {
  std::string manifest = std::move(generation_->catalog.head);
  state_.table_directory.encode(manifest);
  state_.checksum_directory.encode(manifest);
  manifest += generation_->catalog.tail;
  const Geometry& geometry = state_.get_geometry();
  if (manifest.size() > geometry.manifest_area_size) {
    // The failure handler must run from the event loop, which a flush returns to.
    return disk_.flush([this, size = manifest.size()] {
      disk_.fail(make_error(StatusCode::kResourceExhausted,
                            "the replicas' metadata needs {} bytes, and its area has {}", size,
                            state_.get_geometry().manifest_area_size));
    });
  }
  Superblock superblock = state_.superblock;
  superblock.generation = generation_->number;
  superblock.last_batch = generation_->last_batch;
  superblock.manifest_size = static_cast<std::uint32_t>(manifest.size());
  superblock.manifest_checksum = compute_checksum(manifest);
  disk_.write(geometry.get_manifest_offset(superblock.generation), {pad_to_blocks(manifest)},
              Disk::Durability::kCached, [this, superblock] {
                if (is_bug_injected("skip_checkpoint_flush")) return write_superblock(superblock);
                disk_.flush([this, superblock] { write_superblock(superblock); });
              });
}

void Checkpointer::write_superblock(const Superblock& superblock) {
  disk_.write(0, {encode_superblock(superblock)}, Disk::Durability::kDurable, [this, superblock] {
    state_.superblock = superblock;
    state_.table.drop_oldest_generation();
    checksums_.unpin_pages();
    state_.checkpoint_progress = 0;
    generation_ = nullptr;
    dirty_rows_ = std::vector<RowIndex>();
    on_progress_();
  });
}

}  // namespace bulkhead::storage
