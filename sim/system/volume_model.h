#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <compare>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/buffer.h"
#include "sim/medium.h"
#include "sim/system/verdict.h"

namespace bulkhead::sim {

// The history of one volume, which decides whether a read is linearizable.
//
// A writer is one client of the volume, from its start until it exits, restarts or is fenced.
// Writes are totally ordered: by writer, then by the order of the calls. Each fills its sectors
// with a word that names the write and the sector. A read must return, for each sector, a write
// that is no older than the newest one that was acknowledged or read there when the read began.
// Once a writer has read a sector, no other write of an earlier writer may surface there.
// Ranges are multiples of kSectorSize.
//
// A snapshot is a copy of the model from the start of its call, plus the writes that began before
// the reply. A revert returns to that state, and a clone continues it.
class VolumeModel {
 public:
  struct Order {
    std::uint64_t writer_number = 0;
    std::uint32_t write_number = 0;
    auto operator<=>(const Order&) const = default;
  };
  struct Write {
    Order order;
    ByteRange range;
    bool is_zeros = false;
    // It began after its attachment was fenced, so it must have no effect.
    bool is_fenced = false;
    bool is_reverted = false;
    std::uint8_t volume_tag = 0;  // Tells a clone's writes from those of its relatives.
    std::uint64_t begin_event_index = 0;
  };
  struct Read {
    ByteRange range;
    std::vector<Order> oldest_allowed;  // For each sector.
    std::uint32_t revert_count = 0;
  };

  explicit VolumeModel(VolumeId id);

  // `event_index` orders the writes of different volumes.
  const Write& begin_write(std::uint64_t writer_number, ByteRange range, bool is_zeros,
                           bool is_fenced, std::uint64_t event_index = 0);
  void complete_write(const Write& write, std::uint64_t event_index = 0);
  [[nodiscard]] Buffer make_data(const Write& write) const;
  [[nodiscard]] std::uint64_t get_word(const Write& write, std::uint64_t offset) const;

  // For a copy of `volume` that stands for its snapshot.
  void add_concurrent_writes(const VolumeModel& volume);
  // A snapshot that has a write must have every write that was acknowledged before that one began.
  // `words` has the first word of some of its sectors, by offset. In a group, another volume's
  // snapshot has a write that began at `group_event_index`.
  [[nodiscard]] std::optional<Violation> check_crash_consistency(
      const std::map<std::uint64_t, std::uint64_t>& words,
      std::uint64_t group_event_index = 0) const;
  // Of the newest write among `words`.
  [[nodiscard]] std::uint64_t find_last_begin_event(
      const std::map<std::uint64_t, std::uint64_t>& words) const;
  [[nodiscard]] VolumeModel make_clone(VolumeId id, std::uint8_t volume_tag) const;
  void begin_revert() { is_reverting_ = true; }
  // `snapshot` is null if the revert was refused.
  void finish_revert(const VolumeModel* snapshot);
  // Each member may then have either content.
  [[nodiscard]] bool is_reverting() const { return is_reverting_; }

  // Equal for all contents that one block of a volume and its clones can have. Empty for zeros, and
  // for the store's metadata.
  static std::optional<std::uint32_t> hash_block_address(std::span<const std::uint8_t> block);

  // Whether `is_stored` accepts the word of `write` at `offset`, or of a later write of its
  // attachment that replaces it. The client library merges queued writes to one block.
  [[nodiscard]] bool is_write_stored(const Write& write, std::uint64_t offset,
                                     absl::FunctionRef<bool(std::uint64_t)> is_stored) const;

  [[nodiscard]] Read begin_read(ByteRange range) const;
  std::optional<Violation> complete_read(const Read& read, std::uint64_t writer_number,
                                         std::span<const std::uint8_t> data);
  // For data that no client has seen, such as the content of a disk. Changes nothing.
  [[nodiscard]] std::optional<Violation> check_content(ByteRange range,
                                                       std::span<const std::uint8_t> data) const;
  // Whether `data` has the sector's newest acknowledged write or a later one.
  [[nodiscard]] bool holds_acknowledged_write(std::uint64_t offset,
                                              std::span<const std::uint8_t> data) const;

  // Sorted ranges of at most kMaxIoSize bytes that cover a small `span`, and every block of a large
  // one that a write has touched.
  [[nodiscard]] std::vector<ByteRange> list_checked_ranges(ByteRange span) const;

 private:
  struct Acknowledgement {
    std::uint32_t write_number = 0;
    std::uint32_t next_write_number = 0;  // Of the first write that began afterwards.
    std::uint64_t event_index = 0;
  };
  struct Sector {
    Order newest_visible;
    Order newest_acknowledged;
    // The latest writer that has read an earlier writer's data here, and that data.
    std::uint64_t settled_writer_number = 0;
    std::uint64_t settled_word = 0;
  };

  [[nodiscard]] const Sector& get_sector(std::uint64_t offset) const;
  // Null if no write has touched the sector's block.
  Sector* find_sector(std::uint64_t offset);
  // Finds the oldest write that explains each sector of `data`.
  std::optional<Violation> match_writes(const Read& read, std::span<const std::uint8_t> data,
                                        std::vector<const Write*>& matches) const;
  [[nodiscard]] const Write* find_write(std::uint64_t offset, std::uint64_t word,
                                        Order oldest_allowed) const;
  [[nodiscard]] Violation make_violation(const char* check, std::uint64_t offset,
                                         std::uint64_t word, Order expected) const;

  void append_write(const Write& write);

  VolumeId id_;
  std::uint64_t word_salt_;  // The id of the first ancestor.
  std::uint8_t volume_tag_ = 0;
  // By write number. The first stands for the zeros of a new volume.
  std::deque<Write> writes_;
  std::vector<std::uint32_t> zero_write_numbers_;
  // In order. A snapshot has only those from the time of its call.
  std::vector<Acknowledgement> acknowledgements_;
  // By block index.
  absl::flat_hash_map<std::uint64_t, std::array<Sector, kBlockSize / kSectorSize>> blocks_;
  bool is_reverting_ = false;
  std::uint32_t revert_count_ = 0;
  std::uint32_t first_unreverted_number_ = 0;  // Of the writes that began after the last revert.
};

}  // namespace bulkhead::sim
