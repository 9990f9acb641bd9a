#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "storage/engine/record.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// One block that replaces the start of an invalid last batch. Only its first sector differs from
// the disk's content, so the write is atomic.
struct LogPatch {
  std::uint64_t disk_offset = 0;
  Buffer block;
};

// Applies the log to the state of the last checkpoint, and tells a torn tail from damage.
class LogReplayer {
 public:
  explicit LogReplayer(StoreState& state) : state_(state) {}

  // Call it for each of the kLogAreaCount generations after the checkpoint, in order.
  Status replay_log_area(std::uint64_t generation, std::string_view log_area,
                         std::span<const std::uint64_t> unreadable_offsets = {});
  // Call it after each replay_log_area(). Fails if replay has stopped at a batch that was durable.
  Status check_for_later_batches(std::uint64_t generation, std::string_view log_area);
  // Call it last. The state then assumes that the patch, if there is one, is written.
  Result<std::optional<LogPatch>> finish_replay();

 private:
  Status apply_batch(std::vector<Record> records, std::uint64_t batch_size);
  void examine_tail(std::string_view tail);
  [[nodiscard]] bool is_tail_header_damaged() const;
  [[nodiscard]] LogDamage derive_tail_damage() const;
  Result<Buffer> apply_damage_batch(const LogDamage& damage);

  StoreState& state_;
  // What the last valid batch found in the sector that follows it.
  std::optional<Checksum> next_sector_checksum_;
  Buffer tail_block_;  // The block after the last valid batch. Empty if the log is full.
  bool is_tail_torn_ = false;
  bool is_tail_unreadable_ = false;
  bool is_tail_batch_present_ = false;  // Its header is intact, or has one flipped bit.
  bool has_unreadable_block_ = false;
  bool has_later_trailer_ = false;  // Of a batch after the invalid one.
  // Of the invalid batch: derived from its records, or else the stored one.
  std::optional<BatchTrailer> tail_trailer_;
};

}  // namespace bulkhead::storage
