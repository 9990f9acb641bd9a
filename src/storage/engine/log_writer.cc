#include "storage/engine/log_writer.h"

#include <utility>

#include "common/injected_bug.h"

namespace bulkhead::storage {
namespace {

// Keeps a batch well below the kernel's limit of 1,024 buffers in one write.
constexpr std::size_t kFullBatchBlockCount = 256;
// A commit is written after at most two of these intervals.
constexpr Duration kCommitInterval = std::chrono::milliseconds(50);
// The share of a log area that the log may use at each end of a checkpoint, where it makes no
// measurable progress.
constexpr double kPacingSlack = 0.05;
// An upper bound on an encoded record without its metadata.
constexpr std::uint64_t kMaxRecordOverhead = 2 * kKiB;

}  // namespace

LogWriter::LogWriter(Runtime& runtime, FailStopDisk& disk, StoreState& state, Callback on_durable)
    : disk_(disk),
      state_(state),
      on_durable_(std::move(on_durable)),
      durable_batch_(state.log_end.batch_number - 1),
      write_timer_(runtime),
      commit_timer_(runtime),
      flush_timer_(runtime) {}

bool LogWriter::has_room_for(std::size_t metadata_size, std::size_t block_count) const {
  const std::uint64_t size =
      LogSectors::compute_size(kMaxRecordOverhead + metadata_size, block_count);
  return state_.log_end.log_area_offset + size + kBlockSize <= state_.get_geometry().log_area_size;
}

std::uint64_t LogWriter::append_record(const Record& record) {
  LogPosition& end = state_.log_end;
  if (batches_.empty() || batches_.back().is_closed) {
    if (!batches_.empty()) batches_.back().is_urgent = true;
    batches_.emplace_back().position = end;
    ++end.batch_number;
  }
  Batch& batch = batches_.back();
  const std::size_t previous_size = batch.records.size();
  encode_record(record, batch.records);
  add_affected_replica(batch.affected, record);
  batch.buffers.insert(batch.buffers.end(), record.logged_blocks.begin(),
                       record.logged_blocks.end());
  const std::uint64_t added_bytes =
      batch.records.size() - previous_size + record.logged_blocks.size() * kBlockSize;
  batch.pending_bytes += added_bytes;
  pending_bytes_ += added_bytes;
  end.log_area_offset = batch.position.log_area_offset +
                        LogSectors::compute_size(batch.records.size(), batch.get_block_count());

  batch.is_closed = batch.get_block_count() >= kFullBatchBlockCount;
  if (record.type == RecordType::kEndGeneration) {
    batch.is_closed = true;
    batch.ends_generation = true;
    ++end.generation;
    end.log_area_offset = 0;
  }
  if (record.type != RecordType::kCommit) {
    batch.is_urgent = true;
    schedule_write();
  } else if (!batch.is_urgent && !commit_timer_.is_pending()) {
    start_commit_timer();
  }
  return batch.position.batch_number;
}

void LogWriter::begin_direct_write(std::uint64_t batch_number, std::uint64_t size) {
  Batch& batch = get_batch(batch_number);
  ++batch.direct_write_count;
  batch.pending_bytes += size;
  pending_bytes_ += size;
}

void LogWriter::end_direct_write(std::uint64_t batch_number) {
  if (--get_batch(batch_number).direct_write_count == 0) schedule_write();
}

void LogWriter::flush(Callback completion) {
  flushes_.push_back({state_.log_end.batch_number - 1, std::move(completion)});
  if (!batches_.empty()) {
    batches_.back().is_urgent = true;
    schedule_write();
  } else if (!flush_timer_.is_pending()) {
    flush_timer_.start(Duration::zero(), [this] { complete_flushes(); });
  }
}

void LogWriter::schedule_write() {
  if (is_writing_ || batches_.empty() || write_timer_.is_pending()) return;
  if (!batches_.front().is_urgent || !can_write_at(batches_.front().position)) return;
  write_timer_.start(Duration::zero(), [this] { write_next_batch(); });
}

// The last free log area fills only as fast as the checkpoint that frees the next one advances.
// Writers then see many short delays rather than one long one (journal/storage-layout.md).
bool LogWriter::can_write_at(const LogPosition& position) const {
  const std::uint64_t last_free_generation = state_.superblock.generation + kLogAreaCount;
  if (position.generation != last_free_generation) {
    return position.generation < last_free_generation || is_bug_injected("reuse_log_area_early");
  }
  return static_cast<double>(position.log_area_offset) <=
         (kPacingSlack + state_.checkpoint_progress * (1 - 2 * kPacingSlack)) *
             static_cast<double>(state_.get_geometry().log_area_size);
}

// The timer is never cancelled, so a steady stream of writes costs no timer operations.
void LogWriter::start_commit_timer() {
  commit_timer_.start(kCommitInterval, [this, number = batches_.back().position.batch_number] {
    if (batches_.empty() || batches_.back().is_urgent) return;
    if (batches_.back().position.batch_number != number) return start_commit_timer();
    batches_.back().is_urgent = true;
    schedule_write();
  });
}

void LogWriter::write_next_batch() {
  Batch& batch = batches_.front();
  const LogPosition& position = batch.position;
  // Closing it first keeps a stream of direct writes from postponing it forever.
  batch.is_closed = true;
  if (batch.direct_write_count > 0) return;

  is_writing_ = true;
  batch.buffers.front() =
      state_.log_sectors.encode_head(position, batch.records, std::span(batch.buffers).subspan(1),
                                     batch.ends_generation, batch.affected);
  disk_.write(
      state_.get_geometry().get_log_area_offset(position.generation) + position.log_area_offset,
      std::move(batch.buffers),
      is_bug_injected("skip_log_flush") ? Disk::Durability::kCached : Disk::Durability::kDurable,
      [this] { finish_batch(); });
}

void LogWriter::finish_batch() {
  is_writing_ = false;
  ++durable_batch_;
  pending_bytes_ -= batches_.front().pending_bytes;
  batches_.pop_front();
  schedule_write();
  on_durable_();
  complete_flushes();
}

void LogWriter::complete_flushes() {
  const auto lifetime = disk_.get_lifetime();
  // Flushes that the completions add wait for the next turn of the event loop.
  for (std::size_t count = flushes_.size(); count > 0; --count) {
    if (disk_.has_failed() || flushes_.front().batch_number > durable_batch_) return;
    Callback completion = std::move(flushes_.front().completion);
    flushes_.pop_front();
    completion();
    if (lifetime.expired()) return;
  }
}

}  // namespace bulkhead::storage
