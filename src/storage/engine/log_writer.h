#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "io/runtime.h"
#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/record.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Groups records into batches and makes each durable with one write. At most one batch is in
// flight, so only the last batch on the disk can be torn.
class LogWriter {
 public:
  // `on_durable` runs after each batch, before the flush completions.
  LogWriter(Runtime& runtime, FailStopDisk& disk, StoreState& state, Callback on_durable);

  // Whether the open generation's log area has room for such a record and for ending the
  // generation.
  [[nodiscard]] bool has_room_for(std::size_t metadata_size, std::size_t block_count) const;
  // Returns the number of the record's batch.
  std::uint64_t append_record(const Record& record);
  // A batch is written only after the direct writes that its records name are durable.
  void begin_direct_write(std::uint64_t batch_number, std::uint64_t size);
  void end_direct_write(std::uint64_t batch_number);
  void flush(Callback completion);
  // Call it whenever a checkpoint has made progress.
  void schedule_write();

  [[nodiscard]] std::uint64_t get_durable_batch() const { return durable_batch_; }
  [[nodiscard]] std::uint64_t get_pending_bytes() const { return pending_bytes_; }

 private:
  struct Batch {
    LogPosition position;
    std::string records;
    LogDamage affected;              // What the loss of the batch would damage.
    std::vector<Buffer> buffers{1};  // The first is for the header and the records.
    std::uint64_t pending_bytes = 0;
    std::uint32_t direct_write_count = 0;
    bool is_closed = false;
    bool ends_generation = false;
    bool is_urgent = false;  // False while it has only commits, which wait for the next write.

    [[nodiscard]] std::size_t get_block_count() const { return buffers.size() - 1; }
  };
  struct Flush {
    std::uint64_t batch_number = 0;
    Callback completion;
  };

  Batch& get_batch(std::uint64_t number) { return batches_[number - durable_batch_ - 1]; }
  [[nodiscard]] bool can_write_at(const LogPosition& position) const;
  void start_commit_timer();
  void write_next_batch();
  void finish_batch();
  void complete_flushes();

  FailStopDisk& disk_;
  StoreState& state_;
  Callback on_durable_;
  std::deque<Batch> batches_;
  std::deque<Flush> flushes_;
  std::uint64_t durable_batch_;
  std::uint64_t pending_bytes_ = 0;
  bool is_writing_ = false;
  Timer write_timer_;
  Timer commit_timer_;
  Timer flush_timer_;
};

}  // namespace bulkhead::storage
